package check

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// model is the ledger, told over again. It sees only entries, and works out
// for itself whether each was legal and what the block's outcome must be.
type model struct {
	chain.Constants
	program trace.Program
	honest  map[chain.Key]bool
	supply  uint64 // all the money

	// Of the block being replayed.
	height, callSteps uint64
	used              room
	outcome           chain.Outcome

	accounts map[chain.Key]chain.Account
	balances []uint64
	seats    map[chain.Key]*seat
	leaving  map[chain.Account]leaving
	sales    map[withdrawalID]chain.Sale
	sent     map[chain.Account][]sent
	headers  []chain.Hash // of the blocks so far, which the caller adds

	open      inbox
	closed    chain.Close     // the last
	state     chain.StateRoot // the last confirmed
	game      *game           // nil unless an epoch is closed and undecided
	games     []*game         // of every closed epoch
	outboxes  []*outbox       // likewise
	confirmed uint64
	recorded  uint64 // the newest epoch whose end state the replicas hold
	recording uint64 // the same as the next header has it, which counts from the end of that block
}

type room struct{ moves, laneMoves, laneBytes uint64 }

type seat struct {
	stake, claims uint64
	rekeyedIn     uint64 // the last epoch in which it had its free rekey
}

// leaving is what an account has unbonding.
type leaving struct{ amount, since uint64 }

// inbox is the open epoch.
type inbox struct {
	epoch, opened uint64
	chunks        []chain.Hash
	tree          merkle.Frontier // of the chunks up to the last block
	withdrawals   uint32
	deposits      []chain.Refund     // what each would be refunded, if its guest has a record for it
	deposited     uint64             // their sum
	withdrawers   map[chain.Key]bool // who have had their free withdrawal
	steps         uint64
}

type outbox struct {
	withdrawals uint32
	deposits    []chain.Refund
	deposited   uint64
	end         chain.StateRoot // once confirmed
	accounts    int             // how many there were then
	paid        map[uint32]uint64
	uncovered   map[uint32]uint64 // what each page pays that was proved and is still unpaid
}

func (o *outbox) settled() bool {
	return len(o.paid) == int(o.withdrawals+abi.PageRecords-1)/abi.PageRecords+(len(o.deposits)+abi.PageRecords-1)/abi.PageRecords
}

func newModel(g *genesis.Genesis, honest map[chain.Key]bool) *model {
	m := &model{
		Constants: g.Constants, program: g.Program, honest: honest, state: g.Start,
		accounts: make(map[chain.Key]chain.Account, len(g.Accounts)), seats: map[chain.Key]*seat{},
		leaving: map[chain.Account]leaving{}, sales: map[withdrawalID]chain.Sale{}, sent: map[chain.Account][]sent{},
		open: inbox{epoch: 1, opened: 1, withdrawers: map[chain.Key]bool{}},
	}
	for i, a := range g.Accounts {
		m.accounts[a.Key] = chain.Account(i)
		m.balances = append(m.balances, a.Ledger)
		m.outcome.Escrow += a.Kestrel
		m.supply += a.Ledger + a.Kestrel
	}
	for _, s := range g.Seats {
		m.seats[g.Accounts[s.Account].Key] = &seat{stake: s.Stake}
		m.supply += s.Stake
	}
	return m
}

// step replays the next block's entries. It leaves out each one that is
// illegal, and passes it to refuse.
func (m *model) step(entries []chain.Entry, tick bool, refuse func(chain.Entry, *breach)) chain.Outcome {
	m.beginBlock()
	for _, e := range entries {
		if b := m.take(e); b != nil {
			refuse(e, b)
		}
	}
	return m.endBlock(tick)
}

func (m *model) beginBlock() {
	m.height, m.callSteps, m.used = m.height+1, 0, room{}
	m.outcome = chain.Outcome{
		Epoch: m.open.epoch, FirstMessage: uint32(len(m.open.chunks)), FirstWithdrawal: m.open.withdrawals,
		Escrow: m.outcome.Escrow, Fees: m.outcome.Fees, Burnt: m.outcome.Burnt,
	}
}

