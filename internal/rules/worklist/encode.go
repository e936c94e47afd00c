package worklist

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// The nodes and the spans of a game are written apart from its pointers and totals. Most of the first are
// the same from one block to the next, so a list compresses well against the one before it.

// These are the shortest encodings.
const (
	gameSize   = 8 + chain.NodeSize + 4 + 8 + 8 + 32 + 32 + 1 + 8 + 1 + 4 + 4
	payoutSize = 8 + 32 + 4
	seatSize   = 32 + 32 + 1 + 1
)

// Write encodes the list.
func (l *List) Write(w *wire.Writer) {
	wire.WriteList(w, l.Games, Game.write)
	wire.WriteList(w, l.Payouts, func(p Payout, w *wire.Writer) {
		w.U64(p.Epoch)
		w.B32(p.End)
		wire.WriteList(w, p.Pages, func(page uint32, w *wire.Writer) { w.U32(page) })
	})
	wire.WriteList(w, l.Seats, func(s Seat, w *wire.Writer) {
		w.B32(s.Owner)
		w.B32(s.Playing)
		w.U8(uint8(s.Refusal))
		w.Bool(s.Leaving)
	})
	w.Bool(l.Continuous)
	e := l.Endorse
	w.B32(e.Chain)
	w.U64(e.Epoch)
	w.B32(e.Terms)
	w.B32(e.Start)
	w.B32(e.Inbox)
	w.Section(sectionVotes, l.writeVotes)
}

// Read is the inverse of Write. It refuses a list with a pointer that does not lead back, or with a node outside its game.
func Read(r *wire.Reader) *List {
	l := &List{
		Games: wire.ReadList(r, gameSize, readGame),
		Payouts: wire.ReadList(r, payoutSize, func(r *wire.Reader) Payout {
			return Payout{r.U64(), r.B32(), wire.ReadList(r, 4, (*wire.Reader).U32)}
		}),
		Seats:      wire.ReadList(r, seatSize, func(r *wire.Reader) Seat { return Seat{r.B32(), r.B32(), chain.Reason(r.U8()), r.Bool()} }),
		Continuous: r.Bool(),
		Endorse:    chain.Endorsement{Chain: r.B32(), Epoch: r.U64(), Terms: r.B32(), Start: r.B32(), Inbox: r.B32()},
	}
	r.SectionsOrSkip(wire.Sections{sectionVotes: l.readVotes})
	return l
}

func (g Game) write(w *wire.Writer) {
	w.U64(g.Epoch)
	g.Parent.Write(w)
	wire.WriteList(w, g.Movers, func(s Slot, w *wire.Writer) { w.U32(uint32(s)) })
	writeInputs(w, g.Inputs)
	w.U64(g.Ticks)
	w.Bool(g.EntryOpen)
	wire.WriteList(w, g.Due, game.WorkNode.Write)
	wire.WriteList(w, g.Claims, func(c game.WorkClaim, w *wire.Writer) { w.B32(c.Span) })
	for _, n := range g.Due {
		w.U32(uint32(n.Before))
	}
	for _, c := range g.Claims {
		w.U32(uint32(c.Last))
	}
	for _, c := range g.Claims {
		w.U64(c.Total)
	}
}

func readGame(r *wire.Reader) Game {
	g := Game{
		Epoch:  r.U64(),
		Parent: chain.ReadNode(r),
		Movers: wire.ReadList(r, 4, func(r *wire.Reader) Slot { return Slot(r.U32()) }),
		Inputs: readInputs(r),
		Ticks:  r.U64(), EntryOpen: r.Bool(),
	}
	g.Due = wire.ReadList(r, chain.NodeSize, func(r *wire.Reader) game.WorkNode { return game.WorkNode{Node: chain.ReadNode(r)} })
	g.Claims = wire.ReadList(r, len(chain.Span{}), func(r *wire.Reader) game.WorkClaim { return game.WorkClaim{Span: r.B32()} })
	for i, n := range g.Due {
		if n.Epoch != g.Epoch || n.Height > g.Inputs.Bits {
			r.Fail()
		}
		g.Due[i].Before = readPointer(r, i)
	}
	for i := range g.Claims {
		g.Claims[i].Last = readPointer(r, len(g.Due))
	}
	for i := range g.Claims {
		g.Claims[i].Total = r.U64()
	}
	return g
}

// A game's inputs end in a byte of these flags.
const (
	streamedFlag = 1 << iota
	clearsFlag
)

func flagsOf(in trace.EpochInputs) (flags uint8) {
	if in.Streamed {
		flags |= streamedFlag
	}
	if in.Clears {
		flags |= clearsFlag
	}
	return flags
}

func writeInputs(w *wire.Writer, in trace.EpochInputs) {
	w.U64(in.Program.Entry)
	w.U64(in.Program.DataStart)
	w.U32(in.Program.Contract)
	w.B32(in.Start)
	w.B32(in.Inbox)
	w.U8(uint8(in.Bits))
	w.B32(in.Install)
	w.U8(flagsOf(in))
}

func readInputs(r *wire.Reader) trace.EpochInputs {
	in := trace.EpochInputs{
		Program: trace.Program{Entry: r.U64(), DataStart: r.U64(), Contract: r.U32()},
		Start:   r.B32(), Inbox: r.B32(), Bits: int(r.U8()), Install: r.B32(),
	}
	flags := r.U8()
	if in.Streamed, in.Clears = flags&streamedFlag != 0, flags&clearsFlag != 0; flags != flagsOf(in) {
		r.Fail()
	}
	return in
}

func readPointer(r *wire.Reader, below int) int32 {
	pointer := int32(r.U32())
	if pointer < game.NoWork || int(pointer) >= below {
		r.Fail()
	}
	return pointer
}
