package watcher

import (
	"bytes"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sort"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/watcher/tracer"
)

// An epoch's changes are kept in the sections of a file like that of its verdicts. It is a row of entries of equal size.
// The first holds the number of the others and the start of the inbox's root, or zeros from an earlier release.
// The others are in the order of their accounts, so that one account's are a few short reads.
//
//	account (4) | turn (4), with the flags | gain or loss (8) | height (6) | application (2) | time (8)
const (
	changesDir = "changes"
	changeSize = 32
	inboxBytes = changeSize - 4
	namedFlag  = 1 << 31
	lossFlag   = 1 << 30
	heightBits = 48
	uncounted  = math.MaxUint32 // An earlier release wrote this, and no changes, if there were more than mostChanges.
)

// ofChanges returns the files of changes that go with those of verdicts.
func (f verdictFiles) ofChanges() verdictFiles {
	f.dir = filepath.Join(filepath.Dir(f.dir), changesDir)
	return f
}

func encodeChanges(inbox chain.Hash, changes []change) []byte {
	w := make(wire.Writer, 0, changeSize*(1+len(changes)))
	w.U32(uint32(len(changes)))
	w.Raw(inbox[:inboxBytes])
	order := make([]uint64, len(changes)) // There may be millions, so they are neither copied nor moved.
	for i, c := range changes {
		order[i] = uint64(c.account)<<32 | uint64(i)
	}
	slices.Sort(order)
	for _, key := range order {
		c := changes[uint32(key)]
		if c.named {
			c.turn |= namedFlag
		}
		if c.Loss > 0 {
			c.turn |= lossFlag
		}
		w.U32(uint32(c.account))
		w.U32(c.turn)
		w.U64(c.Gain + c.Loss)
		w.U64(c.height | uint64(c.app)<<heightBits)
		w.U64(uint64(c.time))
	}
	return w
}

func decodeChange(r *wire.Reader) change {
	c := change{account: chain.Account(r.U32()), turn: r.U32(), Delta: tracer.Delta{Gain: r.U64()}, height: r.U64(), time: int64(r.U64())}
	c.height, c.app = c.height%(1<<heightBits), uint16(c.height>>heightBits)
	if c.turn&lossFlag != 0 {
		c.Delta = tracer.Delta{Loss: c.Gain}
	}
	c.turn, c.named = c.turn&^(namedFlag|lossFlag), c.turn&namedFlag != 0
	return c
}

// otherInbox reports whether two roots are both known, and differ. Other messages can lead to the same end, and changes go by their order.
func otherInbox(a, b chain.Hash) bool {
	return a != chain.Hash{} && b != chain.Hash{} && [inboxBytes]byte(a[:]) != [inboxBytes]byte(b[:])
}

// holdsChanges reports whether a sound copy of an epoch's changes is stored, with every entry of an encoding. It may have more: an execution that
// begins within a span, as after each restart, makes no list for it, and must not take the place of one that saw the whole span.
func (f verdictFiles) holdsChanges(epoch uint64, encoded []byte) bool {
	const countSize = changeSize - inboxBytes
	section, err := f.readSection(epoch, 0)
	if err != nil || !bytes.Equal(section[countSize:changeSize], encoded[countSize:changeSize]) {
		return false
	}
	count, wanted := int(wire.NewReader(section).U32()), encoded[changeSize:]
	for at := changeSize; at <= count*changeSize; at += changeSize {
		if at%sectionStatuses == 0 {
			if section, err = f.readSection(epoch, uint32(at/sectionStatuses)); err != nil {
				return false
			}
		}
		wanted = bytes.TrimPrefix(wanted, section[at%sectionStatuses:][:changeSize])
	}
	return len(wanted) == 0
}

// readChanges returns one account's changes in an epoch, in their order. The inbox's root may be zero, if it is not known.
func (f verdictFiles) readChanges(epoch uint64, inbox chain.Hash, account chain.Account) (changes []change, err error) {
	const perSection = sectionStatuses / changeSize
	var section []byte
	var held int
	entry := func(i int) *wire.Reader {
		if err == nil && (section == nil || held != i/perSection) {
			held = i / perSection
			section, err = f.readSection(epoch, uint32(held))
		}
		if err != nil {
			return wire.NewReader(nil)
		}
		return wire.NewReader(section[i%perSection*changeSize:])
	}
	var written chain.Hash
	header := entry(0)
	count := header.U32()
	if header.Raw(written[:inboxBytes]); count == uncounted || otherInbox(written, inbox) {
		return nil, fs.ErrNotExist // So the epoch is executed again.
	}
	first := sort.Search(int(count), func(i int) bool { return decodeChange(entry(1+i)).account >= account })
	for i := first; i < int(count) && err == nil; i++ {
		c := decodeChange(entry(1 + i))
		if c.account != account {
			break
		}
		changes = append(changes, c)
	}
	return changes, err
}
