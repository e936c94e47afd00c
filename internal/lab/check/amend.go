package check

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/hdevalence/ed25519consensus"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// This file has the rules of "Amendments" that are not mere readings of a constant.

// The limits of those rules.
const (
	mostKeys    = 16
	mostPieces  = 32
	pieceBytes  = 32 << 10
	mostStipend = 1 << 32

	thirdEdition  = 3
	fourthEdition = 4
)

func amends(kind chain.Kind) bool {
	return kind == chain.KindAmend || kind == chain.KindPiece || kind == chain.KindListAsset || kind == chain.KindSetIssuer
}

// played returns the constants of the epoch before the open one.
func (m *model) played() *chain.Constants {
	if m.beginsTerms() {
		return &m.terms.of(m.open.epoch - 1).Constants
	}
	return &m.Constants
}

func (m *model) inForce() *terms { return m.terms.of(m.open.epoch) }

// beginsTerms reports whether the open epoch is the first of an amendment's.
func (m *model) beginsTerms() bool { return m.inForce().Since == m.open.epoch }

func (m *model) takeAmending(e chain.Entry) *breach {
	if m.amended {
		return broke(Overfull, "the block holds an amendment or a piece already")
	}
	b := m.apply(e)
	m.amended = b == nil
	return b
}

func (m *model) amend(move chain.Amend) *breach {
	if move.Serial != m.serial+1 {
		return broke(IllegalMove, "its serial is %d, and the last was %d", move.Serial, m.serial)
	}
	old, hash := m.inForce(), sha256.Sum256(move.Terms)
	statement := append(binary.LittleEndian.AppendUint64(slices.Concat([]byte("kestrel amendment\x00"), m.id[:]), move.Serial), hash[:]...)
	if b := m.checkQuorum(statement, move.Approvals); b != nil {
		return b
	}
	if len(move.Terms) == 0 {
		m.serial, m.announced, m.notice = move.Serial, nil, 0
		return nil
	}
	next, err := parseTerms(move.Terms)
	if err == nil {
		err = next.Constants.Validate()
	}
	switch {
	case err != nil:
		return broke(IllegalMove, "its terms are not valid: %v", err)
	case next.Follows != old.Enactment:
		return broke(IllegalMove, "its terms do not follow those in force")
	case !constantsMayFollow(old.Constants, next.Constants):
		return broke(IllegalMove, "it changes a constant as no amendment may")
	case !keysMayFollow(old, next):
		return broke(IllegalMove, "its council, quorum, defenders, seats or stipend are not allowed")
	case !soundKeys(next.WriteOff, mostWriteOffs) || len(next.WriteOff) > 0 && next.Constants.Rules < fifthEdition:
		return broke(IllegalMove, "its payees to write off are not allowed, or its edition has no debts")
	case !guestMayFollow(old, next), !kernelMayFollow(old, next):
		return broke(IllegalMove, "its guest is not allowed")
	}
	next.repair = repairs(old, next)
	m.serial, m.announced, m.notice, m.noticeAdded = move.Serial, next, m.UnbondBlocks, 0
	return nil
}

func (m *model) checkQuorum(statement []byte, approvals []chain.Approval) *breach {
	t, signed := m.inForce(), map[chain.Key]bool{}
	for _, a := range approvals {
		if signed[a.Key] || !slices.Contains(t.Council, a.Key) || !ed25519consensus.Verify(a.Key[:], statement, a.Signature[:]) {
			return broke(IllegalMove, "%s is not in the council, is named twice, or did not sign that", a.Key)
		}
		signed[a.Key] = true
	}
	if len(signed) < t.Quorum {
		return broke(IllegalMove, "%d of the council signed it, and %d must", len(signed), t.Quorum)
	}
	return nil
}

func constantsMayFollow(old, next chain.Constants) bool {
	fixed := func(c chain.Constants) [7]any {
		return [...]any{c.BlockTime, c.BlockMoves, c.LaneMoves, c.LaneBytes, c.SplitLevels, c.MoveLifetime, c.UnbondBlocks}
	}
	bringsKernel := old.BlockFuel == 0 && next.BlockFuel > 0
	if next.TraceBits != old.TraceBits && (!bringsKernel || next.TraceBits < old.TraceBits) {
		return false
	}
	staysOn := func(old, next uint64) bool { return old == 0 || next > 0 }
	roomy := func(c chain.Constants) bool { return 2*c.PathMoves()+c.CensorshipBudget+c.AbsenceBudget < c.Window }
	return fixed(old) == fixed(next) && (roomy(next) || !roomy(old)) && next.Rules >= old.Rules && next.MoveFee <= max(10*old.MoveFee, 100) &&
		staysOn(old.CloseBlocks, next.CloseBlocks) && staysOn(old.RecordEpochs, next.RecordEpochs) && staysOn(old.PipelineTicks, next.PipelineTicks)
}

// soundKeys reports whether there are at most so many, which are distinct and not of small order.
func soundKeys(keys []chain.Key, most int) bool {
	for i, key := range keys {
		if i == most || key.SmallOrder() || slices.Index(keys, key) < i {
			return false
		}
	}
	return true
}

