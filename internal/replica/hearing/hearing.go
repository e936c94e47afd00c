// Package hearing decides what each replica asks of its seats, and which blocks are ticks. It does
// no I/O and reads no clock. Package seatport is the loop that drives it, and package links floods its messages.
//
// The leader floods a call, which holds the work list of a block. Each replica then holds a round, in which
// it asks its own seats for the listed moves. It pools each right answer, floods it, and at last reports what it has pooled.
// The leader closes the round once it holds all that a majority has reported. A tick needs a closed round.
//
// That is safe because a replica's clock counts only time in which an honest seat could have been heard. A move that
// was due at the call is therefore in the pool of each replica that has a sound path to that seat, and so in the tick.
//
// Each file has one of the rules:
//
//	follow.go  which call a replica follows
//	round.go   when its round begins and ends, and what it reports
//	turn.go    what a seat is asked, and in which order (seat.go: on which connection)
//	pool.go    which answers count, and the rule for claims
//	vote.go    how votes are pooled (early.go: which pages the leader asks for ahead of a settlement)
//	offer.go   how the leader gets the votes on a block before it commits that
//	backing.go which nodes a line backs, while epochs close and are confirmed
//	presence.go which seats a roll may list (endorse.go: whose signatures an agreement has)
//	clock.go   which time counts
//	lead.go    when the leader closes a round, makes a tick, or hands over
package hearing

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Config is what a replica gives its Hearer. Nothing that it names may wait.
type Config struct {
	Constants chain.Constants
	Timing    Timing
	Own       place.Certificate
	LinkRate  float64    // This is the speed of the replica's link, in bytes a second.
	Random    *rand.Rand // No seat may be able to foresee it.
	Restored  bool       // The operator has said so, and no block has yet; see restore.go.
	// Valid checks the hashes and the witness of a move that a list asks for.
	Valid func(*worklist.Index, chain.Move) bool
	Peers Peers
	Parts Parts
	Log   *slog.Logger // It may be nil.
}

// Peers floods messages to the other replicas. A message must not overtake an earlier call.
type Peers interface {
	Call(*Call)
	Report(Report)
	// Move floods a move to every peer but its source, which is 0 for a seat. A new link is sent it too, for as long as it is kept.
	Move(m Move, source uint8)
	// Keep forgets all moves but these.
	Keep([]Move)
}

// Parts is the store of the states that seats supply.
type Parts interface {
	Lacking() []parts.ID
	// Put reports whether it has kept a part, and fails if the part is wrong.
	Put(id parts.ID, data []byte) (kept bool, err error)
}

// Hearer is one replica's part in the hearing. One goroutine owns it, and its seats and lines.
//
// Each sweep of that goroutine first passes in the peers' messages and the seats' answers. It then calls BeginTurns, Ask for each line, and Swept.
type Hearer struct {
	Config
	// now is the time that the loop has run. A long gap counts for little, since messages may be waiting unread.
	now     time.Duration
	signers []signer // There is one for each place, with this replica's own.
	call    *listing // This is the call that is followed. It is nil if there is none.
	round   round
	pool    pool
	clock   clock
	lead    *lead // It is nil unless this replica leads.

	progress       progress
	endorsements   Endorsements
	endorsedInCall map[chain.Key]bool // These seats have had theirs flooded since the call.
}

// New returns a Hearer that asks nothing until it has a call.
func New(c Config) *Hearer {
	c.Log = cmp.Or(c.Log, slog.New(slog.DiscardHandler))
	return &Hearer{
		Config: c, signers: make([]signer, c.Own.Replicas), clock: clock{timing: c.Timing, linkRate: c.LinkRate},
		endorsements: Endorsements{},
	}
}

// Sweep is what the loop has seen since the last one.
type Sweep struct {
	Gap      time.Duration
	Received int // Answers and the peers' floods have brought so many bytes.
	// Pace is what the probes make of the link. One that delays packets slows the clock to this share of its speed. One that loses them has a pace of 0.
	Pace float64
	// RollCall takes the place of Pace if nothing beyond the uplink is probed. A silent seat may then be an honest one behind a flood.
	RollCall bool
	// Jammed says that bytes which nobody asked for have filled the link; see Gauge. Blind adds that the probes cannot show whether that lost packets.
	Jammed, Blind bool
	Refused       bool // Some call was turned away.
	Shut          bool // No seat can connect: a firewall has no room, or the replica has yet to learn who the seats are.
	JustOpened    bool // The replica has admitted seats for less than Timing.Redial, so one that runs may have yet to call.

	// These are set only where seats are recalled. JustOpened then goes by Timing.Recall.
	Silent    bool // The probes' echoes have stopped, so the link may be cut.
	Recalled  bool // The replica has hung up after a burst, and a seat may have yet to call again.
	WaitEnded bool // This is the first sweep since JustOpened or Recalled.
}

// Swept ends a sweep.
func (h *Hearer) Swept(s Sweep, seats []*Seat) {
	h.now += min(s.Gap, h.Timing.Patience/8)
	h.choose()
	h.noteConnected(seats)
	h.runRound(s, seats)
	h.report(seats)
	h.leadOn()
}