// take counts an entry against the block's room, legal or not, and applies it if it is legal.
func (m *model) take(e chain.Entry) *breach {
	u, inLane := &m.used, e.Move.Kind().Game()
	u.moves++
	if inLane {
		u.laneMoves, u.laneBytes = u.laneMoves+1, u.laneBytes+uint64(chain.Size(e.Move))
	}
	if u.moves > m.BlockMoves || inLane && (u.laneMoves > m.LaneMoves || u.laneBytes > m.LaneBytes) {
		return broke(Overfull, "it makes %d moves, with %d moves and %d bytes in the game lane", u.moves, u.laneMoves, u.laneBytes)
	}
	return m.apply(e)
}

func (m *model) endBlock(tick bool) chain.Outcome {
	if m.game != nil {
		m.outcome.Game, m.game.changes = m.game.changes, chain.GameChanges{}
		m.game.endBlock(tick)
		if winner := m.game.winner(); winner != nil {
			m.confirm(winner)
		}
	}
	for _, account := range slices.Sorted(maps.Keys(m.leaving)) {
		if l := m.leaving[account]; m.height-l.since >= m.UnbondBlocks {
			m.balances[account] += l.amount
			m.outcome.Returns = append(m.outcome.Returns, chain.Return{Account: account, Amount: l.amount})
			delete(m.leaving, account)
		}
	}
	m.recorded = m.recording
	due := m.height >= m.scheduledClose() || uint64(len(m.open.chunks))+m.BlockMoves > largestInbox
	if due && len(m.open.chunks) > 0 && m.recorded == m.open.epoch-1 {
		m.close()
	}
	m.outcome.Standing = m.standing()
	return m.outcome
}

// standing is what a node needs to catch up after this block.
func (m *model) standing() chain.Standing {
	for _, chunk := range m.open.chunks[m.open.tree.Len:] {
		m.open.tree.Append(chunk)
	}
	s := chain.Standing{State: m.state, Open: chain.Inbox{Epoch: m.open.epoch, Messages: uint32(len(m.open.chunks)), Root: m.open.tree.Root(trace.InboxHeight)}}
	if m.recorded == m.open.epoch-1 {
		return s
	}
	c := m.closed
	s.State, s.Closed, s.Withdrawals = c.Start, chain.Inbox{Epoch: c.Epoch, Messages: c.Messages, Root: c.Inbox}, c.Withdrawals
	switch {
	case m.confirmed < c.Epoch:
		s.Stage = chain.Disputing
	case m.outboxes[c.Epoch-1].settled():
		s.Stage, s.End = chain.Recording, m.state
	default:
		s.Stage, s.End = chain.Paying, m.state
	}
	return s
}

// record takes the next header's word on which state the replicas hold, and
// reports false if no leader could have said that.
func (m *model) record(epoch uint64) bool {
	if epoch != m.recorded && (epoch != m.confirmed || !m.outboxes[epoch-1].settled()) {
		return false
	}
	m.recording = epoch
	return true
}

func (m *model) scheduledClose() uint64 { return m.open.opened + m.EpochBlocks - 1 }

func (m *model) apply(e chain.Entry) *breach {
	switch {
	case e.Expiry < m.height:
		return broke(LateMove, "it expired at block %d", e.Expiry)
	case e.Expiry > m.height+m.MoveLifetime:
		return broke(IllegalMove, "its expiry, %d, is too far ahead", e.Expiry)
	case chain.Size(e.Move) > largestProof, chain.Size(e.Move) > largestOther && e.Move.Kind() != chain.KindProve:
		return broke(IllegalMove, "it takes %d bytes", chain.Size(e.Move))
	case e.Tip > 0 && e.Move.Kind().Game():
		return broke(IllegalMove, "it is a game move with a tip")
	}
	switch move := e.Move.(type) {
	case chain.Claim:
		return m.claim(e.Sender, move)
	case chain.Split:
		if b := m.mayPlay(move.Node.Epoch); b != nil {
			return b
		}
		return m.game.split(move)
	case chain.Prove:
		if b := m.mayPlay(move.Node.Epoch); b != nil {
			return b
		}
		return m.game.prove(move)
	case chain.PayPage:
		return m.payPage(move)
	}
	return m.userMove(e)
}

