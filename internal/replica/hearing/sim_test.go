package hearing

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// This simulation plays five Hearers, the honest seat's five connections, and the links between replicas. No follower sees a block.
// Each lie is a path of six honest moves. Liars choose when each falls due, and may make any of them first, at any replica.
// Their copies are stood for by time for which a replica's link is held. It counts the ticks that each move waits.

const (
	netStep   = 5 * ms
	pathRate  = 12.5e6 / 5 * 0.95 // A fifth of the seat's link, less headers.
	peerRate  = 12.5e6
	seatDelay = 50 * ms // Each way takes this long.
	oracleLag = 30 * ms
	// firstWindow is what TCP may have in flight at its start.
	firstWindow = 14_600
	// copiesInAll is about what the greedy liars' own answers come to.
	copiesInAll = 55 * time.Second
	// In each round liars put a made-up claim from each of 199 seats on every link. None reaches a block, or adds debt.
	madeUpClaims = 199 * 4400
	// A call is compressed against the last. The largest of 19 pending epochs would be wholeCall without that.
	leanCall, wholeCall = 60_000, 1_100_000
)

type pathKind int

const (
	soundPath     pathKind = iota
	cutPath                // Nothing passes.
	swallowedPath          // It passes some answers in each round, each trip as late as it likes, and then none.
)

type setting struct {
	name        string
	paths       [5]pathKind
	dead        []int
	flooded     []int         // These lose the seat's packets, and their probes say so.
	trouble     []int         // These stall, have their links held by copies, and are flooded now and then.
	cuts        [][2]int      // These links between replicas pass nothing.
	slowBy      time.Duration // Every link of the last replica is slower by this, each way.
	share       float64       // If it is set, the sound paths carry only this share of their rate.
	keepsWindow bool          // TCP starts slowly once in each round, and not after each pause.
	coldPeers   bool          // The links between replicas start slowly after a pause, as without BBR.
	churn       bool          // The leader changes, among the first three.
	leader      int           // This one leads at first.
	copies      time.Duration // Liars hold the last replica's link for so long in each round, until they have used copiesInAll.
	callSize    int           // It is leanCall unless it is set.
	attack      *attack       // If it is set, liars play this and no other.

	// Each of these takes out one rule.
	withoutDebt, withoutPeersDebt, withoutPeersHeld, withoutNewestRound, withoutMajority bool
	trip                                                                                 time.Duration // If it is set, it replaces Timing.Trip, and no debt is kept for queues.
}

type simMove struct {
	move      chain.Move
	seat      chain.Key
	lie, step int
	in        bool // A block has it.
	ticks     int
	theirs    bool // It is under the liars' claims alone.
}

// statement is a call or a report. Like a real link, a simulated one sends those ahead of moves, and passes on only a signer's newest.
type statement struct {
	signer, serial int
	call           *Call
	report         Report
}

type letter struct {
	lands     time.Duration
	statement *statement
	move      Move
}

type answerInFlight struct {
	move         *simMove
	ready, lands time.Duration
	unsent       float64
}

// simReplica is the Peers of its Hearer.
type simReplica struct {
	*Hearer
	w    *network
	id   int
	seat Seat
	line *Line

	statements, moves [5][]letter      // These are on their way from each peer.
	newest            [5][2]int        // These are the serials of each signer's newest call and report.
	urgent, busy      [5]time.Duration // The link to each peer is taken until then, by statements and by anything.
	cold              [5]coldLink

	swept, wakes, heldUntil, floodedUntil time.Duration
	heldFor, copiesLeft, claimsAt         time.Duration
	seenRound                             int

	wire            []*answerInFlight
	window          float64 // TCP may have this much in flight.
	sent            [20]float64
	lastSent, slow  time.Duration
	passes, answers int
}

// coldLink is TCP's slow start on a link between replicas.
type coldLink struct {
	sent []time.Duration // Each segment since the last pause went then.
}

// send returns when the last of some bytes goes, if they are ready at a time.
func (l *coldLink) send(at, roundTrip time.Duration, size int) time.Duration {
	const segment, first = 1448, 10
	if len(l.sent) > 0 && at > l.sent[len(l.sent)-1]+roundTrip+200*ms {
		l.sent = l.sent[:0]
	}
	for ; size > segment/2; size -= segment {
		if n := len(l.sent); n >= first {
			at = max(at, l.sent[(n-first)/2]+roundTrip)
		}
		l.sent = append(l.sent, at)
	}
	return at
}

