package flood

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
	"errors"
	"io"
	"net"
	"strings"
	"sync"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// helloForHTTP1 is the first message of a handshake. To send it again costs
// nothing, and to answer it costs an exchange of keys and a signature.
var helloForHTTP1 = sync.OnceValue(func() []byte {
	near, far := net.Pipe()
	defer far.Close()
	go tls.Client(near, &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"http/1.1"}}).Handshake() //nolint:errcheck // it fails once far is closed
	hello := make([]byte, 16<<10)
	n, _ := far.Read(hello)
	return hello[:n]
})

// updateKeys sends a request a byte at a time, with key updates between. Each of
// those is 27 bytes long, and has the replica derive two keys and write an answer.
func (l *line) updateKeys(ctx context.Context) error {
	raw, err := l.dial(ctx)
	if err != nil {
		return err
	}
	var secrets strings.Builder
	conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &secrets})
	if err := conn.HandshakeContext(ctx); err != nil {
		return err
	}
	_, logged, _ := strings.Cut(secrets.String(), "CLIENT_TRAFFIC_SECRET_0")
	secret, err := hex.DecodeString(strings.Fields(logged)[1])
	if err != nil || conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		return errors.Join(err, errors.New("key updates are forged only for AES"))
	}
	go io.Copy(io.Discard, raw) //nolint:errcheck // the write sees any error
	l.counts.calls.Add(1)
	s := sealer{secret: secret}
	records := s.seal(nil, applicationData, postHead(api.LedgerSubmitProcedure, "application/proto", largestRequest))
	for ; err == nil; records = records[:0] {
		// These cost the flood too, so it makes them only about as fast as a few replicas could follow.
		wait.For(ctx, later/4)
		for range 15 {
			for range 10 { // TLS takes only a few in a row
				records = s.updateKey(records)
			}
			records = s.seal(records, applicationData, []byte{0})
		}
		_, err = raw.Write(records)
	}
	return err
}

// The types of record.
const handshakeMessage, applicationData = 22, 23

// sealer writes records of TLS 1.3, since crypto/tls has no way to ask for new keys.
// None of its steps can fail, since the sizes of its keys are fixed.
type sealer struct {
	secret []byte
	sealed uint64 // records under that secret
}

func (s *sealer) expand(label string, size int) []byte {
	label = "tls13 " + label
	key, _ := hkdf.Expand(sha256.New, s.secret, string([]byte{0, byte(size), byte(len(label))})+label+"\x00", size)
	return key
}

func (s *sealer) seal(records []byte, kind byte, data []byte) []byte {
	block, _ := aes.NewCipher(s.expand("key", 16))
	gcm, _ := cipher.NewGCM(block)
	nonce := s.expand("iv", 12)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^s.sealed)
	s.sealed++
	header := binary.BigEndian.AppendUint16([]byte{applicationData, 3, 3}, uint16(len(data)+1+gcm.Overhead()))
	return gcm.Seal(append(records, header...), nonce, append(bytes.Clone(data), kind), header)
}

// updateKey changes this end's key, and asks the other end to change its own.
func (s *sealer) updateKey(records []byte) []byte {
	records = s.seal(records, handshakeMessage, []byte{24, 0, 0, 1, 1})
	s.secret, s.sealed = s.expand("traffic upd", sha256.Size), 0
	return records
}
