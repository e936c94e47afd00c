package door

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"net"
	"reflect"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
)

func samples() []Frame {
	proof := chain.Prove{Node: chain.Node{Epoch: 1, Start: 2, Base: chain.Base{3}, Span: chain.Span{4}}, Witness: []byte{5}}
	names := []chain.Name{chain.NameOf(proof), chain.NameOf(chain.Claim{Epoch: 1, Span: chain.Span{2}}), chain.NameOf(chain.PayPage{Epoch: 3, Number: 4})}
	return []Frame{
		Status{chain.ID{1}, 2, 3, 4, 5, true}, Refusal{chain.Unbonded, 6}, Block{7, []byte{8, 9}}, Request{[]uint64{1, 2}},
		Receipts{3, 4, []chain.Reason{chain.OK, chain.Busy}}, Join{5, true}, Seen{6}, Offer{names}, Body{1, 2, 3, proof}, Pass{4},
	}
}

func TestFramesReadBackAsTheyWereWritten(t *testing.T) {
	var stream bytes.Buffer
	if err := Write(&stream, samples()...); err != nil {
		t.Fatal(err)
	}
	for _, want := range samples() {
		if got, err := Read(&stream, MaxFromSeat); err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
	}
}

func TestTheLongestOfferFitsAndNoLongerOneDoes(t *testing.T) {
	for _, kind := range []chain.Kind{chain.KindProve, chain.KindPayPage} {
		for n, fits := range map[int]bool{MaxOffers: true, MaxOffers + 1: false} {
			names := make([]chain.Name, n)
			for i := range names {
				names[i].Kind = kind
			}
			if _, err := Read(bytes.NewReader(Append(nil, Offer{names})), MaxFromSeat); (err == nil) != fits {
				t.Errorf("%d names of a %s: %v", n, kind, err)
			}
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, frame := range samples() {
		f.Add(Append(nil, frame))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		frame, err := Read(bytes.NewReader(data), MaxFromSeat)
		if err == nil && !bytes.HasPrefix(data, Append(nil, frame)) {
			t.Errorf("%+v has a second encoding", frame)
		}
	})
}

func TestASeatAcceptsOnlyItsChainsReplicasAndItsOwnVersion(t *testing.T) {
	ours, _ := consensus.NewCredentials(1)
	theirs, _ := consensus.NewCredentials(1)
	authority, _ := ours[0].Authority()
	_, secret, _ := ed25519.GenerateKey(nil)
	for name, c := range map[string]struct {
		replica  consensus.Credentials
		protocol string
		accepted bool
	}{
		"ours":            {ours[0], Protocol, true},
		"another chain's": {theirs[0], Protocol, false},
		"another version": {ours[0], "kestrel-door/2", false},
	} {
		seat, _ := SeatTLS(secret, authority, c.protocol)
		replica, _ := ReplicaTLS(c.replica.Cert, c.replica.Key)
		l, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		proved := make(chan chain.Key, 1)
		go func() {
			defer close(proved)
			conn, _ := l.Accept()
			defer conn.Close()
			if server := tls.Server(conn, replica); server.Handshake() == nil {
				proved <- KeyOf(server.ConnectionState())
			}
		}()
		conn, err := tls.Dial("tcp", l.Addr().String(), seat)
		if key := <-proved; (err == nil) != c.accepted || (key == chain.KeyOf(secret)) != c.accepted {
			t.Errorf("%s: the seat says %v, and the replica heard %v", name, err, key)
		}
		if l.Close(); err == nil {
			conn.Close()
		}
	}
}

func FuzzFindKnock(f *testing.F) {
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	f.Add(knock(secret, chain.Key{}, 7))
	f.Fuzz(func(t *testing.T, protocol string) {
		k, ok := FindKnock([]string{Protocol, protocol})
		if ok && k.Key == chain.KeyOf(secret) && k.Signed(chain.Key{}) != (protocol == knock(secret, chain.Key{}, k.Time)) {
			t.Errorf("%q is misjudged", protocol)
		}
	})
}
