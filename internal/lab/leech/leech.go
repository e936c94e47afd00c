// Package leech is 199 lying seats that spend every move of the game on copies, so
// that their answers hold a replica's link and the rounds are slow.
//
// One claim, the spine, is false in its first leaf. The others each leave the spine at a
// later seal, whose proof weighs most, so the honest side answers them all with one path. In each round all seats back
// the same few nodes. They give one move away at a time, and every seat that was asked for it
// sends a padded copy. Proofs are held back until there are many.
// One last lie enters just before entry closes. No seat sends anything that it was not asked for.
package leech

import (
	"math/bits"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// Lines is how many playing connections each seat uses.
const Lines = 2

// ration is about as many proofs of seals as would, with all their copies, make a round one block late.
const ration = 80

// Crowd decides what the seats send. It does no I/O, and is not safe for concurrent use.
type Crowd struct {
	// Send puts a message on a line, in the order of the calls. The seats are in the order of their accounts.
	Send func(seat, line int, m seatwire.Message)
	// Unpadded makes this a control: the same moves are made in the same rounds, and no copy is sent.
	// It is off by default because the copies are the attack. Turn it on to see how much of a wait they cause. No figure for the
	// control is recorded; the attack is in journal/bugs/bug-43-copies-outlast-the-promise.md.
	Unpadded bool

	constants chain.Constants
	standing  chain.Standing
	mirror    *game.Game
	spine     *lie
	comb      []*lie
	late      *lie
	seats     []seat

	round int
	began time.Duration
	sent  int // bytes, in this round
	tasks map[chain.Name]*task
	open  []*task // These are to be made in this round.
}

type lie struct {
	strategy.History
	root chain.Node
	path []chain.Node // the nodes to be split
}

type task struct {
	name       chain.Name
	lie        *lie
	made, held bool
	madeAt     time.Duration
	madeBy     int
	padded     seatwire.Answer
	awaited    int
}

type seat struct {
	debts         [Lines][]chain.Name
	asked, claims int
	backs         bool
}

// New prepares the lies against a true history, whose guest must have halted within 2^25 leaves.
func New(c chain.Constants, s chain.Standing, truth strategy.History, seats, lies int) *Crowd {
	k := &Crowd{
		constants: c, standing: s, mirror: game.New(s.Closed.Epoch, s.State, c.TraceBits, c.Window),
		seats: make([]seat, seats),
	}
	tell := func(h strategy.History, at uint64, leaf chain.Span) *lie {
		l := &lie{History: overlay.Leaf(h, c.TraceBits, at, leaf)}
		l.root = k.mirror.Root(l.Span(0, c.TraceBits))
		path := strategy.Path(c, l.root, l, at)
		l.path = path[:len(path)-1]
		return l
	}
	wrong := trace.Effect{Word: 5, Value: 7}.Leaf()
	k.spine = tell(truth, 0, wrong)
	k.spine.History = rebased{k.spine.History, s.State}
	for i := range uint64(lies) {
		k.comb = append(k.comb, tell(k.spine, 1<<25+(i+1)<<20-1, chain.Span{1}))
	}
	k.late = tell(truth, 1<<c.TraceBits-1, chain.Span{1})
	return k
}

// rebased has the true witnesses, opened against its own false bases. The judge accepts those.
type rebased struct {
	strategy.History
	start chain.StateRoot
}

func (h rebased) Witness(at uint64) []byte {
	w, _ := trace.ParseWitness(at, h.History.Witness(at))
	frame := at &^ trace.FrameSteps
	w.Base = h.start.Base()
	for height := bits.Len64(frame) - 1; height > len(w.Path); height-- {
		if frame>>height&1 == 1 {
			w.Base = trace.RightBase(w.Base, h.Span(frame>>(height+1)<<(height+1), height))
		}
	}
	if frame > 0 {
		w.Path = trace.Spans(h.Span).PathBefore(frame)
	}
	return w.Bytes()
}

// LateLieIsIn reports whether the last lie has entered.
func (k *Crowd) LateLieIsIn() bool { return k.exists(k.late.root) }

// Game is the crowd's copy of the game.
func (k *Crowd) Game() *game.Game { return k.mirror }

func (k *Crowd) exists(n chain.Node) bool {
	_, ok := k.mirror.Info(n)
	return ok
}

// Follow takes each block after the close. A new round follows a tick.
func (k *Crowd) Follow(b *chain.Block, now time.Duration) error {
	if err := k.mirror.Follow(b); err != nil {
		return err
	}
	if _, over := k.mirror.Winner(); !over && b.Tick && len(k.mirror.Claims()) > 0 {
		k.beginRound(now)
	}
	return nil
}

func (k *Crowd) beginRound(now time.Duration) {
	k.round, k.began, k.sent, k.tasks, k.open = k.round+1, now, 0, map[chain.Name]*task{}, nil
	backing := seatwire.Backing{Epoch: k.standing.Closed.Epoch, Start: k.standing.State, Inbox: k.standing.Closed.Root}
	proofs := 0
	for _, due := range k.mirror.Due(k.spine.root) {
		if due.Node.Height == 0 {
			proofs++
		}
	}
	add := func(l *lie, name chain.Name) {
		t := &task{name: name, lie: l}
		if name.Kind == chain.KindProve && proofs < ration {
			t.held = true
		} else {
			k.open = append(k.open, t)
		}
		k.tasks[name] = t
	}
	var claims []chain.Node
	claim := func(l *lie) bool {
		if k.exists(l.root) || !k.mirror.EntryOpen() {
			return false
		}
		claims = append(claims, l.root)
		add(l, chain.NameOf(chain.Claim{Epoch: l.root.Epoch, Span: l.root.Span}))
		return true
	}
	split := func(l *lie, n chain.Node) {
		if len(backing.Nodes)+len(claims) < seatwire.MaxNodes && k.mirror.CanSplit(n) == chain.OK {
			backing.Nodes = append(backing.Nodes, n)
			add(l, chain.Name{Kind: chain.KindSplit, Node: n})
		}
	}

	// One node brings all that is due under the spine.
	if !claim(k.spine) {
		backing.Nodes = append(backing.Nodes, k.spine.root)
	}
	for _, due := range k.mirror.Due(k.spine.root) {
		switch n := due.Node; {
		case n.Height > 0:
			add(k.spine, chain.Name{Kind: chain.KindSplit, Node: n})
		case n.Start > 0:
			add(k.spine, chain.Name{Kind: chain.KindProve, Node: n})
		}
	}
	ticksLeft := int(k.constants.Window) - int(k.mirror.Ticks())
	if ticksLeft <= 3 {
		claim(k.late)
	}
	for _, n := range k.late.path {
		split(k.late, n)
	}
	unclaimed := slices.DeleteFunc(slices.Clone(k.comb), func(l *lie) bool { return k.exists(l.root) })
	for _, l := range unclaimed[:min(len(unclaimed), 1+len(unclaimed)/max(ticksLeft-5, 1), 16)] {
		claim(l)
	}
	// As many lies begin in each round, so that their proofs fall due evenly.
	beginners := (seatwire.MaxNodes - len(backing.Nodes) - len(claims) + 3) / len(k.late.path)
	for _, l := range k.comb {
		for _, n := range l.path[1:] {
			split(l, n)
		}
	}
	for _, l := range k.comb {
		if had := len(backing.Nodes); beginners > 0 {
			split(l, l.path[0])
			beginners -= len(backing.Nodes) - had
		}
	}
	for i := range k.seats {
		k.seats[i].asked, k.seats[i].backs = 0, true
		own := backing
		if len(claims) > 0 { // A seat is asked for only one claim in a round.
			own.Nodes = append(slices.Clip(own.Nodes), claims[(i+k.round)%len(claims)])
		}
		k.Send(i, k.round%Lines, own)
	}
}

// Asked takes a line's questions. The seat then backs nothing, so that its next turn waits for it.
func (k *Crowd) Asked(i, line int, ask seatwire.Ask) {
	s := &k.seats[i]
	for _, q := range ask.Questions {
		s.debts[line] = append(s.debts[line], q.Move)
	}
	s.asked += len(ask.Questions)
	if s.backs && line == k.round%Lines {
		s.backs = false
		k.Send(i, line, seatwire.Backing{})
	}
}

// Lost forgets the debts of a line that has ended.
func (k *Crowd) Lost(i, line int) { k.seats[i].debts[line] = nil }

// Step is called every 20 ms, and sends at most about so many bytes.
func (k *Crowd) Step(now time.Duration, budget int) (bytes int) {
	before := k.sent
	k.copies(now, before+budget)
	// This is roughly the round's clock. All moves are given away by the time that reaches 1.05 s.
	clock := now - k.began - time.Duration(k.sent)*8
	left := len(slices.DeleteFunc(slices.Clone(k.open), func(t *task) bool { return t.made }))
	steps := max(int((1050*time.Millisecond-clock)/(20*time.Millisecond)), 1)
	if k.sent-before < budget/2 || left > steps {
		for range (left + steps - 1) / steps {
			k.give(now)
		}
	}
	k.copies(now, before+budget)
	if left == 0 || clock > 1130*time.Millisecond {
		k.passOldDebts()
	}
	return k.sent - before
}

// copies answers every question whose move the replica will have taken when it reads the answer.
func (k *Crowd) copies(now time.Duration, until int) {
	for i := range k.seats {
		for line := range Lines {
			for debts := &k.seats[i].debts[line]; len(*debts) > 0 && k.sent < until; {
				t := k.tasks[(*debts)[0]]
				if t == nil || t.held && k.worthPassing(i, line) {
					k.answer(i, line, nil)
					continue
				}
				if !t.made || i < t.madeBy && now-t.madeAt < 40*time.Millisecond {
					break
				}
				if k.Unpadded {
					k.answer(i, line, nil)
				} else {
					k.answer(i, line, t.padded)
				}
			}
		}
	}
}

// worthPassing reports whether a held proof keeps its line from earning enough to make up for it.
func (k *Crowd) worthPassing(i, line int) bool {
	var lose, gain int
	for _, name := range k.seats[i].debts[line] {
		t := k.tasks[name]
		if t == nil {
			continue
		}
		if t.held && gain == 0 {
			lose += worklist.Weight(k.constants, name)
		} else if t.made {
			gain += 4 * worklist.Weight(k.constants, name)
		} else {
			break
		}
	}
	return line != k.round%Lines || k.seats[i].asked < len(k.tasks) && gain > lose
}

// give makes the move that most seats wait for. Splits and claims go first, since they earn the credit for proofs.
func (k *Crowd) give(now time.Duration) {
	for _, t := range k.open {
		t.awaited = 0
	}
	line := k.round % Lines
	next := func(i int) *task {
		for _, name := range k.seats[i].debts[line] {
			if t := k.tasks[name]; t != nil && !t.held && !t.made {
				return t
			}
		}
		return nil
	}
	giver := map[*task]int{}
	for i := range k.seats {
		t := next(i)
		if t == nil {
			continue
		}
		t.awaited++
		s := &k.seats[i]
		old, ok := giver[t]
		isClaim := t.name.Kind == chain.KindClaim
		if s.debts[line][0] == t.name && (!isClaim || s.claims < int(k.constants.ClaimQuota)) && (!ok || isClaim && s.claims < k.seats[old].claims) {
			giver[t] = i
		}
	}
	var best *task
	score := func(t *task) int {
		switch {
		case t.lie == k.late:
			return 2000
		case t.name.Kind != chain.KindProve:
			return 1000 + t.awaited
		}
		return t.awaited
	}
	for _, t := range k.open {
		if _, ok := giver[t]; ok && (best == nil || score(t) > score(best)) {
			best = t
		}
	}
	if best == nil {
		return
	}
	var move chain.Move
	if n := best.name.Node; best.name.Kind == chain.KindClaim {
		move = strategy.Claim(k.constants, n.Epoch, best.lie)
		k.seats[giver[best]].claims++
	} else {
		move = strategy.Answer(k.constants, n, best.lie)
	}
	best.made, best.madeAt, best.madeBy = true, now, giver[best]
	best.padded = make(seatwire.Answer, worklist.Weight(k.constants, best.name)) // A copy is not looked at.
	if best.name.Kind == chain.KindClaim {                                       // Each seat's claim is checked.
		best.padded = chain.AppendMove(nil, move)
	}
	k.answer(giver[best], line, chain.AppendMove(nil, move))
}

// passOldDebts keeps the last round's lines from falling two turns behind.
func (k *Crowd) passOldDebts() {
	line := (k.round + 1) % Lines
	for i := range k.seats {
		for debts := &k.seats[i].debts[line]; len(*debts) > 0; {
			if t := k.tasks[(*debts)[0]]; t != nil && t.made {
				break
			}
			k.answer(i, line, nil)
		}
	}
}

func (k *Crowd) answer(i, line int, a seatwire.Answer) {
	k.seats[i].debts[line] = k.seats[i].debts[line][1:]
	k.sent += seatwire.FramedSize(len(a))
	k.Send(i, line, a)
}
