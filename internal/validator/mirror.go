package validator

import (
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// mirror is what a validator knows of the ledger after some block. It is pure.
type mirror struct {
	constants chain.Constants
	height    uint64
	game      *game.Game // nil between a confirmation and the next close
	inboxes
	unpaid map[uint64]map[uint32]bool // pages, by confirmed epoch; no set is empty
}

// inboxes are the two that a validator may be executing.
type inboxes struct{ closed, open inbox }

// inbox tells how far an epoch's inbox has come. It holds only the newest
// block's messages: whoever is further behind asks the ledger for the rest.
type inbox struct {
	epoch  uint64
	count  uint32
	newest []chain.Hash // the last of those
	close  *chain.Close
}

func newMirror(c chain.Constants, s Survey) *mirror {
	m := &mirror{constants: c, height: s.Height, game: s.Game, unpaid: map[uint64]map[uint32]bool{}}
	for epoch, pages := range s.Unpaid {
		for _, page := range pages {
			m.owe(epoch, page)
		}
	}
	m.open = inbox{epoch: s.Open, count: s.Messages}
	if s.Game != nil {
		m.closed = inbox{epoch: s.Close.Epoch, count: s.Close.Messages, close: &s.Close}
	}
	return m
}

// confirmed is the number of the last confirmed epoch, or 0.
func (m *mirror) confirmed() uint64 {
	if m.game != nil {
		return m.game.Epoch() - 1
	}
	return m.open.epoch - 1
}

// follow takes the next block. After an error the mirror is of no more use.
func (m *mirror) follow(b *chain.Block) error {
	o := &b.Outcome
	if b.Height != m.height+1 || o.Epoch != m.open.epoch {
		return fmt.Errorf("block %d of epoch %d does not follow block %d of epoch %d", b.Height, o.Epoch, m.height, m.open.epoch)
	}
	m.height = b.Height
	if m.game != nil {
		if err := m.game.Follow(b); err != nil {
			return err
		}
	}
	for _, p := range o.Payouts {
		m.pay(p.Epoch, p.Number/abi.PageRecords)
	}
	if len(o.Messages) > 0 {
		m.open.count, m.open.newest = o.FirstMessage+uint32(len(o.Messages)), chunks(o.Messages)
	}
	if c := o.Confirmed; c != nil {
		m.game = nil
		for page := range chain.Pages(m.closed.close.Withdrawals) {
			m.owe(c.Epoch, page)
		}
	}
	if c := o.Closed; c != nil {
		m.open.close = c
		m.closed, m.open = m.open, inbox{epoch: c.Epoch + 1}
		m.game = game.New(c.Epoch, c.Start, m.constants.TraceBits, m.constants.Window)
	}
	return nil
}

func (m *mirror) owe(epoch uint64, page uint32) {
	if m.unpaid[epoch] == nil {
		m.unpaid[epoch] = map[uint32]bool{}
	}
	m.unpaid[epoch][page] = true
}

func (m *mirror) pay(epoch uint64, page uint32) {
	if delete(m.unpaid[epoch], page); len(m.unpaid[epoch]) == 0 {
		delete(m.unpaid, epoch)
	}
}

// unpaidEpochs lists the confirmed epochs that are not paid in full, oldest first.
func (m *mirror) unpaidEpochs() []uint64 { return slices.Sorted(maps.Keys(m.unpaid)) }

// payable picks the unpaid pages out of the outboxes that are at hand, oldest first.
func (m *mirror) payable(outboxes map[uint64]outbox) []*chain.PayPage {
	var pages []*chain.PayPage
	for _, epoch := range m.unpaidEpochs() {
		for i := range outboxes[epoch] {
			if p := &outboxes[epoch][i]; m.unpaid[epoch][p.Number] {
				pages = append(pages, p)
			}
		}
	}
	return pages
}

func chunks(messages []chain.Message) []chain.Hash {
	all := make([]chain.Hash, len(messages))
	for i, m := range messages {
		all[i] = m.Chunk()
	}
	return all
}

// of is the inbox of an epoch, or an empty one if that is neither of the two.
func (in inboxes) of(epoch uint64) inbox {
	switch epoch {
	case in.closed.epoch:
		return in.closed
	case in.open.epoch:
		return in.open
	}
	return inbox{epoch: epoch}
}

// from returns the messages from the first'th on, if they are all at hand.
func (in inbox) from(first uint32) ([]chain.Hash, bool) {
	wanted := int(in.count - first)
	if wanted > len(in.newest) {
		return nil, false
	}
	return in.newest[len(in.newest)-wanted:], true
}

// standing is how the true claim fares in a game.
type standing struct {
	claimed     bool   // it has been made
	leads       bool   // no false claim has a higher total
	falseClaims int    // how many others have been made
	falseTotal  uint64 // the highest total among them
}

func standingOf(g *game.Game, span chain.Span) standing {
	var s standing
	var total uint64
	for _, c := range g.Claims() {
		if c.Span == span {
			s.claimed, total = true, c.Total
		} else {
			s.falseClaims++
			s.falseTotal = max(s.falseTotal, c.Total)
		}
	}
	s.leads = s.falseClaims == 0 || s.claimed && total >= s.falseTotal
	return s
}
