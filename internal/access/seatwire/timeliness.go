package seatwire

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// Timeliness tells a validator how its seat's votes stand in the ledger; see ledger.Timeliness.
// The leader does not sign it, so it is only for the status and the metrics.
type Timeliness struct {
	Voted                          uint64
	OwedTicks, LateTicks           uint32
	Tokens, SafeTokens, FullTokens uint32
}

func (t Timeliness) write(w *wire.Writer) {
	w.U64(t.Voted)
	for _, n := range []uint32{t.OwedTicks, t.LateTicks, t.Tokens, t.SafeTokens, t.FullTokens} {
		w.U32(n)
	}
}

func (t *Timeliness) read(r *wire.Reader) {
	*t = Timeliness{r.U64(), r.U32(), r.U32(), r.U32(), r.U32(), r.U32()}
}