type network struct {
	setting
	random   *rand.Rand
	now      time.Duration
	replicas [5]*simReplica
	oneWay   [5][5]time.Duration
	serial   int

	term, height             uint64
	commit, cutAt, appliedAt time.Duration
	committing               *Block

	byName map[chain.Name]*simMove
	open   []*simMove
	next   []int // This is each lie's next step, or -1 while one is due.
	copied time.Duration

	totals       []int // Each lie's honest moves have waited for so many ticks.
	worst, ticks int
	handOvers    int           // The leader has found itself unfit in so many sweeps.
	used         time.Duration // The seat's turn on a sound path was unfinished when the clock had reached this.
}

func onLink(size int) time.Duration { return time.Duration(float64(size) / peerRate * 1e9) }

func (r *simReplica) Call(c *Call)    { r.publish(&statement{call: c}) }
func (r *simReplica) Report(p Report) { r.publish(&statement{report: p}) }
func (r *simReplica) Keep([]Move)     {}

func (r *simReplica) Move(m Move, source uint8) {
	r.spread(letter{move: m}, int(source)-1, chain.Size(m.Move))
}

func (r *simReplica) publish(s *statement) {
	r.w.serial++
	s.signer, s.serial = r.id, r.w.serial
	r.passOn(s, -1)
}

// passOn reports whether a statement is its signer's newest.
func (r *simReplica) passOn(s *statement, from int) bool {
	newest, size := &r.newest[s.signer][0], 200+len(s.report.Pool)
	if s.call != nil {
		newest, size = &r.newest[s.signer][1], cmp.Or(r.w.callSize, leanCall)
	}
	if s.serial <= *newest {
		return false
	}
	*newest = s.serial
	r.spread(letter{statement: s}, from, size)
	return true
}

// spread sends something to every peer but the one that it came from. An empty letter only takes up the links.
func (r *simReplica) spread(l letter, from, size int) {
	w := r.w
	for to, peer := range w.replicas {
		lag := w.oneWay[r.id][to]
		if to == r.id || to == from || lag == time.Hour {
			continue
		}
		r.busy[to] = max(r.busy[to], w.now) + onLink(size)
		if l.statement != nil {
			r.urgent[to] = max(r.urgent[to], w.now) + onLink(size)
			l.lands = r.urgent[to] + lag
			peer.statements[r.id] = append(peer.statements[r.id], l)
			continue
		}
		if w.coldPeers {
			r.busy[to] = r.cold[to].send(r.busy[to], 2*lag, size)
		}
		if l.lands = r.busy[to] + lag; l.move.Move != nil {
			peer.moves[r.id] = append(peer.moves[r.id], l)
		}
	}
}

func (r *simReplica) hearPeers() {
	w := r.w
	for from := range r.statements {
		for queue := &r.statements[from]; len(*queue) > 0 && (*queue)[0].lands <= w.now; *queue = (*queue)[1:] {
			if s := (*queue)[0].statement; r.passOn(s, from) {
				r.hearStatement(*s)
			}
		}
	}
	for from := range r.moves {
		for queue := &r.moves[from]; len(*queue) > 0 && (*queue)[0].lands <= w.now; *queue = (*queue)[1:] {
			debt := r.clock.debt
			if r.TakeMove((*queue)[0].move, uint8(from+1)); w.withoutPeersDebt {
				r.clock.debt = debt
			}
		}
	}
}

func (r *simReplica) hearStatement(s statement) {
	if s.call != nil {
		r.TakeCall(holder(s.signer), s.call, 0)
		return
	}
	if r.w.withoutPeersHeld {
		s.report.Held = 0
	}
	r.TakeReport(holder(s.signer), s.report, 0)
}

func holder(id int) place.Certificate {
	return place.Certificate{Replicas: 5, Place: uint8(id + 1), Generation: 1, Key: chain.Key{'r', byte(id)}}
}

func (r *simReplica) jammed() bool {
	return r.w.now < r.floodedUntil || slices.Contains(r.w.flooded, r.id)
}

