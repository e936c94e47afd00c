package seatport

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/round"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// borrow has the leader lend one part after another for a seat, until the test ends, and counts the bytes.
func (r *rig) borrow(seat int, borrower uint8, got *atomic.Int64) {
	what := Loan{Seat: chain.KeyOf(secret(seat)), Askers: []uint8{borrower}}
	go func() {
		for r.t.Context().Err() == nil {
			_ = r.ports[0].Lend(r.t.Context(), what, func(_ []byte, paid int) error {
				got.Add(int64(paid))
				return nil
			})
		}
	}()
}

func newLender(t *testing.T, linkRate float64, readPart func(parts.ID) ([]byte, bool)) *rig {
	return newRigOf(t, 1, 100*time.Millisecond, func(_ *rig, _ int, c *Config) { c.LinkRate, c.ReadPart, c.Peers = linkRate, readPart, 4 })
}

func TestASeatGetsNoMoreOfALinkByBorrowingThroughEveryPeer(t *testing.T) {
	const linkRate = 10e6
	start := time.Now()
	r := newLender(t, linkRate, largest)
	var modest, greedy, lent atomic.Int64
	r.download(0, true, &modest)
	r.download(1, true, &greedy)
	for i := range uint8(16) {
		r.borrow(1, 2+i%4, &lent)
	}
	r.await("parts and loans", func() bool { return modest.Load() >= 20 && lent.Load() > 0 })
	got, elapsed := greedy.Load()*parts.MaxSize+lent.Load(), time.Since(start).Seconds()
	if half := 0.4 * linkRate * elapsed; float64(got) > half+parts.MaxSize {
		t.Errorf("one of two seats got %d bytes, and half of the share is %.0f", got, half)
	}
}

func TestOnePeerLendsABorrowerAtMostItsPartOfTheLink(t *testing.T) {
	const linkRate = 10e6
	start := time.Now()
	r := newLender(t, linkRate, largest)
	var honest, liars atomic.Int64
	for i := range 40 {
		r.borrow(1+i%10, 2, &liars)
	}
	r.borrow(0, 2, &honest)
	r.await("the honest seat's loans", func() bool { return honest.Load() >= 2*parts.MaxSize })
	if got, most := honest.Load()+liars.Load(), 0.8/4*linkRate*time.Since(start).Seconds(); float64(got) > most {
		t.Errorf("%d bytes were lent to one of four peers, whose part is %.0f", got, most)
	}
}

// Every seat borrows through one follower. That may reach only one lender, so a seat gets what one of them gives it.
func TestASeatThatBorrowsBesideLiarsGetsWhatACurrentFollowerWouldGiveIt(t *testing.T) {
	const sweep, sweeps, wanted = 20 * time.Millisecond, 50, 1 << 30
	c := chain.Reference()
	l := &loop{Port: &Port{Config: Config{Peers: 4}}, rounds: round.New(c, chain.LinkRate, nil)}
	for range c.Seats {
		s, o := new(seat), &loan{borrower: 2, opened: true, paid: make(chan struct{}, 1)}
		o.owed.Store(wanted)
		s.loans, l.seats = []*loan{o}, append(l.seats, s)
	}
	for range sweeps {
		l.serveDownloads(sweep)
	}
	lent, direct := wanted-int(l.seats[0].loans[0].owed.Load()), sweeps*l.rounds.Share(sweep, 0, len(l.seats)).Bytes
	if lent == 0 {
		t.Fatal("nothing was lent")
	}
	if lent < direct*9/10 {
		t.Errorf("it is lent %d bytes in a second, and would be given %d", lent, direct)
	}
}

func TestLoansOfPartsThatAreMissingArePaidForToo(t *testing.T) {
	const linkRate = 1e6
	var reads atomic.Int64
	start := time.Now()
	r := newLender(t, linkRate, func(parts.ID) ([]byte, bool) {
		reads.Add(1)
		return nil, false
	})
	for i := range uint8(16) {
		r.borrow(0, 2+i%4, new(atomic.Int64))
	}
	r.await("reads", func() bool { return reads.Load() >= 20 })
	if got, most := reads.Load(), 0.8*linkRate*time.Since(start).Seconds()/(32<<10)+1; float64(got) > most {
		t.Errorf("the disk was read %d times, and the seat has paid for %.0f", got, most)
	}
}

func TestAFollowerThatIsBehindBorrowsMessagesThatAreNotThoseAskedFor(t *testing.T) {
	p := &Port{Config: Config{
		ReadPart: func(parts.ID) ([]byte, bool) { return []byte("of the lost chain"), true },
		Borrow:   func(context.Context, Loan) []byte { return []byte("borrowed") },
	}}
	behind := new(View)
	behind.Replica, behind.Wanting = 2, true
	p.told.Store(behind)
	if got := p.find(t.Context(), new(atomic.Int32), Loan{Part: parts.ID{Kind: parts.OfInbox, Epoch: 1}}); string(got) != "borrowed" {
		t.Errorf("it gives the part %q", got)
	}
}

// A disk from before an accepted loss stands above the ledger. A seat that heard its height would give up each link to the leader as lagging.
func TestAReplicaThatDoesNotServeTellsNoHeight(t *testing.T) {
	r := newRigOf(t, 2, 100*time.Millisecond, func(*rig, int, *Config) {})
	old := r.view
	old.Replica, old.Serving, old.Height = 2, false, 900
	r.ports[1].Tell(old)
	var conn *seatwire.Conn
	caller := r.caller(0)
	r.await("a connection", func() bool {
		conn, _ = caller.Call(t.Context(), r.addresses[1], seatwire.Play)
		return conn != nil
	})
	defer conn.Close()
	for head := (seatwire.Head{Serving: true}); head.Serving; {
		m, err := conn.Receive(patience)
		must(t, err)
		head = m.(seatwire.Head)
		if !head.Serving && head.Height != 0 {
			t.Errorf("it tells of height %d", head.Height)
		}
	}
}

// A seat replaces a connection on which no frame comes, so it would never get a part whose loan is slow.
func TestASeatThatWaitsForALoanIsNotLeftInSilence(t *testing.T) {
	lent := make(chan []byte, 1)
	r := newRigOf(t, 2, 100*time.Millisecond, func(_ *rig, _ int, c *Config) {
		c.LinkRate, c.ReadPart = 125e6, func(parts.ID) ([]byte, bool) { return nil, false }
		c.Borrow = func(context.Context, Loan) []byte { return <-lent }
	})
	behind := r.view
	behind.Replica, behind.Serving, behind.Wanting = 2, false, true
	r.ports[1].Tell(behind)
	var conn *seatwire.Conn
	caller := r.caller(0)
	r.await("a connection", func() bool {
		conn, _ = caller.Call(t.Context(), r.addresses[1], seatwire.Fetch)
		return conn != nil
	})
	defer conn.Close()
	must(t, conn.Send(seatwire.Want{}))
	r.await("a frame", func() bool { return r.ports[1].Counts.BytesOut.Load() > 0 })
	lent <- []byte("part")
	m, err := conn.Receive(patience)
	must(t, err)
	if string(m.(seatwire.Part)) != "part" {
		t.Errorf("the seat got %q", m)
	}
}
