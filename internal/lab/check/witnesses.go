package check

import (
	"encoding/binary"
	"slices"

	"github.com/hdevalence/ed25519consensus"

	"github.com/kestrel-bridge/kestrel/chain"
)

// This file has the ledger's rules of docs/witnesses.md.

// witnesses is what the model keeps of them, and of the wait.
type witnesses struct {
	authority    chain.Key
	list         chain.WitnessList
	joint, firm  bool
	incarnatedAt uint64 // the block whose hash is the incarnation, or 0
	noticeAdded  uint64

	rolledAt, restoredAt, resumedAt uint64 // the last block with such an entry
}

func (m *model) hasWitnesses() bool { return m.Rules >= 5 && m.CloseBlocks > 0 }

func (m *model) waitIsOpen() bool { return m.wary > 0 && !m.firm && m.incarnatedAt > 0 }

func (m *model) witness(move chain.Move) *breach {
	if !m.hasWitnesses() || m.taken > 1 || m.taken == 1 && m.rolledAt != m.height {
		return broke(IllegalMove, "the chain can have no witnesses, or something other than a roll comes before it")
	}
	switch move := move.(type) {
	case chain.Resume:
		return m.resume(move)
	case chain.Relist:
		return m.relist(move)
	}
	m.beginWait()
	return nil
}

// beginWait is for an outage, or for a roll that says restored.
func (m *model) beginWait() {
	m.firm = m.restoredAt == m.height || m.firm && m.wary > 0
	m.wary, m.incarnatedAt = max(m.Window, m.played().Window)+1, m.height
	if m.firm {
		m.restoreVetoes()
	}
	if m.announced != nil {
		m.noticeAdded, m.notice = m.noticeAdded+m.UnbondBlocks-m.notice, m.UnbondBlocks
	}
}

func (m *model) restoreVetoes() {
	if m.fillBuckets(); m.votes() {
		return
	}
	for _, s := range m.seats {
		s.silence, s.absence = 0, min(s.absence, 1)
	}
}

// endWait ends a block. step is 1 if that is a counted tick.
func (m *model) endWait(step uint64) {
	if m.waitIsOpen() && m.wary == step {
		m.restoreVetoes()
	}
	m.wary -= min(m.wary, step)
	if m.resumedAt == m.height && m.notice > 0 {
		m.notice = max(m.notice-min(m.notice, m.noticeAdded), 1)
	}
	if !m.waitIsOpen() {
		m.noticeAdded = 0
	}
}

// vouchers returns the keys that have vouched for the incarnation as it was before this block.
func (m *model) vouchers(all []chain.Approval) (keys []chain.Key, _ *breach) {
	var incarnation chain.Hash
	if m.incarnatedAt > 0 && len(all) > 0 {
		incarnation = m.headers[m.incarnatedAt-1]
	}
	statement := slices.Concat([]byte("kestrel voucher\x00"), m.id[:], incarnation[:])
	for _, v := range all {
		if len(all) > 18 || slices.Contains(keys, v.Key) || !ed25519consensus.Verify(v.Key[:], statement, v.Signature[:]) {
			return nil, broke(WrongRoll, "%s vouches twice, or not for this incarnation", v.Key)
		}
		keys = append(keys, v.Key)
	}
	return keys, nil
}

func countIn(list, vouchers []chain.Key) int {
	return len(slices.DeleteFunc(slices.Clone(list), func(key chain.Key) bool { return !slices.Contains(vouchers, key) }))
}

func (m *model) resume(move chain.Resume) *breach {
	if !m.waitIsOpen() {
		return broke(WrongRoll, "it ends a wait that is firm, or none")
	}
	keys, b := m.vouchers(move.Vouchers)
	if b != nil {
		return b
	}
	half := func(list []chain.Key) bool { return len(list) > 0 && 2*countIn(list, keys) >= len(list) }
	if enough := half(m.list.Keys) && (!m.joint || half(m.list.Previous)); !enough && !slices.Contains(keys, m.authority) {
		return broke(WrongRoll, "it ends a wait on the word of too few witnesses")
	}
	m.wary, m.resumedAt = 0, m.height
	return nil
}

func (m *model) signedList(l chain.WitnessList) bool {
	statement := binary.LittleEndian.AppendUint64(slices.Concat([]byte("kestrel witnesses\x00"), m.id[:]), l.Serial)
	for _, keys := range [][]chain.Key{l.Keys, l.Previous} {
		statement = binary.LittleEndian.AppendUint32(statement, uint32(len(keys)))
		for i, key := range keys {
			if statement = append(statement, key[:]...); i >= 9 || slices.Contains(keys[:i], key) {
				return false
			}
		}
	}
	return len(l.Keys) > 0 && l.Serial < 1<<32 && (l.Serial == 1) == (len(l.Previous) == 0) && ed25519consensus.Verify(m.authority[:], statement, l.Signature[:])
}

func (m *model) relist(move chain.Relist) *breach {
	next, joint := move.Stage.List, move.Stage.Joint
	later := next.Serial > m.list.Serial || next.Serial == m.list.Serial && m.joint && !joint
	if restored := m.restoredAt == m.height; !later || !m.signedList(next) || joint && next.Serial == 1 || restored != (len(move.Vouchers) == 0) {
		return broke(WrongRoll, "its stage is no later one of the authority's, or it does not have just one of vouchers and a restore")
	} else if !restored {
		if b := m.mayAdvance(next, joint, move.Vouchers); b != nil {
			return b
		}
	}
	m.list, m.joint, m.incarnatedAt = next, joint, m.height
	return nil
}

func (m *model) mayAdvance(next chain.WitnessList, joint bool, vouchers []chain.Approval) *breach {
	keys, b := m.vouchers(vouchers)
	if b != nil {
		return b
	}
	most := func(list []chain.Key) bool { return 2*countIn(list, keys) > len(list) }
	var allowed bool
	switch both := most(next.Keys) && most(next.Previous); {
	case m.list.Serial == 0:
		allowed = next.Serial == 1 && countIn(next.Keys, keys) == len(next.Keys) && (m.wary == 0 || m.firm)
	case m.joint:
		allowed = both && next.Serial == m.list.Serial && slices.Equal(next.Keys, m.list.Keys)
	default:
		allowed = both && joint && next.Serial == m.list.Serial+1 && slices.Equal(next.Previous, m.list.Keys)
	}
	if !allowed {
		return broke(WrongRoll, "its stage is not the next, or too few witnesses vouch for it")
	}
	return nil
}
