package heads

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Teller keeps the seats' port up to date, from the replica's own ledger and from the heads that it hears.
type Teller struct {
	Heads   *Tracker
	Seats   *seatport.Port
	Member  *consensus.Member
	Applied *applied.Chain
	Reads   *barrier.Reader
	Trial   bool

	own     wait.Latest[ownView]
	viewing wait.Lock // It is held while own is replaced, so that an older view cannot overtake a newer one.
}

// Run tells the port of each change until ctx ends.
func (t *Teller) Run(ctx context.Context) error {
	var reading sync.WaitGroup
	reading.Go(func() { t.keepOwnView(ctx) })
	t.keepSeatsTold(ctx)
	reading.Wait()
	return nil
}

// ownView is what the replica's own ledger and log would have the seats told.
type ownView struct {
	seatport.View
	gateOpen bool
}

// keepOwnView reads the ledger after each block and for each leader. It also looks between
// those, since a replica stops serving without either when it loses touch with the others.
func (t *Teller) keepOwnView(ctx context.Context) {
	between := time.NewTicker(seatwire.TimingOf(t.Heads.BlockTime).Head)
	defer between.Stop()
	for {
		_, applied := t.Applied.Head.Get()
		_, changed := t.Member.View()
		t.readOwnView()
		select {
		case <-applied:
		case <-changed:
		case <-between.C:
		case <-ctx.Done():
			return
		}
	}
}

// keepSeatsTold shows the seats' port each view and each signed head. It takes no lock of the ledger's.
func (t *Teller) keepSeatsTold(ctx context.Context) {
	between := time.NewTicker(seatwire.TimingOf(t.Heads.BlockTime).Head)
	defer between.Stop()
	for {
		own, read := t.own.Get()
		head, heard := t.Heads.Followed()
		view := t.viewOf(own, head)
		t.Seats.Host.ShowKeys(view.Roster)
		t.Seats.Tell(view)
		select {
		case <-read:
		case <-heard:
		case <-between.C:
		case <-ctx.Done():
			return
		}
	}
}

// TellOnce gives the port its first view.
func (t *Teller) TellOnce() {
	own := t.readOwnView()
	head, _ := t.Heads.Followed()
	t.Seats.Tell(t.viewOf(own, head))
}

// viewOf decides what the seats are told, and who is admitted.
func (t *Teller) viewOf(own ownView, head Head) seatport.View {
	v := own.View
	v.Roster = t.Member.Roster()
	// Behind the gate its own height shows nothing, since the disk may be from before an accepted loss.
	if !own.Serving && (head.Height > own.Height || head.Live && !own.gateOpen) {
		v.Seats = head.seats
	}
	v.Serving = head.Live
	if head.Live {
		v.Leader, v.Term, v.Signed, v.Seats = head.signed.Signer.Place, head.Term, head.signed, head.seats
		v.Height, v.Standing, v.Recorded = head.Height, head.Standing, head.Recorded
		v.Settlement = head.Settlement
	}
	if !own.Serving {
		v.OldestKept, v.Timeliness, v.MayIdle = 0, nil, false
	}
	return v
}

// readOwnView reads the ledger, and signs a head if the replica leads.
func (t *Teller) readOwnView() ownView {
	t.viewing.Lock()
	defer t.viewing.Unlock()
	raft, _ := t.Member.View()
	// A follower that cannot forward moves still serves seats.
	v := seatport.View{Replica: uint8(t.Member.ID()), Term: raft.Term, Serving: raft.Leading || t.Reads.InTouch() == nil, Trial: t.Trial}
	t.Applied.Look(func(l *ledger.Ledger) {
		v.Height, v.Standing, v.Settlement = l.Height(), l.Standing(), seatport.SettlementOf(l)
		seatport.SumDeposits(&v.Settlement, l, t.Applied.Inboxes.Deposited)
		v.Recorded.Start, v.Recorded.Inbox = l.RecordedInputs()
		v.OldestKept, v.Timeliness = t.Applied.OldestKeptEpoch(l), seatport.TimelinessOf(l)
		v.MayIdle = seatport.MayIdle(l.Constants())
		seatport.Rule(t.Seats.Host, l, t.Applied.Era)
		for _, seat := range l.Seats() {
			v.Seats = append(v.Seats, seatwire.Seat{Owner: seat.Key, Playing: seat.Playing})
		}
	})
	if raft.Leading {
		t.Heads.Sign(v)
	}
	own := ownView{v, raft.Open}
	t.own.Set(own)
	return own
}
