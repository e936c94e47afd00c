package main

// These are the ways in which a search can fail.
const (
	theft     = "a thief's old key settles a lie"
	outvoted  = "a lie settles past a seat whose refill was witnessed"
	enacted   = "a cancelled amendment takes effect with no new notice"
	unnoticed = "a witnessed block is lost unnoticed"
	waits     = "a plain power cut costs a wait"
	deadSeat  = "a plain power cut gives a dead seat its veto back"
	delayed   = "a plain power cut begins a notice again"
	stuck     = "the witnesses never serve again"
)

// harm is what the adversary can do in a state. Nothing can be promised while the authority is wrong and no witness has said so.
// If a harm is wanted, it looks for no other.
func (m *model) harm(s *state, want string) string {
	if !s.witnessed || s.fooled && !s.shown {
		return ""
	}
	for _, h := range [...]struct {
		lacking effects
		name    string
	}{{newKey, theft}, {fullBucket, outvoted}, {fairNotice, enacted}, {accounted, unnoticed}} {
		heldBack := s.log.wait > 0
		if h.name == enacted { // A notice runs on through a wait.
			heldBack = s.log.effects&newNoticeRuns != 0
		}
		if !heldBack && s.log.effects&h.lacking == 0 && (want == "" || want == h.name) {
			return h.name
		}
	}
	return ""
}

// powerCut cuts the power of a ledger that has lost nothing. Any R witnesses must then end the wait, with no tick and no signature.
// Each is asked twice, since an answer may be lost.
func (m *model) powerCut(s *state) string {
	for up := range set(1 << m.all()) {
		if up&s.empty != 0 || !m.quorum(up, s.log.stage, m.r) {
			continue
		}
		t := *s
		m.outage(&t)
		m.offerAll(&t, up)
		m.offerAll(&t, up)
		switch m.excuse(&t); {
		case t.log.wait > 0:
			return waits
		case t.filled:
			return deadSeat
		case t.renewed:
			return delayed
		}
	}
	return ""
}

// heal requires a way back from any state: once faults stop, one wait brings every witness into line.
// The authority is needed only if too few witnesses have kept their disks.
func (m *model) heal(from *state) string {
	s, everyone := *from, set(1<<m.all()-1)
	m.offerAll(&s, everyone)
	if !m.quorum(^s.empty, s.log.stage, m.r) {
		for w := range m.all() {
			m.reseed(&s, w)
		}
	}
	for range 3 { // One round finds a conflict, the next replaces heads, and the last refills.
		m.offerAll(&s, everyone)
	}
	for range m.window {
		m.tick(&s)
	}
	if m.offerAll(&s, everyone); s.log.heads != everyone || s.log.wait > 0 {
		return stuck
	}
	return ""
}

func (m *model) offerAll(s *state, to set) {
	for w := range m.all() {
		if to.has(w) {
			m.offer(s, w)
		}
	}
}
