package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"testing"
	"testing/cryptotest"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// world runs real cores with nothing around them but lists: of messages in
// flight, of writes that are not yet durable and of jobs not yet done. Whoever
// holds it decides what happens next. It panics when a promise is broken.
type world struct {
	encoded []byte // Each message is encoded here.

	replicas []*replica // replica i+1
	// ousted holds the processes whose keys have been replaced. They never hear of it, and run on.
	ousted []*replica
	// reachOusted makes settle deliver to them, in place of their successors.
	reachOusted bool
	network     []packet
	retain      int
	boots       uint64
	values      uint64
	// founded says that some gate has opened. Until then the authority consents to a founding by whichever boots are running.
	founded bool
	// restored says that a disk may be of a lost history. Otherwise no gate may doubt what its replica has applied.
	restored bool
	// tamper, if set, weakens a core's gate. It runs after each input.
	tamper func(*core)
	// bend, if set, changes each packet as it arrives.
	bend func(*packet)
	// shortcut, if set, runs on a core before each input.
	shortcut func(*core)
	// watch, if set, looks at a replica whose gate is open after each input.
	watch func(*replica)

	committed []*pb.Entry // entry i+1, as first committed anywhere
	leaders   map[uint64]nonce
	// shown is the newest entry that any state machine has applied.
	shown Position
	tally map[string]int
}

type packet struct {
	from, to ID
	m        message
	due      int
	sender   place.Certificate
	roster   place.Roster
	// toOusted says that an old holder of the place gets it, if one is running.
	toOusted bool
}

type replica struct {
	id  ID
	own place.Certificate
	simDisk
	// forgetful says that the disk was lost and the gate has not opened since.
	forgetful bool
	// diskHangs keeps settle from syncing, and machineHangs keeps it from applying.
	diskHangs, machineHangs bool

	// The rest is lost in a crash.
	core    *core
	applier applier
	writes  []write
	jobs    []job
	readers []reader
	checked uint64 // the commit index that has been compared with the others'
}

type simDisk struct {
	log     memLog
	archive *archive
}

func (d simDisk) afterCrash() simDisk {
	d.log.entries = slices.Clone(d.log.entries)
	d.archive = d.archive.afterCrash()
	return d
}

func blankDisk() simDisk { return simDisk{archive: &archive{saveEvery: 3}} }

type reader struct {
	ticket uint64
	must   Position
}

var (
	errForked    = errors.New("two entries were committed at one index")
	errTwoLeads  = errors.New("two leaders in one term")
	errStaleRead = errors.New("a read missed an applied entry")
	errWrongData = errors.New("a state machine does not match the log")
	errStuck     = errors.New("no progress after the faults ended")
	errCrashed   = errors.New("a core gave up")
)

// broken is what a world panics with.
type broken struct{ error }

func fail(promise error, format string, args ...any) {
	panic(broken{fmt.Errorf("%w: %s", promise, fmt.Sprintf(format, args...))})
}

// play runs a story in a new world of n replicas, and returns the promise that
// it broke, if any. The seed fixes Raft's election timeouts.
func play(t *testing.T, n int, seed uint64, story func(*world)) (err error) {
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("a world has no goroutines, and its seed would race with any connection that an earlier test is still closing")
	}
	cryptotest.SetGlobalRandom(t, seed)
	defer func() {
		switch r := recover().(type) {
		case nil:
		case broken:
			err = r.error
		case string: // one of Raft's assertions
			err = fmt.Errorf("%w: %s", errCrashed, r)
		default:
			panic(r)
		}
	}()
	w := &world{retain: 1000, leaders: make(map[uint64]nonce), tally: make(map[string]int)}
	for i := range n {
		w.replicas = append(w.replicas, &replica{id: ID(i + 1), own: certificateOf(n, ID(i+1), 1), simDisk: blankDisk()})
	}
	story(w)
	return nil
}

// processes lists the replicas, and the old holders of their places.
func (w *world) processes() []*replica { return slices.Concat(w.replicas, w.ousted) }

func (w *world) at(id ID) *replica { return w.replicas[id-1] }

func (w *world) boot(r *replica) {
	w.boots++
	cfg := coreConfig{id: r.id, nonce: nonce(w.boots << 32), retain: w.retain, logger: slog.New(slog.DiscardHandler)}
	cfg.own, cfg.authority = r.own, chain.KeyOf(simAuthority)
	for _, peer := range w.replicas {
		if peer.id != r.id {
			cfg.peers = append(cfg.peers, peer.id)
		}
	}
	r.applier = applier{machine: r.archive, at: r.archive.Saved()}
	cfg.head, cfg.nameOf = r.applier.head(), r.archive.NameOf
	r.core = newCore(cfg, r.simDisk.afterCrash().log, r.applier.at)
	w.step(r, func(c *core) {
		if !w.founded && len(c.peers) == 0 { // No report will make it look at the consent.
			c.consents = nil
			_ = c.takeConsent(w.consentNow())
		}
	})
}