func keysMayFollow(old, next *terms) bool {
	if !soundKeys(next.Council, mostKeys) || !soundKeys(next.Defenders, mostKeys) {
		return false
	}
	seats := old.Constants.Seats
	for _, key := range next.Defenders {
		if !slices.Contains(old.Defenders, key) {
			seats++
		}
	}
	return next.Constants.Seats >= seats && next.Quorum >= 1 && next.Quorum <= len(next.Council) &&
		next.Stipend <= mostStipend && (next.Stipend == 0 || next.Constants.CloseBlocks > 0)
}

func guestMayFollow(old, next *terms) bool {
	p := next.Program
	if (next.KeepScratch || next.NoData) && (len(next.Image) == 0 || next.Constants.Rules < thirdEdition) {
		return false
	}
	if len(next.Image) == 0 {
		return p == old.Program && next.Guest == old.Guest
	}
	for i, piece := range next.Image {
		if i == mostPieces || piece.Address%pieceBytes != 0 || piece.Address >= abi.Balances || i > 0 && piece.Address <= next.Image[i-1].Address {
			return false
		}
	}
	return p.IsCode(p.Entry) && p.DataStart <= abi.Balances && p.Contract <= abi.KernelContract && next.Guest == chain.GuestHash(p, next.Image)
}

func (m *model) piece(move chain.Piece) *breach {
	hash := sha256.Sum256(move.Data)
	switch {
	case len(move.Data) == 0 || len(move.Data) > pieceBytes:
		return broke(IllegalMove, "it has %d bytes", len(move.Data))
	case m.announced == nil || !slices.ContainsFunc(m.announced.Image, func(p chain.PieceAt) bool { return p.Hash == hash }):
		return broke(IllegalMove, "no pending terms name it")
	case m.announced.pieces[hash] != nil:
		return broke(AppliedTwice, "the pending terms have it already")
	}
	m.announced.pieces[hash] = move.Data
	return nil
}

func (m *model) hold(move chain.Hold) *breach {
	switch t := m.announced; {
	case t == nil || m.held || move.Height != m.height:
		return broke(IllegalMove, "no terms are pending, the block has a hold already, or it is for another block")
	case move.Action == chain.PauseNotice:
		m.notice = max(m.notice, m.noticeAtStart, 1)
	case move.Action == chain.RestartNotice:
		m.notice, m.noticeAdded = m.UnbondBlocks, 0
	case move.Action == chain.UpgradeTerms && len(t.Image) > 0 && t.Constants.Rules < thirdEdition:
		m.announced, m.notice = t.inThirdEdition(), m.UnbondBlocks
	default:
		return broke(IllegalMove, "the pending terms allow no hold of kind %d", move.Action)
	}
	m.held = true
	return nil
}

func (m *model) countNotice() {
	m.noticeAtStart, m.held = m.notice, false
	if m.notice > 0 && m.announced.lacking() == 0 && !m.noticeWaits() && m.roomFor(chain.Message{Kind: abi.Withdraw, Allowance: abi.BasicAllowance}) == nil {
		m.notice--
	}
}

// turnTerms ends a block that has closed an epoch.
func (m *model) turnTerms() {
	if m.played().DormantTicks != m.terms.of(m.open.epoch-2).Constants.DormantTicks {
		for _, s := range m.seats {
			s.silence, s.absence = 0, min(s.absence, 1)
		}
	}
	next := m.announced
	if next == nil || m.notice > 0 || m.noticeWaits() {
		return
	}
	m.bucket = next.Constants.CarrySteps - min(next.Constants.CarrySteps, m.CarrySteps-m.bucket)
	m.target = max(m.target, m.recorded) // It was not kept without record_epochs.
	next.Since, next.enactedAt = m.open.epoch, m.height
	m.terms, m.announced, m.Constants, m.program = append(m.terms, next), nil, next.Constants, next.Program
}

func (m *model) amendments() chain.Amended {
	a := chain.Amended{Serial: m.serial, InForce: m.inForce().Enactment, NoticeLeft: m.notice}
	if m.announced != nil {
		a.Pending, a.PiecesLeft = m.announced.Enactment.Terms, uint32(m.announced.lacking())
	}
	return a
}

// keptSeats counts the defenders who have no seat, other than one owner.
func (m *model) keptSeats(but chain.Key) (kept uint64) {
	for _, key := range m.inForce().Defenders {
		if key != but && m.seats[key] == nil {
			kept++
		}
	}
	return kept
}

func (m *model) lapsed(s *seat) bool {
	now, played := m.LapseTicks, m.played().LapseTicks
	return min(now, played) > 0 && s.absence > max(now, played) && s.claims == 0 && m.lostPlaces(s) == 0
}

func (m *model) payStipends() {
	t, fees := m.inForce(), m.outcome.Fees
	for _, key := range t.Defenders {
		s, share := m.seats[key], min(t.Stipend, fees/uint64(len(t.Defenders)))
		if s == nil || m.votes() && m.tokens(s) == 0 {
			continue
		}
		if share > 0 && !m.short(s) && !s.resigned && s.absence <= max(m.DormantTicks, m.played().Window) {
			s.stake, m.outcome.Fees = s.stake+share, m.outcome.Fees-share
			m.outcome.Stipends = append(m.outcome.Stipends, chain.Stipend{Account: m.accounts[key], Amount: share})
		}
	}
}