// carry moves the seat's bytes for one step, with TCP's slow start after any pause.
func (r *simReplica) carry() {
	w := r.w
	slot := int(w.now/netStep) % len(r.sent)
	r.window, r.sent[slot] = r.window+r.sent[slot], 0
	if w.now < r.heldUntil {
		r.heldFor += netStep
		return
	}
	if w.now-r.lastSent > 300*ms && !w.keepsWindow {
		r.window = firstWindow
	}
	room := r.window
	for _, n := range r.sent {
		room -= n
	}
	room = min(room, pathRate*cmp.Or(w.share, 1)*netStep.Seconds())
	for _, a := range r.wire {
		if room <= 0 || w.now < a.ready || r.jammed() {
			break
		}
		if n := min(a.unsent, room); n > 0 {
			a.unsent, a.lands, room, r.lastSent = a.unsent-n, w.now+seatDelay+r.slow, room-n, w.now
			r.sent[slot] += n
		}
	}
}

func (r *simReplica) dial() {
	if r.line != nil {
		r.line.Disconnect()
	}
	r.line, _ = r.seat.Connect(0)
	r.wire, r.window = nil, firstWindow
	_ = r.line.Back(backing(truth)) // A new line may.
}

func (r *simReplica) hearSeat() {
	for len(r.wire) > 0 && r.wire[0].unsent == 0 && r.wire[0].lands <= r.w.now && r.answers < r.passes {
		m := r.wire[0].move
		r.wire, r.answers = r.wire[1:], r.answers+1
		answer := []byte{1} // A copy is not looked at.
		if _, wanted := r.wanted(honest, chain.NameOf(m.move)); wanted {
			answer = chain.AppendMove(nil, m.move)
		}
		if err := r.Answer(r.line, answer); err != nil {
			panic(err)
		}
	}
	if r.Behind(r.line) {
		r.dial()
	}
}

// newRound has the liars, and whoever holds the path, prepare for a round.
func (r *simReplica) newRound() {
	w := r.w
	r.seenRound, r.answers, r.passes, r.copiesLeft = r.round.number, 0, 1<<30, 900*ms
	r.claimsAt = w.now + time.Duration(w.random.Int64N(int64(r.Timing.Round)))
	if r.id == 4 && w.copies > 0 && w.copied < copiesInAll && r.call.LongestTurn(r.open) > 0 {
		r.heldUntil, w.copied = w.now+w.copies, w.copied+w.copies
	}
	if w.keepsWindow {
		r.window = firstWindow
	}
	switch w.paths[r.id] {
	case cutPath:
		r.passes = 0
	case swallowedPath:
		r.passes, r.slow = []int{0, 1, 5, 14, 21, 150}[w.random.IntN(6)], time.Duration(w.random.IntN(300))*ms
		r.dial()
	case soundPath:
	}
}

func (r *simReplica) sweep() {
	w, seats := r.w, []*Seat{&r.seat}
	r.hearPeers()
	r.hearSeat()
	if r.round.number != r.seenRound {
		r.newRound()
	}
	r.BeginTurns(seats)
	for _, q := range r.Ask(r.line).Questions {
		m := w.byName[q.Move]
		r.wire = append(r.wire, &answerInFlight{move: m, ready: w.now + seatDelay + oracleLag, unsent: float64(seatwire.FramedSize(chain.Size(m.move)))})
	}
	if w.attack != nil && r.id == 1 {
		w.attack.answer(r)
	}
	if r.claimsAt > 0 && w.now >= r.claimsAt && (r.clock.reading <= r.Timing.Claims || r.round.state == done) {
		r.claimsAt = 0
		r.spread(letter{}, -1, madeUpClaims)
	}
	if w.withoutMajority && r.lead != nil { // A replica that is flooded says that it is done.
		r.TakeReport(holder(w.flooded[0]), Report{Call: r.followed(), Done: true, Pool: newBitmap(r.call.Len())}, 0)
	}
	s := Sweep{Gap: w.now - r.swept, Received: int(r.heldFor/ms) * linkPerMs, Pace: 1}
	if r.jammed() {
		s.Pace = 0
	}
	if w.trip != 0 {
		r.clock.queued = 0
	}
	r.Swept(s, seats)
	r.swept, r.wakes, r.heldFor = w.now, w.now+r.Timing.Sweep, 0
	if t := &r.seat.turn; w.paths[r.id] == soundPath && r.round.needs == timeAlone && t.round == r.round.number && t.front < len(t.order) {
		w.used = max(w.used, r.clock.reading)
	}
	if slices.Contains(w.trouble, r.id) {
		r.haveTrouble()
	}
}