func (m *model) mayPlay(epoch uint64) *breach {
	switch {
	case epoch <= m.confirmed:
		return broke(LateMove, "epoch %d is decided", epoch)
	case m.game == nil || epoch != m.game.epoch:
		return broke(IllegalMove, "epoch %d is not closed", epoch)
	}
	return nil
}

func (m *model) claim(sender chain.Key, move chain.Claim) *breach {
	s := m.seats[sender]
	if s == nil {
		return broke(UnbondedMove, "its sender has no seat")
	}
	if b := m.mayPlay(move.Epoch); b != nil {
		return b
	}
	switch {
	case s.stake < (s.claims+1)*m.Bond:
		return broke(UnbondedMove, "a stake of %d does not cover %d bonds", s.stake, s.claims+1)
	case s.claims == m.ClaimQuota:
		return broke(IllegalMove, "its seat has made its %d claims", s.claims)
	}
	if b := m.game.claim(move, sender); b != nil {
		return b
	}
	s.claims++
	if m.honest[sender] {
		m.game.honestPeak++ // nothing frees a bond before the game ends
	}
	return nil
}

// confirm frees the winner's bond and burns the others.
func (m *model) confirm(winner *claim) {
	for _, c := range m.game.claims {
		if c != winner {
			m.seats[c.claimant].stake -= m.Bond
			m.outcome.Burnt += m.Bond
		}
	}
	for key, s := range m.seats {
		s.claims = 0
		m.vacateIfShort(key)
	}
	m.outcome.Confirmed = &chain.Confirmation{Epoch: m.game.epoch, Span: winner.Span, End: winner.End, Claimant: winner.claimant}
	out := m.outboxes[m.game.epoch-1]
	out.end, out.accounts = winner.End, len(m.balances)
	m.state, m.confirmed, m.game = winner.End, m.game.epoch, nil
}

func (m *model) vacateIfShort(key chain.Key) {
	if s := m.seats[key]; s.stake < m.Bond {
		m.leave(m.accounts[key], s.stake)
		delete(m.seats, key)
	}
}

// leave adds to what an account has unbonding, all of which then waits from this block.
func (m *model) leave(account chain.Account, amount uint64) {
	if amount != 0 {
		m.leaving[account] = leaving{m.leaving[account].amount + amount, m.height}
	}
}

func (m *model) close() {
	in := m.open
	root := merkle.Root(in.chunks, trace.InboxHeight)
	m.outcome.Closed = &chain.Close{
		Epoch: in.epoch, Start: m.state, Inbox: root, Messages: uint32(len(in.chunks)), Withdrawals: in.withdrawals,
	}
	m.closed = *m.outcome.Closed
	m.game = newGame(in.epoch, trace.EpochInputs{Program: m.program, Start: m.state, Inbox: root, Bits: m.TraceBits}, m.Constants)
	m.games = append(m.games, m.game)
	m.outboxes = append(m.outboxes, &outbox{withdrawals: in.withdrawals, deposits: in.deposits, deposited: in.deposited, paid: map[uint32]uint64{}, uncovered: map[uint32]uint64{}})
	m.open = inbox{epoch: in.epoch + 1, opened: m.height + 1, withdrawers: map[chain.Key]bool{}}
}

// recordOf is the i'th record of a page, or an empty one if it names another epoch.
func recordOf(move chain.PayPage, i uint32) chain.Record {
	b := move.Page[i*abi.RecordSize:]
	if epoch := binary.LittleEndian.Uint32(b) >> 8; uint64(epoch) != move.Epoch%(1<<24) {
		return chain.Record{}
	}
	return chain.Record{Status: uint32(b[0]), To: chain.Account(binary.LittleEndian.Uint32(b[4:])), Amount: binary.LittleEndian.Uint64(b[8:])}
}

