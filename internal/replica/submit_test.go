package replica

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/pool"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon/daemontest"
)

// mixedBatch is a full batch in which every fifth envelope is bad in some way, and the answer to each.
func (c *cluster) mixedBatch() (batch []chain.Envelope, want []chain.Reason) {
	for i := range api.MaxBatch {
		e, reason := c.sign(1, chain.Pay{To: account(2), Amount: 1}), chain.OK
		switch i % 20 {
		case 0:
			e.Signature[40]++
			reason = chain.BadSignature
		case 5:
			e, reason = c.sign(3, chain.Pay{To: account(2), Amount: testFunds + 1}), chain.NoFunds
		case 10:
			e.Chain[0]++
			reason = chain.WrongChain
		case 15:
			e.Expiry = 0
			e, reason = e.Sign(secret(1)), chain.Expired
		case 16:
			e.Reference = chain.ReferenceHash{byte(i)}
			e = e.Sign(secret(1))
		}
		batch, want = append(batch, e), append(want, reason)
	}
	return batch, want
}

func TestEachEnvelopeOfABatchIsAnsweredByItselfThoughTheLeaderDies(t *testing.T) {
	simulate(t, func(t *testing.T) {
		constants := testConstants()
		constants.BlockTime = chain.Duration(2 * time.Second)
		c := startCluster(t, 3, constants)
		leader, followers := c.roles()
		cl := c.dial(followers[0])
		before, err := cl.Send(c.ctx, secret(1), chain.Pay{To: account(2), Amount: 1})
		must(t, err)
		died := make(chan struct{})
		time.AfterFunc(1900*time.Millisecond, func() { c.cutPower(leader); close(died) }) // just before the next block
		batch, want := c.mixedBatch()
		receipts, err := cl.SubmitBatch(c.ctx, batch)
		<-died
		must(t, err)

		blocks, saved := c.blocks(cl, before.Height+2), map[chain.MoveID]uint64{}
		for _, b := range blocks {
			for _, e := range b.Entries {
				saved[e.ID(c.genesis.ID())] += b.Height
			}
		}
		for i, r := range receipts {
			if r.Height != saved[r.ID] || r.Saved() != (want[i] == chain.OK) || !r.Saved() && r.Reason != want[i] {
				t.Errorf("envelope %d should be %v, is in block %d, and has the receipt %+v", i, want[i], saved[r.ID], r)
			}
		}
		if gap := blocks[before.Height].Time - blocks[before.Height-1].Time; gap > 3900 {
			t.Errorf("the next block came %d ms after the last", gap)
		}
	})
}

func TestAMoveWaitsOutsideItsTurnWhileABlockHoldsTheLedger(t *testing.T) {
	r := unplugged(t, testConstants())
	port, err := daemon.NewPort(daemon.Public{PublicCores: 1}, r.log)
	must(t, err)
	registry := daemon.NewRegistry()
	port.Register(registry)
	mux, arrived := daemon.NewMux(registry, nil), make(chan struct{})
	mux.HandleFunc("/move", func(_ http.ResponseWriter, request *http.Request) {
		close(arrived)
		move := newSubmission(chain.Envelope{Moves: []chain.Move{chain.Pay{}}}, nil)
		_ = r.screenEach(request.Context(), []*filing{{submission: move}}) // It ends with the test.
	})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	go port.Serve(t.Context(), l, mux) //nolint:errcheck // If it fails, so do the calls.

	r.applied.Lock()
	defer r.applied.Unlock()
	conn, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	defer conn.Close()
	fmt.Fprint(conn, "GET /move HTTP/1.1\r\nHost: x\r\n\r\n")
	<-arrived
	daemontest.Stranger{}.ExpectNoneStuck(t, l.Addr().String())
}

func TestAnswersLeaveOnceTheirOwnBlockIsCommittedAndNeverOtherwise(t *testing.T) {
	for _, c := range []struct {
		height, term uint64
		want         bool
	}{{7, 2, true}, {6, 2, false}, {7, 3, false}} {
		r, answered := unplugged(t, testConstants()), false
		p := newPending(submission{entries: make([]chain.Entry, 1)}, func(decision) { answered = true })
		r.applied.Committed.Set(archive.Mark{Height: c.height, Position: consensus.Position{Term: c.term}})
		deposed, depose := context.WithCancel(t.Context())
		depose()
		newLeader(r, 2).deliver(deposed, 7, []pool.Answer[ticket]{{Ticket: ticket{pending: p}}})
		if answered != c.want {
			t.Errorf("after block %d of term %d, it is %t that block 7 of term 2 is answered", c.height, c.term, answered)
		}
	}
}