func (r *simReplica) haveTrouble() {
	w := r.w
	switch n := w.random.IntN(2000); {
	case n < 6:
		r.wakes += time.Duration(w.random.IntN(900)) * ms
	case n < 7:
		r.floodedUntil = w.now + time.Duration(w.random.IntN(1500))*ms
	case n < 80 && w.now >= r.heldUntil:
		hold := time.Duration(w.random.Int64N(int64(r.copiesLeft) + 1))
		r.heldUntil, r.copiesLeft = w.now+hold, r.copiesLeft-hold
	}
}

// list puts the honest moves under the true claim, and each of the liars' under a claim of its own, or all under one.
func (w *network) list() *worklist.List {
	g := worklist.Game{Epoch: epoch, Inputs: inputs, EntryOpen: true}
	last := map[bool]int32{false: game.NoWork, true: game.NoWork}
	for _, m := range w.open {
		if m.move.Kind() == chain.KindClaim {
			continue
		}
		g.Due = append(g.Due, game.WorkNode{Node: chain.NameOf(m.move).Node, Before: last[m.theirs]})
		if !m.theirs || w.attack.nested {
			last[m.theirs] = int32(len(g.Due) - 1)
		}
	}
	g.Claims = []game.WorkClaim{{Span: truth, Last: last[false]}}
	return &worklist.List{Games: []worklist.Game{g}, Seats: allSeats}
}

func (w *network) lead() {
	r := w.replicas[w.leader]
	if r.Unfit() != nil {
		w.handOvers++
	}
	switch {
	case w.committing == nil && w.now >= w.cutAt:
		w.cut(r)
	case w.committing == nil || w.now < w.appliedAt:
	case w.churn && w.random.IntN(8) == 0:
		r.Resign()
		w.leader, w.term, w.cutAt = w.random.IntN(3), w.term+1, w.cutAt+time.Duration(w.random.IntN(2000))*ms
		w.replicas[w.leader].Lead(w.term, w.height, w.committing.List)
		w.committing = nil
	default:
		r.Applied(*w.committing)
		w.committing = nil
	}
}

func (w *network) cut(r *simReplica) {
	if w.withoutNewestRound && r.lead.ticked > 0 && r.lead.ticked == w.height {
		r.lead.ticked--
	}
	lane := r.Cut()
	w.height, w.cutAt, w.appliedAt = w.height+1, w.cutAt+2*time.Second, w.now+w.commit
	if lane.Tick {
		w.ticks++
		for _, m := range w.open {
			if !m.theirs {
				m.ticks++
				w.totals[m.lie]++
				w.worst = max(w.worst, m.ticks)
			}
		}
	}
	var made []*simMove
	for _, e := range lane.Entries {
		if m := w.byName[chain.NameOf(e.Move)]; !m.in {
			m.in, made = true, append(made, m)
		}
	}
	w.open = slices.DeleteFunc(w.open, func(m *simMove) bool { return m.in })
	if w.attack != nil {
		w.attack.makeDue(w, made)
	} else {
		w.makeDue(made)
	}
	w.committing = &Block{Height: w.height, Tick: lane.Tick, List: w.list()}
}

// makeDue has the liars make their own moves, on none of their lies, a few, or all.
func (w *network) makeDue(made []*simMove) {
	for _, m := range made {
		w.next[m.lie] = m.step + 1
	}
	left := []int{0, 3, 25, 200, len(w.next)}[w.random.IntN(5)]
	for lie, step := range w.next {
		if step >= 0 && step <= 5 && left > 0 {
			w.add(&simMove{lie: lie, step: step, move: moveAt(sealOf(len(w.byName)), []int{25, 25, 18, 12, 6, 0}[step], chain.MaxProofSize)})
			w.next[lie], left = -1, left-1
		}
	}
}

func (w *network) add(m *simMove) { w.byName[chain.NameOf(m.move)], w.open = m, append(w.open, m) }

// sealOf gives each move a place of its own, at which a proof is of the largest weight.
func sealOf(move int) uint64 { return uint64(move+1)*trace.FrameLeaves - 1 }

// meddle has the liars make some of the honest moves first, at one replica.
func (w *network) meddle() {
	r := w.replicas[w.random.IntN(5)]
	if w.random.IntN(600) > 0 || slices.Contains(w.dead, r.id) {
		return
	}
	share := []float64{0.02, 0.5, 0.95}[w.random.IntN(3)]
	for _, m := range w.open {
		if w.random.Float64() < share {
			r.TakeMove(Move{r.followed(), liar(0), m.move}, 0)
		}
	}
}