// payPage pays what the confirmed state says. Whether that is right is for the audit.
func (m *model) payPage(move chain.PayPage) *breach {
	if move.Epoch == 0 || move.Epoch > m.confirmed {
		return broke(IllegalMove, "epoch %d is not confirmed", move.Epoch)
	}
	out, first := m.outboxes[move.Epoch-1], uint64(move.Number)*abi.PageRecords
	ofDeposits := first >= firstDeposit && first-firstDeposit < uint64(len(out.deposits))
	switch {
	case first >= uint64(out.withdrawals) && !ofDeposits:
		return broke(IllegalMove, "page %d lies past the %d withdrawals and the %d deposits of epoch %d", move.Number, out.withdrawals, len(out.deposits), move.Epoch)
	case out.paid[move.Number] > 0:
		return broke(AppliedTwice, "page %d of epoch %d was paid in block %d", move.Number, move.Epoch, out.paid[move.Number])
	case trace.SealWithPage(move.Number, move.Page, &move.Path) != out.end:
		return broke(IllegalMove, "page %d is not in the confirmed state of epoch %d", move.Number, move.Epoch)
	}
	var owed, sum uint64
	for _, amount := range out.uncovered {
		owed = saturatingSum(owed, amount)
	}
	escrow := m.outcome.Escrow - m.depositedAfter(move.Epoch)
	if out.uncovered[move.Number] > 0 && owed > escrow {
		return broke(Conservation, "page %d of epoch %d waits for an escrow of %d, which holds %d", move.Number, move.Epoch, owed, escrow)
	}
	var payouts []chain.Payout
	var refunds []chain.Refund
	if ofDeposits {
		refunds, sum = refundsOn(move, out.deposits[first-firstDeposit:])
	}
	for i := range min(abi.PageRecords, out.withdrawals-min(out.withdrawals, uint32(first))) {
		p := chain.Payout{Epoch: move.Epoch, Number: uint32(first) + i, Record: recordOf(move, i)}
		p.Payee = m.payee(p)
		switch {
		case p.Status != abi.Accepted:
		case int(p.To) >= out.accounts:
			p.Status = abi.Invalid
		default:
			sum = saturatingSum(sum, p.Amount)
		}
		payouts = append(payouts, p)
	}
	if sum > escrow {
		out.uncovered[move.Number] = sum
		return nil
	}
	delete(out.uncovered, move.Number)
	for _, p := range payouts {
		if p.Status == abi.Accepted {
			m.balances[p.Payee] += p.Amount
		}
	}
	for _, r := range refunds {
		m.balances[r.Payee] += r.Amount
	}
	m.outcome.Refunds = append(m.outcome.Refunds, refunds...)
	m.outcome.Escrow, m.outcome.Payouts = m.outcome.Escrow-sum, append(m.outcome.Payouts, payouts...)
	out.paid[move.Number] = m.height
	return nil
}

// firstDeposit is the record of an epoch's first deposit.
const firstDeposit = 1 << 21

// refundsOn takes the deposits from a page's first on, and returns those on the page that are not accepted.
func refundsOn(move chain.PayPage, deposits []chain.Refund) (refunds []chain.Refund, sum uint64) {
	for i := range min(abi.PageRecords, len(deposits)) {
		r := deposits[i]
		r.Status = recordOf(move, uint32(i)).Status
		if r.Status != abi.Accepted {
			refunds, sum = append(refunds, r), sum+r.Amount
		}
	}
	return refunds, sum
}

// depositedAfter sums up the later epochs' deposits that have records. No page of this epoch may be paid out of those.
func (m *model) depositedAfter(epoch uint64) (sum uint64) {
	for _, later := range m.outboxes[epoch:] {
		sum += later.deposited
	}
	return sum + m.open.deposited
}