// crash loses all but the first few of the writes that were under way.
func (w *world) crash(r *replica, landed int) {
	for _, write := range r.writes[:landed] {
		r.log.change(write)
	}
	*r = replica{id: r.id, own: r.own, simDisk: r.afterCrash(), forgetful: r.forgetful}
}

// swapDisk crashes a replica and gives it an older disk.
func (w *world) swapDisk(r *replica, older simDisk) {
	*r = replica{id: r.id, own: r.own, simDisk: older.afterCrash(), forgetful: true}
}

func (w *world) step(r *replica, input func(*core)) {
	gate := r.core.gate
	if !w.founded {
		r.core.consents = []place.Consent{w.consentNow()}
	}
	if w.shortcut != nil {
		w.shortcut(r.core)
	}
	input(r.core)
	if w.tamper != nil && r.core.gate != nil {
		w.tamper(r.core)
	}
	out := r.core.drain()
	if out.err != nil {
		fail(errCrashed, "replica %d: %v", r.id, out.err)
	}
	doubts := r.core.stranger || slices.ContainsFunc(out.jobs, func(j job) bool { return j.source != 0 && !j.extends })
	if !w.restored && (doubts || r.core.gate != nil && r.core.gate.rivals != nil) {
		fail(errCrashed, "replica %d finds two histories", r.id)
	}
	for _, s := range out.sends {
		w.post(r, s)
	}
	r.writes, r.jobs = append(r.writes, out.writes...), append(r.jobs, out.jobs...)
	if r.core.raft == nil {
		return
	}
	if gate != nil {
		r.forgetful, w.founded = false, true
		w.tally[gate.goal.exit+" exits"]++
	}
	w.checkLog(r)
	w.checkReaders(r)
	if w.watch != nil {
		w.watch(r)
	}
}

// post passes a message through its encoding, so that replicas share nothing that can change.
func (w *world) post(from *replica, s send) {
	encoded, err := appendMessage(w.encoded[:0], s.m)
	if w.encoded = encoded; err == nil {
		s.m, err = parseMessage(encoded)
	}
	if err != nil {
		panic(err)
	}
	w.network = append(w.network, packet{from: from.id, to: s.to, m: s.m, sender: from.own, roster: from.core.log.roster})
}

func (w *world) deliver(p packet) {
	if w.bend != nil {
		bent := p // Only this copy goes to the heap.
		w.bend(&bent)
		p = bent
	}
	r := w.at(p.to)
	for _, old := range w.ousted {
		// A replica that knows of the newcomer does not connect to an old holder.
		if p.toOusted && old.id == p.to && old.core != nil && !p.roster.Refuses(old.own) {
			r = old
			w.tally["messages to old holders"]++
		}
	}
	if r.core != nil {
		w.step(r, func(c *core) { c.hear(p.sender, p.roster, p.m) })
	}
}

// sync makes a replica's oldest n writes durable.
func (w *world) sync(r *replica, n int) {
	for _, write := range r.writes[:n] {
		r.log.change(write)
	}
	r.writes = r.writes[n:]
	w.step(r, func(c *core) { c.stored(n) })
}

// work does a replica's oldest job. An import fails unless the source is reachable.
func (w *world) work(r *replica, reachable func(ID) bool) {
	j := r.jobs[0]
	r.jobs = r.jobs[1:]
	if j.lookup != nil {
		asked := j.lookup.request.Marks.Applied
		w.step(r, func(c *core) { c.lookedUp(j.lookup, r.archive.Has(asked.At, asked.Name)) })
		return
	}
	if j.entry != nil {
		if err := r.applier.apply(j.entry); err != nil {
			fail(errWrongData, "replica %d: %v", r.id, err)
		}
		if r.applier.at.Index > w.shown.Index {
			w.shown = r.applier.at
		}
		w.step(r, func(c *core) { c.applied(j.entry, r.archive.Saved()) })
		return
	}
	if source := w.at(j.source); source.core != nil && reachable(j.source) && source.archive.Saved().Index > r.applier.at.Index {
		if err := r.applier.install(source.archive.Export(), j.extends); err != nil {
			fail(errWrongData, "replica %d: %v", r.id, err)
		}
		if r.core.gate != nil {
			w.tally["imports behind the gate"]++
		} else {
			w.tally["imports by a follower"]++
		}
	}
	w.step(r, func(c *core) { c.imported(r.archive.Saved(), r.applier.head()) })
}

