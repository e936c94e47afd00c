package scenarios_test

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A seat runs up a debt to its share of the link, so that its next block waits for a long time. Then it
// fills its socket with the answers that TLS gives to requests for new keys, and empties it again.
func TestASeatInDebtCannotStopItsClockByUpdatingItsKeys(t *testing.T) {
	const downloaders, longestGap = 198, 30 * time.Second
	long(t)
	x := newTarget(t, "--dishonest="+strconv.Itoa(downloaders+1), "--set=block_time=1s", "--set=trace_bits=28", "--set=epoch_blocks=1000")
	size, addr := x.fillSomeBlocks(), x.leadersDoor()

	var running, borrowers sync.WaitGroup
	attacking, stop := context.WithCancel(x.ctx)
	defer running.Wait()
	defer stop()
	for i := range downloaders {
		running.Go(func() { x.download(attacking, i+1, addr, size) })
	}
	borrowing, enough := context.WithTimeout(attacking, 30*time.Second)
	defer enough()
	for range 10 {
		borrowers.Go(func() { x.runUpDebt(borrowing, 0, addr) })
	}
	borrowers.Wait()

	var secrets bytes.Buffer
	identity := must(door.SeatTLS(attack.Secret(1, 0), x.genesis.Authority, door.Protocol))
	identity.KeyLogWriter = &secrets
	conn := must(tls.Dial("tcp", addr, identity))
	raw := conn.NetConn()
	defer raw.Close()
	if conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this machine does not choose AES")
	}
	_, logged, _ := strings.Cut(secrets.String(), "CLIENT_TRAFFIC_SECRET_0")
	records := sealer{secret: must(hex.DecodeString(strings.Fields(logged)[1]))}
	must(raw.Write(records.seal(applicationData, door.Append(nil, door.Join{}))))
	x.awaitBlocks(3)

	var updates []byte
	for range 2000 {
		for range 10 { // TLS takes only a few in a row
			updates = append(updates, records.updateKey()...)
		}
		updates = append(updates, records.seal(applicationData, door.Append(nil, door.Offer{}))...)
	}
	go raw.Write(updates) //nolint:errcheck // it ends with the test
	wait.For(x.ctx, 3*time.Second)
	go io.Copy(io.Discard, raw) //nolint:errcheck // it ends with the test

	for range 8 {
		height, began := x.height(), time.Now()
		for x.height() == height {
			if wait.For(x.ctx, 50*time.Millisecond); time.Since(began) > longestGap {
				t.Fatalf("no block has followed block %d for %v", height, longestGap)
			}
		}
		t.Logf("block %d came after %v", height+1, time.Since(began))
	}
}

// fillSomeBlocks sends withdrawals, and returns how many bytes the chain then holds at least.
func (x *target) fillSomeBlocks() (size int64) {
	secret := must(client.ReadKey(x.Key))
	var sending sync.WaitGroup
	for range 4000 {
		sending.Go(func() {
			for range 5 {
				_, _ = x.ledger.Send(x.ctx, secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: 1})
			}
		})
	}
	sending.Wait()
	head := x.height()
	for b, err := range x.ledger.Follow(x.ctx, 1) {
		if err != nil {
			x.Fatal(err)
		}
		if size += int64(len(b.Encode())); b.Height == head {
			break
		}
	}
	return size
}

// download uses a seat's whole share of the link, by reading the start of the chain again and again.
func (x *target) download(ctx context.Context, number int, addr string, size int64) {
	web := must(seat.NewHTTPClient(attack.Secret(1, number), x.genesis.Authority))
	message := must(proto.Marshal(&api.FollowRequest{From: 1}))
	body := append([]byte{0, 0, 0, 0, byte(len(message))}, message...)
	for wait.For(ctx, time.Millisecond) {
		request := must(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+api.LedgerFollowProcedure, bytes.NewReader(body)))
		request.Header.Set("Content-Type", "application/connect+proto")
		if answer, err := web.Do(request); err == nil {
			_, _ = io.CopyN(io.Discard, answer.Body, size)
			answer.Body.Close()
		}
	}
}

// runUpDebt makes connections that push each other out, each while its first write waits for the seat's share.
func (x *target) runUpDebt(ctx context.Context, number int, addr string) {
	for ctx.Err() == nil {
		dialer := tls.Dialer{Config: must(door.SeatTLS(attack.Secret(1, number), x.genesis.Authority, door.ProtocolHTTP))}
		if conn, err := dialer.DialContext(ctx, "tcp", addr); err == nil {
			raw := conn.(*tls.Conn).NetConn().(*net.TCPConn)
			stop := context.AfterFunc(ctx, func() { raw.Close() })
			_ = raw.SetLinger(0)
			_, _ = io.WriteString(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
			_, _ = io.Copy(io.Discard, conn)
			stop()
			raw.Close()
		}
	}
}

func (x *target) leadersDoor() string {
	for _, addr := range x.doors {
		conn := must(tls.Dial("tcp", addr, must(door.SeatTLS(attack.Secret(1, 0), x.genesis.Authority, door.Protocol))))
		status := must(awaitFrame[door.Status](conn))
		if conn.Close(); status.Leading {
			return addr
		}
	}
	x.Fatal("no replica leads")
	return ""
}

// awaitFrame skips frames of other types.
func awaitFrame[F door.Frame](r io.Reader) (F, error) {
	for {
		f, err := door.Read(r, door.MaxFromReplica)
		if want, ok := f.(F); ok || err != nil {
			return want, err
		}
	}
}

// The types of TLS's records.
const handshakeMessage, applicationData = 22, 23

// sealer writes records of TLS 1.3, since crypto/tls has no way to ask for new keys.
type sealer struct {
	secret []byte
	sealed uint64
}

func (s *sealer) expand(label string, size int) []byte {
	label = "tls13 " + label
	return must(hkdf.Expand(sha256.New, s.secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size))
}

func (s *sealer) seal(kind byte, data []byte) []byte {
	gcm, nonce := must(cipher.NewGCM(must(aes.NewCipher(s.expand("key", 16))))), s.expand("iv", 12)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^s.sealed)
	s.sealed++
	header := binary.BigEndian.AppendUint16([]byte{applicationData, 3, 3}, uint16(len(data)+1+gcm.Overhead()))
	return gcm.Seal(bytes.Clone(header), nonce, append(data, kind), header)
}

// updateKey changes this end's key, and asks the other end to change its own.
func (s *sealer) updateKey() []byte {
	record := s.seal(handshakeMessage, []byte{24, 0, 0, 1, 1})
	s.secret, s.sealed = s.expand("traffic upd", sha256.Size), 0
	return record
}
