package seatport

import (
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/replica/links"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// HearingConfig is what a port needs in order to ask its seats for moves at every replica. Package hearing has the rules.
type HearingConfig struct {
	Own     place.Certificate
	Links   *links.Mesh
	Checker worklist.Checker
	Parts   hearing.Parts
}

// hearingLoop is the loop of a port that has a HearingConfig.
type hearingLoop struct {
	*loop
	hearer *hearing.Hearer
	gauge  hearing.Gauge
	// The links had brought so many bytes by the last sweep.
	flooded    uint64
	committing bool // This leader has cut a block that is not yet applied.
}

func newHearingLoop(l *loop) *hearingLoop {
	h, c := &hearingLoop{loop: l}, l.Hearing
	h.hearer = hearing.New(hearing.Config{
		Constants: l.Constants, Timing: hearing.TimingOf(l.Constants), Own: c.Own, LinkRate: l.LinkRate, Random: l.Env.NewRand(),
		Valid: c.Checker.Valid, Peers: flood{c.Links}, Parts: unrecordedParts{c.Parts, l},
	})
	if l.Probes != nil {
		l.Probes.Hear()
	}
	return h
}

// sweep serves every connection once. Downloads come last, and get what is left of the link.
func (h *hearingLoop) sweep(now time.Time) {
	gap := now.Sub(h.swept)
	h.swept, h.answerBytes, h.sentBytes = now, 0, 0
	if v := h.told.Load(); v != h.view {
		h.show(v)
		h.hearer.TakeHead(v.Signed.Signer.Key, v.Term, v.Settlement)
	}
	refused := h.refused
	h.adopt()
	h.poll()

	// The peers and all lines are heard before any is asked, so that less is asked twice.
	h.hearPeers(now)
	h.eachPlayer(h.hear)
	seats := make([]*hearing.Seat, len(h.seats))
	for i, s := range h.seats {
		s.heard.Owner, s.heard.Playing, seats[i] = s.Key, s.playedBy, &s.heard
	}
	h.hearer.BeginTurns(seats)
	headsDue := now.Sub(h.headsSent) >= h.timing.Head
	if headsDue {
		h.headsSent = now
	}
	h.eachPlayer(func(p *playerConn) error { return h.speak(p, headsDue) })
	h.serveDownloads(gap)

	s := h.watchLink(now, gap)
	s.Refused = h.refused != refused
	h.hearer.Swept(s, seats)
	h.unfit.Store(new(h.hearer.Unfit()))
	h.Counts.BytesOut.Add(uint64(h.sentBytes))
	h.Counts.SweepTime.Add(int64(time.Since(now)))
}

// watchLink gathers what may show that an honest answer was kept out: the probes, the interface's counter and the firewall's table.
func (h *hearingLoop) watchLink(now time.Time, gap time.Duration) hearing.Sweep {
	flooded := h.Hearing.Links.Received() + h.Hearing.Links.Fetched()
	s := hearing.Sweep{Gap: gap, Received: h.answerBytes + int(flooded-h.flooded), Pace: 1}
	h.flooded = flooded
	if h.Probes != nil {
		link := h.Probes.Verdict()
		s.Pace, s.RollCall = link.Pace, link.NeedsEverySeat()
		if link.Pace < 1 {
			h.noteBadProbes(now, link, "this replica's rounds count for no tick")
		}
	}
	h.recheckTracking(now)
	s.Shut = h.Counts.TableFull.Load()
	if h.Received != nil && h.hearer.Jammed(&h.gauge, s, h.Received) {
		s.Jammed, s.Blind = true, h.Probes == nil || h.Probes.Blind()
		h.Counts.Jams.Add(1)
	}
	return s
}

// hearPeers passes on all that the links have brought. This replica's own statements are known already, or are from before it restarted.
func (h *hearingLoop) hearPeers(now time.Time) {
	mesh := h.Hearing.Links
	h.hearer.Expel(mesh.Refuses)
	for _, m := range mesh.Take() {
		if m.Kind != links.Move && m.Signer.Place == h.Hearing.Own.Place {
			continue
		}
		if err := h.takeMessage(m, max(now.Sub(m.At), 0)); err != nil {
			h.Log.Warn("a peer's message is dropped", "peer", m.From, "error", err)
		}
	}
}

func (h *hearingLoop) takeMessage(m links.Message, age time.Duration) error {
	switch m.Kind {
	case links.Call:
		call, err := hearing.DecodeCall(m.Body)
		if err == nil {
			h.hearer.TakeCall(m.Signer, call, age)
		}
		return err
	case links.Report:
		report, err := hearing.DecodeReport(m.Body)
		if err == nil {
			h.hearer.TakeReport(m.Signer, report, age)
		}
		return err
	default:
		move, err := hearing.DecodeMove(m.Body)
		if err == nil {
			h.hearer.TakeMove(move, m.From)
		}
		return err
	}
}

// flood implements hearing.Peers.
type flood struct{ mesh *links.Mesh }

func (f flood) Call(c *hearing.Call)              { f.mesh.Publish(links.Call, c.Encode()) }
func (f flood) Report(r hearing.Report)           { f.mesh.Publish(links.Report, r.Encode()) }
func (f flood) Move(m hearing.Move, source uint8) { f.mesh.Share(m.Key(), m.Encode(), source) }

func (f flood) Keep(moves []hearing.Move) {
	kept := make(map[string]bool, len(moves))
	for _, m := range moves {
		kept[m.Key()] = true
	}
	f.mesh.Retain(func(key string) bool { return kept[key] })
}

// unrecordedParts asks an hourly chain for no part until an epoch is paid, so that a seat's link is left to its moves.
type unrecordedParts struct {
	hearing.Parts
	loop *loop
}

func (u unrecordedParts) Lacking() []parts.ID {
	if !u.loop.hears.hearer.Continuous() && !slices.Contains([]chain.Stage{chain.Recording, chain.Resting}, u.loop.view.Standing.Stage) {
		return nil
	}
	return u.Parts.Lacking()
}

// Leadership is one term of a replica whose port has a HearingConfig. Its methods are called in turn: Cut and Applied for each block, and at last Resign.
type Leadership struct{ port *Port }

// BeginTerm starts to call rounds, on the last block.
func (p *Port) BeginTerm(term, height uint64, list *worklist.List) Leadership {
	p.order(func(l *loop) {
		l.leading = true
		l.hears.hearer.Lead(term, height, list)
	})
	return Leadership{p}
}

// Cut returns the seats' moves for the next block, and whether it may be a tick.
func (t Leadership) Cut() hearing.Lane {
	lane := make(chan hearing.Lane, 1)
	t.port.order(func(l *loop) {
		l.hears.committing = true
		lane <- l.hears.hearer.Cut()
	})
	select {
	case cut := <-lane:
		return cut
	case <-t.port.stopped:
		return hearing.Lane{}
	}
}

// Applied says what came of the block that was cut.
func (t Leadership) Applied(b hearing.Block) {
	t.port.order(func(l *loop) {
		l.hears.committing = false
		l.hears.hearer.Applied(b)
	})
}

// Resign ends the term.
func (t Leadership) Resign() {
	t.port.order(func(l *loop) {
		l.leading, l.hears.committing = false, false
		l.hears.hearer.Resign()
	})
}

// Endorsers returns the oldest pending epoch as of the leader's last call, and the owners of the seats that have endorsed it. It waits for a sweep to end.
func (p *Port) Endorsers() (epoch uint64, owners []chain.Key) {
	done := make(chan struct{})
	p.order(func(l *loop) {
		epoch, owners = l.hears.hearer.Endorsers()
		close(done)
	})
	select {
	case <-done:
		return epoch, owners
	case <-p.stopped:
		return 0, nil
	}
}

// Unfit says why this replica should hand over the lead, or is nil.
func (p *Port) Unfit() error {
	if why := p.unfit.Load(); why != nil {
		return *why
	}
	return nil
}
