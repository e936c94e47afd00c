package drill

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"io"
	"net"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/door"
)

// tap stands between one honest validator and one replica's seats' port. The
// drill holds every key, so the tap is the replica to the validator, and the
// validator to the replica. It passes everything on untouched, but it reads the
// frames: to hold offers back while a censor says so, and to learn when each
// move reached the leader.
type tap struct {
	gate     offerGate
	addr     string
	replicas []*tls.Config // each one's identity, since a follower can pass a connection on
	replica  int           // which of them is at addr
	seat     map[string]*tls.Config
}

// openTap returns the address of a tap between a validator's key and a replica.
func openTap(gate offerGate, secret ed25519.PrivateKey, replica int) (string, error) {
	t := &tap{gate: gate, addr: gate.layout.Doors[replica], replica: replica, seat: map[string]*tls.Config{}}
	for _, c := range gate.layout.Credentials {
		identity, err := door.ReplicaTLS(c.Cert, c.Key)
		if err != nil {
			return "", err
		}
		t.replicas = append(t.replicas, identity)
	}
	for _, protocol := range []string{door.Protocol, door.ProtocolHTTP} {
		var err error
		if t.seat[protocol], err = door.SeatTLS(secret, gate.genesis.Authority, protocol); err != nil {
			return "", err
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancel(context.Background())
	gate.onClose(func() {
		cancel()
		listener.Close()
	})
	go func() {
		for ctx.Err() == nil {
			if near, err := listener.Accept(); err == nil {
				go t.serve(ctx, near)
			}
		}
	}()
	return listener.Addr().String(), nil
}

// serve carries one connection until either end hangs up.
func (t *tap) serve(ctx context.Context, validator net.Conn) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { validator.Close() })
	replica, err := new(net.Dialer).DialContext(ctx, "tcp", t.addr)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { replica.Close() })
	for number := t.replica; ; {
		near := tls.Server(validator, t.replicas[number])
		if near.HandshakeContext(ctx) != nil {
			return
		}
		protocol := near.ConnectionState().NegotiatedProtocol
		far := tls.Client(replica, t.seat[protocol])
		if protocol != door.Protocol {
			go func() { _, _ = io.Copy(far, near); hangUp() }()
			_, _ = io.Copy(near, far)
			return
		}
		w := &wiretap{gate: t.gate, near: near, far: far, offers: map[uint64]tappedOffer{}}
		pass, passed := w.run(ctx, hangUp)
		if !passed || pass.Replica < 1 || pass.Replica > uint64(len(t.replicas)) {
			return
		}
		validator, replica, number = near, far, int(pass.Replica)-1
	}
}

// wiretap reads the frames of one connection.
type wiretap struct {
	gate      offerGate
	near, far net.Conn // to the validator, and to the replica

	mu      sync.Mutex
	count   uint64                 // of the offers that have passed
	offers  map[uint64]tappedOffer // those without a receipt, by number
	crowded [2]crowdedOut          // by the newest block to answer any, and by the one before
}

type tappedOffer struct {
	name   chain.Name
	passed moment
}

// crowdedOut holds the moves for which one block had no room, and since when each has waited.
type crowdedOut struct {
	height uint64
	since  map[chain.Name]moment
}

// run returns when the connection ends, or when a follower has agreed to pass it on.
func (w *wiretap) run(ctx context.Context, hangUp func()) (pass door.Pass, passed bool) {
	// An honest seat has at most this many offers without a receipt.
	offers := make(chan door.Offer, door.MaxOffers)
	go w.passOffers(ctx, offers)
	go func() {
		defer close(offers)
		if w.fromValidator(offers) != nil {
			hangUp()
		}
	}()
	for {
		frame, err := door.Read(w.far, door.MaxFromReplica)
		if err != nil || door.Write(w.near, frame) != nil {
			return door.Pass{}, false
		}
		switch f := frame.(type) {
		case door.Pass:
			return f, true
		case door.Receipts:
			w.answered(f)
		}
	}
}

// fromValidator passes on all frames but offers at once. The leader requests
// only what was offered, so no body of a held move can follow.
func (w *wiretap) fromValidator(offers chan<- door.Offer) error {
	for {
		frame, err := door.Read(w.near, door.MaxFromSeat)
		if err != nil {
			return err
		}
		if offer, ok := frame.(door.Offer); ok {
			offers <- offer
			continue
		}
		if err := w.send(frame); err != nil {
			return err
		}
		switch f := frame.(type) {
		case door.Pass:
			return nil // what follows is another handshake
		case door.Body:
			w.gate.delivered(chain.NameOf(f.Move))
		}
	}
}

// passOffers keeps the offers in order, since both ends number them as they come.
func (w *wiretap) passOffers(ctx context.Context, offers <-chan door.Offer) {
	for offer := range offers {
		passed, err := w.gate.pass(ctx, offer.Names)
		if err != nil {
			return
		}
		w.mu.Lock()
		for _, name := range offer.Names {
			w.offers[w.count] = tappedOffer{name, passed}
			w.count++
		}
		w.mu.Unlock()
		if w.send(offer) != nil {
			return
		}
	}
}

// send makes one write of a frame, so that two goroutines' frames cannot mix.
func (w *wiretap) send(frame door.Frame) error {
	_, err := w.far.Write(door.Append(nil, frame))
	return err
}

// answered tells the director of each move that a block took or no longer
// needed. One that was offered to a row of full blocks has waited since the first.
func (w *wiretap) answered(r door.Receipts) {
	afterFullBlock := w.gate.wasFull(r.Height - 1)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.crowded[0].height != r.Height {
		w.crowded = [2]crowdedOut{{r.Height, map[chain.Name]moment{}}, w.crowded[0]}
	}
	waited := map[duty]moment{}
	for i, reason := range r.Reasons {
		offer, open := w.offers[r.First+uint64(i)]
		delete(w.offers, r.First+uint64(i))
		if since, ok := w.crowded[1].since[offer.name]; ok && afterFullBlock && w.crowded[1].height == r.Height-1 {
			offer.passed = since
		}
		switch {
		case !open:
		case reason == chain.Busy:
			w.crowded[0].since[offer.name] = offer.passed
		case reason == chain.OK, reason == chain.Duplicate:
			waited[dutyNamed(offer.name)] = offer.passed
		}
	}
	w.gate.recoveries.answered(waited)
}