func (w *network) addReplica(id int) {
	r := &simReplica{w: w, id: id, seat: Seat{Owner: honest, Playing: honest}, wakes: time.Duration(w.random.IntN(20)) * ms}
	r.Hearer = New(configOf(holder(id), w.random, r))
	if w.withoutDebt {
		r.Timing.PerMB, r.Timing.LeastDebt = 0, 0
	}
	r.Timing.Trip = cmp.Or(w.trip, r.Timing.Trip)
	r.dial()
	w.replicas[id] = r
	for j := range id { // The last is always as far away as may be.
		lag := []time.Duration{ms, 80 * ms}[max(w.random.IntN(2), id/4)] + w.slowBy*time.Duration(id/4)
		if slices.Contains(w.cuts, [2]int{j, id}) || slices.Contains(w.dead, id) || slices.Contains(w.dead, j) {
			lag = time.Hour
		}
		w.oneWay[id][j], w.oneWay[j][id] = lag, lag
	}
}

func (s setting) play(seed uint64) *network {
	w := &network{setting: s, random: rand.New(rand.NewPCG(seed, 7)), term: 1, cutAt: 2 * time.Second, byName: map[chain.Name]*simMove{}}
	lies := []int{40, 600, 3184}[seed%3]
	w.commit = []time.Duration{500 * ms, 500 * ms, 100 * ms, 5 * ms}[seed%4]
	if s.attack != nil {
		lies, w.commit = s.attack.lies, 333*ms
	}
	w.next, w.totals = make([]int, lies), make([]int, lies)
	for id := range w.replicas {
		w.addReplica(id)
	}
	w.replicas[w.leader].Lead(w.term, 0, w.list())
	for ; slices.ContainsFunc(w.next, func(step int) bool { return step <= 5 }) && w.now < time.Hour; w.now += netStep {
		for id, r := range w.replicas {
			if r.carry(); w.now >= r.wakes && !slices.Contains(s.dead, id) {
				if r.sweep(); id == w.leader {
					w.lead()
				}
			}
		}
		if seed%5 < 2 && s.attack == nil {
			w.meddle()
		}
	}
	return w
}

// An attack is the moves of a scenario, made as soon as they are due. Faults are left out.
type attack struct {
	name   string
	lies   int
	seals  int  // One proof in so many is of a seal. The others are of steps.
	nested bool // The lies dispute only each other, and one claim has all of their moves under it.
}

// makeDue gives each lie its next moves: a claim, then a split by each side, and last a proof. All lies share 128 splits at the top.
func (a *attack) makeDue(w *network, made []*simMove) {
	unfinished := map[int]bool{}
	for _, m := range w.open {
		unfinished[m.lie] = true
	}
	for _, m := range made {
		if !unfinished[m.lie] {
			w.next[m.lie] = m.step + 1
		}
	}
	for lie, step := range w.next {
		add := func(theirs bool, move chain.Move) {
			w.add(&simMove{move: move, seat: liar(lie % 199), lie: lie, step: step, theirs: theirs})
			w.next[lie] = -1
		}
		switch place := sealOf(len(w.byName)); {
		case step < 0 || step > 5:
		case step == 0:
			add(true, claimOf(chain.Span{'x', byte(lie), byte(lie >> 8)}))
		case step == 5 && lie%a.seals == 0:
			add(a.nested, moveAt(place, 0, largestProof))
		case step == 5:
			add(a.nested, moveAt(place-1, 0, 3000))
		default:
			height := []int{1: 25, 18, 12, 6}[step]
			if step > 1 || lie < 128 {
				add(a.nested, moveAt(place, height, 0))
			}
			add(true, moveAt(sealOf(len(w.byName)), height, 0))
		}
	}
}

// answer has the liars make their own moves at one replica, at half of its link's rate.
func (a *attack) answer(r *simReplica) {
	room := int(r.Timing.Sweep/ms) * linkPerMs / 2
	for _, m := range r.w.open {
		if room <= 0 || r.call == nil {
			return
		}
		if _, wanted := r.wanted(m.seat, chain.NameOf(m.move)); wanted && m.theirs {
			r.TakeMove(Move{r.followed(), m.seat, m.move}, 0)
			room -= chain.Size(m.move)
		}
	}
}
