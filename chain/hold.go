package chain

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// Hold is the leader's word that the pending terms must wait. No block with one enacts them.
// It needs no edition, since only the council adopts those, and a notice protects users from the council.
type Hold struct {
	Height uint64 // of its block
	Action HoldAction
}

// HoldAction is what a Hold does to the notice.
type HoldAction uint8

// The numbers are part of a block's encoding.
const (
	// PauseNotice keeps this block from counting.
	PauseNotice HoldAction = iota + 1
	// RestartNotice begins the whole notice again.
	RestartNotice
	// UpgradeTerms does that too, and replaces the pending terms by their UpgradedByHold form.
	UpgradeTerms
)

// Kind implements Move.
func (Hold) Kind() Kind { return KindHold }

func (m Hold) write(w *wire.Writer) { w.U64(m.Height); w.U8(uint8(m.Action)) }
