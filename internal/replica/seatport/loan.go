package seatport

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/round"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// A seat that is relayed to the leader counts as heard, so the follower that relays it must also give it the parts that it needs.
// A follower that is out of date, or whose disk hangs, therefore borrows them from its peers.
//
// A loan is one of that seat's downloads at the lender, and is paid from the same allowance. So a liar
// gets no more of any replica's link by borrowing than by calling it, and none of another seat's share.

// Loan names a part that is wanted for a seat.
type Loan struct {
	Seat chain.Key // This is the owner's.
	Part parts.ID
	// Askers are the replicas through which the request has come to this one, from the one that the seat called.
	Askers []uint8

	tab *tab // It is the seat's at this replica.
}

const (
	// mostReads is as many as the parts that a seat's connections can have in hand, unless the replica is wanting. It borrows any more.
	mostReads = partsInHand * seatwire.MaxFetching
	// mostLoans is what a seat can have open at one lender if it calls four peers, and each of those also asks through the other three.
	mostLoans = 4 * 4 * partsInHandIfWanting * seatwire.MaxFetching
	// A seat's own connections are served before its loans, most of which are copies. But in one sweep
	// of so many the loans go first, since someone on its paths could keep those connections busy for nothing.
	loansFirstEvery = 4
	// loanPiece is how much of a part a borrower orders at a time.
	loanPiece = 16 << 10
	// diskPatience is how long a read may take before the peers are asked too.
	diskPatience = 500 * time.Millisecond
)

// find returns a part, or nil. It looks in this replica, and borrows the part if that is wanting, or if its disk
// is slow to answer. It returns soon after ctx ends, but a read that hangs is still counted in reading.
//
// A read that hangs is waited for until ctx ends, but only while no peer has the part.
func (p *Port) find(ctx context.Context, reading *atomic.Int32, what Loan) []byte {
	if reading.Add(1) > mostReads {
		reading.Add(-1)
		return p.borrow(ctx, what)
	}
	read := make(chan []byte, 1)
	go func() {
		packed := p.readOwn(what.Part)
		reading.Add(-1)
		read <- packed
	}()
	for {
		select {
		case packed := <-read:
			if len(packed) == 0 && p.told.Load().Wanting {
				return p.borrow(ctx, what)
			}
			return packed
		case <-time.After(diskPatience):
			packed := p.borrow(ctx, what)
			if packed != nil {
				return packed
			}
		case <-ctx.Done():
			return nil
		}
	}
}

// readOwn returns this replica's copy of a part, or nil. Messages are kept by their numbers, and a disk from before
// an accepted loss has others under the same ones. So a replica that is wanting checks them against the root that was asked for.
func (p *Port) readOwn(id parts.ID) []byte {
	packed, _ := p.ReadPart(id)
	if len(packed) > 0 && id.Kind == parts.OfInbox && p.told.Load().Wanting {
		if _, err := partclient.Unpack(id, packed); err != nil {
			return nil
		}
	}
	return packed
}

// borrow does nothing at a leader. Bytes that its link takes in unasked count as a jam, so liars could stop its clock.
func (p *Port) borrow(ctx context.Context, what Loan) []byte {
	v := p.told.Load()
	if p.Borrow == nil || v.Leader == v.Replica {
		return nil
	}
	return p.Borrow(ctx, what)
}

// loan is the meter of one call of Lend. That call says what it owes, and the loop pays it off from the seat's allowance.
type loan struct {
	borrower uint8
	opened   bool          // It has paid for being looked for. Only the loop uses this.
	prepaid  int           // That payment covers so many more of its bytes. Only the loop uses this.
	owed     atomic.Int64  // Only Lend raises it, and only from zero.
	paid     chan struct{} // It holds a token if owed has fallen.
	over     atomic.Bool
}

var errNoLoan = errors.New("the seat is not known here, or has too many loans")

// Lend offers a part to the last of its askers. It calls offer once for each piece, as fast as the seat's allowance pays for them,
// with the whole part and the bytes that have just been paid for. The borrower may then take any one piece.
// It offers nothing if the part is lacking. It may wait for as long as ctx lasts.
func (p *Port) Lend(ctx context.Context, what Loan, offer func(packed []byte, paid int) error) error {
	o := &loan{borrower: what.Askers[len(what.Askers)-1], paid: make(chan struct{}, 1)}
	o.owed.Store(1) // So it waits its turn before it costs a read.
	defer o.over.Store(true)
	added := make(chan *seat, 1)
	p.order(func(l *loop) { added <- l.addLoan(what.Seat, o) })
	var s *seat
	select {
	case s = <-added:
	case <-p.stopped:
	}
	if s == nil {
		return errNoLoan
	}
	if err := o.await(ctx, 0); err != nil {
		return err
	}
	what.tab = &s.tab
	packed := p.find(ctx, &s.reading, what)
	o.owed.Store(int64(len(packed)))
	for unpaid := len(packed); unpaid > 0; {
		size := min(unpaid, loanPiece)
		unpaid -= size
		if err := o.await(ctx, unpaid); err != nil {
			return err
		}
		if err := offer(packed, size); err != nil {
			return err
		}
	}
	return nil
}

// await returns once the loan owes no more than most.
func (o *loan) await(ctx context.Context, most int) error {
	for o.owed.Load() > int64(most) {
		select {
		case <-o.paid:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// addLoan returns the seat that is to pay for a loan, or nil if none is.
func (l *loop) addLoan(owner chain.Key, o *loan) *seat {
	i := slices.IndexFunc(l.seats, func(s *seat) bool { return s.Key == owner })
	if i < 0 || len(l.seats[i].loans) >= mostLoans {
		return nil
	}
	l.seats[i].loans = append(l.seats[i].loans, o)
	return l.seats[i]
}

// owingLoans forgets the loans that are over, and returns each borrower's oldest that owes anything.
func (d *downloads) owingLoans() (owing []*loan) {
	d.loans = slices.DeleteFunc(d.loans, func(o *loan) bool { return o.over.Load() })
	for _, o := range d.loans {
		if o.owed.Load() > 0 && !slices.ContainsFunc(owing, func(older *loan) bool { return older.borrower == o.borrower }) {
			owing = append(owing, o)
		}
	}
	return owing
}

// payLoans shares a seat's allowance among its borrowers, and pays each one's loans oldest first, with no more than most for it.
func (d *downloads) payLoans(most func(borrower uint8) int) {
	owing := d.owingLoans()
	for i, oldest := range owing {
		kept := d.allowance - d.allowance/round.Allowance(len(owing)-i) // This is for the borrowers to come.
		left := most(oldest.borrower)
		for _, o := range d.loans {
			if o.borrower == oldest.borrower {
				left -= d.pay(o, min(left, o.prepaid+max(int(d.allowance-max(kept, 0)), 0)))
			}
		}
	}
}

// pay pays off at most so many bytes of a loan, and returns how many.
func (d *downloads) pay(o *loan, most int) int {
	bytes := min(int(o.owed.Load()), most)
	if bytes <= 0 {
		return 0
	}
	if o.opened {
		covered := min(bytes, o.prepaid)
		o.prepaid -= covered
		d.allowance.Spend(bytes - covered)
	} else {
		before := d.allowance
		d.allowance.Finish(0)
		o.opened, o.prepaid = true, int(before-d.allowance)
	}
	o.owed.Add(int64(-bytes))
	wait.Wake(o.paid)
	return bytes
}