// propose has r propose a new value of the given size, if it is leading.
func (w *world) propose(r *replica, size int) (at Position) {
	w.values++
	w.step(r, func(c *core) { at, _ = c.propose(c.view().Term, entryFor(w.values, size)) })
	return at
}

func (w *world) read(r *replica) {
	w.step(r, func(c *core) {
		if ticket, err := c.read(); err == nil {
			r.readers = append(r.readers, reader{ticket, w.shown})
		}
	})
}

func (w *world) checkLog(r *replica) {
	c := r.core
	s := c.raft.BasicStatus()
	if ID(s.Lead) == r.id {
		if first, ok := w.leaders[s.GetTerm()]; ok && first != c.nonce {
			fail(errTwoLeads, "term %d", s.GetTerm())
		}
		w.leaders[s.GetTerm()] = c.nonce
	}
	for _, e := range c.log.between(r.checked, s.GetCommit()) {
		if e.GetIndex() > uint64(len(w.committed)) {
			w.committed = append(w.committed, e)
		}
		if first := w.committed[e.GetIndex()-1]; positionOf(first) != positionOf(e) || !bytes.Equal(first.Data, e.Data) {
			fail(errForked, "replica %d has %v for %v", r.id, positionOf(e), positionOf(first))
		}
	}
	r.checked = s.GetCommit()
}

func (w *world) checkReaders(r *replica) {
	for len(r.readers) > 0 && r.readers[0].ticket <= r.core.reads.freed {
		if must := r.readers[0].must; r.applier.at.Index < must.Index {
			fail(errStaleRead, "replica %d showed %v after %v was shown", r.id, r.applier.at, must)
		}
		r.readers = r.readers[1:]
		w.tally["reads"]++
	}
}

// checkArchive checks that r applied exactly the committed data, up to where it stands.
func (w *world) checkArchive(r *replica) {
	want := blankDisk().archive
	model := applier{machine: want}
	for _, e := range w.committed[:r.applier.at.Index] {
		_ = model.apply(e)
	}
	if !slices.Equal(r.archive.all(), want.all()) {
		fail(errWrongData, "replica %d", r.id)
	}
}

// settle finishes all work and delivers the messages that pass, until there
// is none of either. Other messages stay in flight.
func (w *world) settle(pass func(packet) bool) {
	for rounds, busy := 0, true; busy; rounds++ {
		if rounds > 1000 {
			fail(errStuck, "the replicas never fall quiet")
		}
		busy = false
		for _, r := range w.processes() {
			if len(r.writes) > 0 && !r.diskHangs {
				busy = true
				w.sync(r, len(r.writes))
			}
			for len(r.jobs) > 0 && !r.machineHangs {
				busy = true
				w.work(r, func(source ID) bool { return pass(packet{from: source, to: r.id}) })
			}
		}
		flying := w.network
		w.network = nil
		for _, p := range flying {
			if pass(p) {
				busy = true
				p.toOusted = w.reachOusted
				w.deliver(p)
			} else {
				w.network = append(w.network, p)
			}
		}
	}
}

func everything(packet) bool { return true }

// pass lets time pass for everyone, and loses the messages that do not pass.
func (w *world) pass(ticks int, pass func(packet) bool) {
	for range ticks {
		for _, r := range w.processes() {
			if r.core != nil {
				w.step(r, (*core).tick)
			}
		}
		w.settle(pass)
		w.network = nil
	}
}

// recoveryTicks is how long a healthy world may take to serve again.
const recoveryTicks = 60 * electionTicks

// recover ends all faults, and checks that a new entry then reaches every
// state machine, behind all that were ever committed, and that reads return.
func (w *world) recover() {
	for _, r := range w.replicas {
		if r.core == nil {
			w.boot(r)
		}
	}
	before := uint64(len(w.committed))
	for range recoveryTicks {
		w.pass(1, everything)
		served := 0
		for _, r := range w.replicas {
			if r.applier.at.Index > before && len(r.readers) == 0 {
				served++
			}
			w.propose(r, 8)
		}
		if served == len(w.replicas) {
			for _, r := range w.replicas {
				w.checkArchive(r)
			}
			return
		}
	}
	var states []Status
	for _, r := range w.replicas {
		states = append(states, r.core.status())
	}
	fail(errStuck, "%+v", states)
}
