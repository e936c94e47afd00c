package attack

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Stuffer fills blocks with the cheapest legal traffic, and floods the API with
// garbage. It cannot fill the game lane: only moves that change the game get
// into that, so it takes a Group with SelfPlay.
type Stuffer struct {
	seed, tip uint64
	chain     chain.ID
	constants chain.Constants
	record    *record.Writer
	secrets   []ed25519.PrivateKey

	fill, garbage wait.Latest[bool]
}

// The garbage that each replica gets.
const (
	garbageSenders = 4
	garbagePause   = 5 * time.Millisecond // between one sender's requests
	stalledConns   = 16
	oversizedOneIn = 512
)

// NewStuffer returns a stuffer that is switched off. The genesis must hold the
// plan's Accounts.
func NewStuffer(p Plan, g *genesis.Genesis, w *record.Writer) *Stuffer {
	s := &Stuffer{seed: p.Seed, tip: p.Tip, chain: g.ID(), constants: g.Constants, record: w}
	for i := range stuffers {
		s.secrets = append(s.secrets, Secret(p.Seed, stuffer(i)))
	}
	return s
}

// Fill switches the filling of blocks on or off.
func (s *Stuffer) Fill(on bool) { s.fill.Set(on) }

// Garbage switches the flood of garbage on or off.
func (s *Stuffer) Garbage(on bool) { s.garbage.Set(on) }

// Run stuffs the replicas at addrs, whenever it is switched on, until ctx ends.
func (s *Stuffer) Run(ctx context.Context, addrs []string, options ...client.Option) error {
	c, err := client.Dial(addrs, options...)
	if err != nil {
		return err
	}
	defer c.Close()
	web := &http.Client{Transport: client.NewTransport()}
	defer web.CloseIdleConnections()

	var wg sync.WaitGroup
	wg.Go(func() { s.fillBlocks(ctx, c) })
	for i, addr := range addrs {
		for j := range garbageSenders {
			random := rand.New(rand.NewPCG(s.seed, uint64(i*garbageSenders+j)))
			wg.Go(func() { s.sendGarbage(ctx, c.Pin(i), web, random) })
		}
		for range stalledConns {
			wg.Go(func() { s.stall(ctx, addr) })
		}
	}
	wg.Wait()
	return nil
}

// fillBlocks keeps a little more than a block's worth of payments waiting.
func (s *Stuffer) fillBlocks(ctx context.Context, c *client.Client) {
	var wg sync.WaitGroup
	defer wg.Wait()
	slots := make(chan struct{}, s.constants.BlockMoves*9/8+1)
	var asked time.Time
	for salt := rand.New(rand.NewPCG(s.seed, uint64(time.Now().UnixNano()))); ; {
		slots <- struct{}{}
		if !switchedOn(ctx, &s.fill) {
			return
		}
		if time.Since(asked) > s.blockTime() {
			if _, err := c.Status(ctx); err != nil { // so that c knows the height
				return
			}
			asked = time.Now()
		}
		n := salt.Uint64()
		wg.Go(func() {
			if _, err := s.record.Submit(ctx, c, s.payment(n, c.Height()).Encode()); err != nil {
				wait.For(ctx, s.blockTime())
			}
			<-slots
		})
	}
}

// payment is one cent from a stuffer to the next.
func (s *Stuffer) payment(salt, height uint64) chain.Envelope {
	from := salt % stuffers
	pay := chain.Pay{To: chain.KeyOf(s.secrets[(from+1)%stuffers]), Amount: 1}
	e := chain.Envelope{Chain: s.chain, Expiry: expiry(s.constants, height), Salt: salt, Tip: s.tip, Moves: []chain.Move{pay}}
	return e.Sign(s.secrets[from])
}

func (s *Stuffer) sendGarbage(ctx context.Context, c *client.Client, web *http.Client, random *rand.Rand) {
	for n := 1; switchedOn(ctx, &s.garbage) && wait.For(ctx, garbagePause); n++ {
		ctx, cancel := context.WithTimeout(ctx, 4*s.blockTime()+time.Second)
		switch {
		case n%oversizedOneIn == 0:
			post(ctx, web, c.Addr(), make([]byte, 2*chain.MaxEnvelopeSize))
		case n%8 == 0:
			post(ctx, web, c.Addr(), noise(random, 1024))
		default:
			_, _ = s.record.Submit(ctx, c, s.junk(random, c.Height())) // the record holds the refusal
		}
		cancel()
	}
}

// junk is an envelope that no ledger may accept.
func (s *Stuffer) junk(random *rand.Rand, height uint64) []byte {
	e := s.payment(random.Uint64(), height)
	stranger := ed25519.NewKeyFromSeed(noise(random, ed25519.SeedSize))
	switch random.IntN(7) {
	case 0:
		return noise(random, random.IntN(256))
	case 1:
		return append(e.Encode(), 0)
	case 2:
		e.Salt++ // after it was signed
	case 3:
		e.Chain[0]++
		e = e.Sign(s.secrets[0])
	case 4:
		e.Expiry = 0
		e = e.Sign(s.secrets[0])
	case 5:
		e = e.Sign(stranger)
	default:
		e.Tip, e.Moves = 0, []chain.Move{chain.Prove{Node: chain.Node{Epoch: 1}, Witness: noise(random, 512)}}
		e = e.Sign(s.secrets[0])
	}
	return e.Encode()
}

// post sends bytes that are no request at all.
func post(ctx context.Context, web *http.Client, addr string, body []byte) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, client.URL(addr)+api.LedgerSubmitProcedure, bytes.NewReader(body))
	if err != nil {
		return
	}
	request.Header.Set("Content-Type", "application/proto")
	if response, err := web.Do(request); err == nil {
		response.Body.Close()
	}
}

// stall holds a connection with a request that never ends.
func (s *Stuffer) stall(ctx context.Context, addr string) {
	u, err := url.Parse(client.URL(addr))
	if err != nil {
		return
	}
	for switchedOn(ctx, &s.garbage) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", u.Host)
		if err == nil {
			_, _ = conn.Write([]byte("POST " + api.LedgerSubmitProcedure + " HTTP/1.1\r\nHost: ledger\r\n"))
		}
		wait.For(ctx, 10*s.blockTime())
		if err == nil {
			conn.Close()
		}
	}
}

func (s *Stuffer) blockTime() time.Duration { return time.Duration(s.constants.BlockTime) }

// expiry leaves a move signed at this height half of its longest life.
func expiry(c chain.Constants, height uint64) uint64 { return height + 1 + c.MoveLifetime/2 }

func noise(random *rand.Rand, size int) []byte {
	b := make([]byte, size)
	for i := range b {
		b[i] = byte(random.Uint32())
	}
	return b
}

// switchedOn returns true once a switch is on, or false if ctx ends.
func switchedOn(ctx context.Context, toggle *wait.Latest[bool]) bool {
	return toggle.Await(ctx, func(on bool) bool { return on }) == nil && ctx.Err() == nil
}
