package main

import (
	"math/bits"
	"slices"
)

// The model stores no blocks. The rules only ever ask whether one block is an ancestor of another, so each history
// records which of the interesting blocks it holds. The search is thus finite, though blocks and restores have no bound.
//
// A generation is a stretch of a history with no outage, no new conflict and no change of stage.
// Blocks are made all the time, so the head that the leader sends is always newer than every image.

const (
	mostWitnesses = 5
	mostImages    = 2
)

// set has a bit for each witness.
type set uint8

func (s set) has(w int) bool { return s>>w&1 == 1 }
func (s set) size() int      { return bits.OnesCount8(uint8(s)) }

func (s *set) put(w int, in bool) {
	if *s &^= 1 << w; in {
		*s |= 1 << w
	}
}

// stage is how far the naming of the witnesses, and their one change, have gone.
type stage uint8

const (
	noList stage = iota
	oldList
	bothLists
	newList
)

// effects are what a history has of the watched block. The search makes that block at any moment, and it stands for any block.
type effects uint8

const (
	theBlock   effects = 1 << iota // the block itself
	accounted                      // the block, or a wait that was served after it was made
	newKey                         // Its rekey, or the owner's repeat of that. A thief holds the old key.
	fullBucket                     // the honest seat's veto, which that block gave back
	fairNotice                     // its cancellation of an amendment, or a whole new notice

	newNoticeRuns // A whole notice has begun since, which an early end of the wait would take back.

	allEffects = theBlock | accounted | newKey | fullBucket | fairNotice
)

// history is a committed log, with the ledger's state at its end.
type history struct {
	heads   set  // the witnesses whose heads are in it
	hasLate bool // The delayed message's head is in it.
	effects effects
	stage   stage
	wait    uint8 // the ticks that are left
	firm    bool  // A witness has shown a conflict, so nothing ends this wait early.
}

// message is a head on its way to the witnesses. It may reach each of them at any later time, and more than once.
type message struct {
	sent     bool
	current  bool // Its answers would count in state.answered.
	hasBlock bool // Its answers count towards witnessing the watched block.
	extends  set  // the witnesses whose heads it extends
	replaces set  // those whose present state it names, and tells them to give up
	stage    stage
	firm     bool // Its sender was in a firm wait. Only a planted error reads this.
}

type state struct {
	log    history
	images [mostImages]history
	late   message

	// These are the witnesses' disks. Their heads are in each history's heads.
	empty  set
	stages [mostWitnesses]stage

	answered set  // the witnesses that have taken a block of this generation
	issued   bool // The authority has signed the new list.
	signed   bool // It has signed that no disk is old.

	// No rule reads the rest. They record what really happened, for the checks.
	wiped           bool  // One of the first list has been emptied since the change was signed.
	made, witnessed bool  // of the watched block
	recent          bool  // It is of this generation.
	madeAt          stage // whose lists must witness it
	took            set   // the witnesses that have ever said that they hold it
	ticks           uint8 // of waiting since the last outage, in which the owner can repeat a rekey
	fooled          bool  // The authority signed for these boots, and was wrong.
	shown           bool  // The leader has seen a conflict since the last restore, and has served no wait since.
	filled          bool  // The last step filled the buckets, and so gave a dead seat its veto back.
	renewed         bool  // The last step began the notice again, for good.
}

// key is the same for two states that differ only in the order of witnesses that are on the same lists.
type key struct {
	witnesses [mostWitnesses]uint16
	histories [1 + mostImages]uint16
	rest      uint32
}

func (m *model) key(s *state) (k key) {
	for w := range m.all() {
		column := uint16(s.stages[w])
		for _, of := range [...]set{s.log.heads, s.images[0].heads, s.images[1].heads, s.late.extends, s.late.replaces, s.empty, s.answered, s.took} {
			column = column<<1 | uint16(of>>w&1)
		}
		k.witnesses[w] = column
	}
	slices.Sort(k.witnesses[m.all()-m.n : m.n])
	for i, h := range [...]history{s.log, s.images[0], s.images[1]} {
		k.histories[i] = uint16(pack(uint32(h.effects)<<4|uint32(h.stage)<<2|uint32(h.wait), h.hasLate, h.firm))
	}
	k.rest = pack(uint32(s.late.stage)<<4|uint32(s.madeAt)<<2|uint32(s.ticks),
		s.late.sent, s.late.firm, s.wiped, s.late.current, s.late.hasBlock, s.issued, s.signed, s.made, s.witnessed, s.recent, s.fooled, s.shown)
	return k
}

func pack(high uint32, flags ...bool) uint32 {
	for _, flag := range flags {
		if high <<= 1; flag {
			high |= 1
		}
	}
	return high
}
