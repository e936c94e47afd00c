package seatwire

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// Timeliness tells a validator how its seat's votes stand in the ledger; see ledger.Timeliness.
// The leader does not sign it, so no vote or claim rests on it. It is for the status and the metrics, and can spare some hashing.
type Timeliness struct {
	Voted                          uint64
	OwedTicks, LateTicks           uint32
	Tokens, SafeTokens, FullTokens uint32

	// These have a section of their own, which an earlier release does not send.
	Awaited                 bool
	OwedBlocks, AbsentTicks uint32
}

func (t Timeliness) write(w *wire.Writer) {
	if t.Awaited, t.OwedBlocks, t.AbsentTicks = false, 0, 0; t == (Timeliness{}) {
		return
	}
	w.U64(t.Voted)
	for _, n := range []uint32{t.OwedTicks, t.LateTicks, t.Tokens, t.SafeTokens, t.FullTokens} {
		w.U32(n)
	}
}

func (t *Timeliness) read(r *wire.Reader) {
	t.Voted, t.OwedTicks, t.LateTicks, t.Tokens, t.SafeTokens, t.FullTokens = r.U64(), r.U32(), r.U32(), r.U32(), r.U32(), r.U32()
}

func (t Timeliness) writeAwaited(w *wire.Writer) {
	if t.Awaited || t.OwedBlocks > 0 || t.AbsentTicks > 0 {
		w.Bool(t.Awaited)
		w.U32(t.OwedBlocks)
		w.U32(t.AbsentTicks)
	}
}

func (t *Timeliness) readAwaited(r *wire.Reader) {
	t.Awaited, t.OwedBlocks, t.AbsentTicks = r.Bool(), r.U32(), r.U32()
}
