package sparring

import (
	"crypto/ed25519"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// The lock is held for all but the exported functions of this file.

func (l *Ledger) closedEpoch(number uint64) seatwire.Epoch {
	e, ok := l.rules.Epoch(number)
	if !ok {
		return seatwire.Epoch{End: l.start}
	}
	inputs := seatwire.Inputs{Start: e.Start, Inbox: chain.Inbox{Epoch: number, Messages: e.Messages, Root: e.Inbox}}
	return seatwire.Epoch{Inputs: inputs, Terms: l.rules.EnactmentOf(number), End: e.End, Withdrawals: e.Withdrawals}
}

// extendEpochHeaders is called after each block.
func (l *Ledger) extendEpochHeaders() {
	for n := len(l.epochHeaders); uint64(n) < l.rules.ConfirmedEpoch(); n++ {
		e := l.closedEpoch(uint64(n) + 1)
		epochHeader := parts.EpochHeader{Start: e.Start, Inbox: e.Inbox}
		if n > 0 {
			epochHeader.Before = l.epochHeaders[n-1].ID().Hash
		}
		l.epochHeaders = append(l.epochHeaders, epochHeader)
	}
}

// epochHeadersAtOnce is few, so that a short chain needs several parts.
const epochHeadersAtOnce = 4

func (l *Ledger) readEpochHeaders(id parts.ID) []byte {
	if id.Epoch > uint64(len(l.epochHeaders)) || l.epochHeaders[id.Epoch-1].ID() != id {
		return nil
	}
	run := slices.Clone(l.epochHeaders[id.Epoch-min(id.Epoch, epochHeadersAtOnce) : id.Epoch])
	slices.Reverse(run)
	return parts.EncodeEpochHeaders(run)
}

func (l *Ledger) settlement() seatwire.Settlement {
	r := l.rules
	s := seatwire.Settlement{Confirmed: r.ConfirmedEpoch(), Paid: r.PaidEpoch(), Target: r.TargetEpoch(), Escrow: r.Totals().Escrow}
	if s.TargetEnd, s.Latest = l.closedEpoch(s.Target).End, l.closedEpoch(s.Confirmed); s.Confirmed > 0 {
		s.Before = l.epochHeaders[s.Confirmed-1].Before
	}
	for number := s.Confirmed + 1; number < r.OpenEpoch(); number++ {
		s.Pending = append(s.Pending, l.closedEpoch(number))
	}
	seatport.Announce(&s, r)
	seatport.SumDeposits(&s, r, func(epoch uint64) (uint64, uint32) {
		if l.past[epoch] == nil || epoch == l.withheld.Load() {
			return 0, 0
		}
		return l.past[epoch].Deposited(epoch)
	})
	return s
}

// dueInEveryGame names the moves that a continuous chain needs of a connection, and then its pages.
func (l *Ledger) dueInEveryGame(n *line) (names []chain.Name) {
	list := worklist.NewIndex(worklist.Of(l.rules))
	roots := list.Follow(n.backing.Epochs)
	if seat, seated := list.SeatOf(n.seat); seated && len(roots) > 0 {
		if last := roots[len(roots)-1]; list.CanClaim(seat, last.Epoch, last.Span) == chain.OK {
			names = append(names, chain.NameOf(chain.Claim{Epoch: last.Epoch, Span: last.Span}))
		}
	}
	for _, slot := range list.Under(roots) {
		names = append(names, list.Name(slot))
	}
	for slot := list.FirstPage(); slot < list.Len(); slot++ {
		names = append(names, list.Name(slot))
	}
	return names
}

// agree ends a block with an agreement, if every seat has endorsed the oldest pending epoch. No roll is called, so none is ever dormant.
func (l *Ledger) agree(d *ledger.Draft) {
	m := chain.Agreement{Epoch: l.rules.ConfirmedEpoch() + 1}
	i := slices.IndexFunc(l.lines, func(n *line) bool { return n.backing.Endorsement.Epoch == m.Epoch })
	if i < 0 {
		return
	}
	m.Span = l.backedSpan(l.lines[i])
	for _, seat := range d.Awake() {
		signer := chain.Signer{Seat: seat.Account, Signature: l.lines[i].backing.Endorsement.Signature}
		if secret, echoes := l.echoes[seat.Key]; echoes {
			signer.Signature = l.rules.Endorsement(m.Span).Sign(secret)
		}
		m.Signers = append(m.Signers, signer)
	}
	_ = d.Lead(m) // The rules refuse it unless all the other seats echo that one.
}

// settle tallies the connected seats' votes, and those that echo the first of them, and ends a block with each settlement that is due.
func (l *Ledger) settle(d *ledger.Draft) {
	for _, n := range l.lines {
		signed := n.backing.Vote
		for _, seat := range l.rules.Seats() {
			signer := chain.Signer{Seat: seat.Account, Signature: signed.Signature}
			if secret, echoes := l.echoes[seat.Key]; echoes {
				signer.Signature = signed.Sign(l.rules.ID(), secret)
			} else if seat.Key != n.seat {
				continue
			}
			_ = d.Lead(chain.Tally{Vote: signed.Vote, Signers: []chain.Signer{signer}}) // The rules refuse any that adds nothing.
		}
	}
	for m, due := l.rules.AwaitedSettlement(); due && d.Lead(m) == chain.OK; {
		m, due = l.rules.AwaitedSettlement()
	}
}

// Echo has some seats endorse or vote for whatever a connected one does, in place of those that did before.
func (l *Ledger) Echo(secrets ...ed25519.PrivateKey) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.echoes = map[chain.Key]ed25519.PrivateKey{}
	for _, secret := range secrets {
		l.echoes[chain.KeyOf(secret)] = secret
	}
}

// HoldRecords has the ledger record no more states.
func (l *Ledger) HoldRecords() { l.unrecorded.Store(true) }

// BackedTo is the newest epoch that any connection backs.
func (l *Ledger) BackedTo() (epoch uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range l.lines {
		for _, e := range n.backing.Epochs {
			epoch = max(epoch, e.Epoch)
		}
	}
	return epoch
}
