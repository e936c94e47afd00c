package main

// model is the design at one size, perhaps with one rule taken out.
type model struct {
	n, w, r int   // the witnesses on a list, and how many make a block witnessed, and how many end a wait
	images  int   // how many are kept at once
	window  uint8 // in ticks; it takes 2 to interrupt a wait
	signs   bool  // The authority may end a wait.
	fragile set   // the witnesses that may be emptied
	late    bool  // One head at a time may be delayed.
	change  bool  // The first witness may be replaced by one more.
	without rule
}

func (m *model) all() int {
	if m.change {
		return m.n + 1
	}
	return m.n
}

// start has every witness at the genesis, also one that only the new list names.
func (m *model) start() (s state) {
	s.log.heads = 1<<m.all() - 1
	for i := range m.images {
		s.images[i] = s.log
	}
	return s
}

// quorum reports whether a set has enough of each list that is in force.
func (m *model) quorum(of set, at stage, enough int) bool {
	first := set(1<<m.n - 1)
	ofOld, ofNew := (of&first).size() >= enough, (of&(first<<1)).size() >= enough
	switch {
	case at == oldList, at == bothLists && m.without == newQuorum:
		return ofOld
	case at == newList, m.without == oldQuorum:
		return ofNew
	default:
		return ofOld && ofNew
	}
}

func (m *model) vouched(s *state) bool {
	if m.without == overlap {
		return m.quorum(s.answered, s.log.stage, m.n-m.w)
	}
	return m.quorum(s.answered, s.log.stage, m.r)
}

// The witnesses.

// head is the message that the leader would send now.
func (m *model) head(s *state) message {
	h := message{sent: true, current: true, extends: s.log.heads, stage: s.log.stage}
	h.hasBlock = s.recent || m.without == oneBoot && s.log.effects&theBlock != 0
	if s.log.firm && m.without != movingOn || m.without == firmFirst && s.log.wait > 0 {
		h.replaces = (1<<m.all() - 1) &^ s.log.heads &^ s.empty
	}
	if m.vouched(s) && m.without != refills || m.without == refillQuorum || s.log.firm && m.without == refillQuorumInAWait {
		h.replaces |= s.empty
	}
	return h
}

// takes is a witness's whole rule.
func (m *model) takes(s *state, w int, h message) bool {
	if h.stage < s.stages[w] && m.without != newestList {
		return false
	}
	return h.extends.has(w) || h.replaces.has(w) || m.without == hashes && !s.empty.has(w)
}

// forget drops a witness's head, so that no history holds it.
func (m *model) forget(s *state, w int) {
	s.log.heads.put(w, false)
	for i := range m.images {
		s.images[i].heads.put(w, false)
	}
	s.late.extends.put(w, false)
	if m.without != naming {
		s.late.replaces.put(w, false)
	}
}

func (m *model) store(s *state, w int, h message) {
	m.forget(s, w)
	s.empty.put(w, false)
	s.stages[w] = h.stage
	if h.current {
		s.answered.put(w, true)
	}
	if h.hasBlock && !s.witnessed {
		if s.took.put(w, true); m.quorum(s.took, s.madeAt, m.w) || m.without == waitingToSaySafe {
			s.witnessed = true
		}
	}
}

// offer sends the present head to a witness, and the leader acts on the answer.
func (m *model) offer(s *state, w int) {
	switch h := m.head(s); {
	case m.without == newerHeads && s.answered.has(w) && s.log.wait > 0:
		m.conflict(s)
	case m.takes(s, w, h):
		m.store(s, w, h)
		s.log.heads.put(w, m.without != committedHeads)
	case s.stages[w] > s.log.stage:
		if m.without != learningLists {
			m.enter(s, s.stages[w])
		}
	case !s.empty.has(w):
		m.conflict(s)
	}
}

// deliver gives a witness the delayed head.
func (m *model) deliver(s *state, w int) {
	if !s.late.sent || !m.takes(s, w, s.late) {
		return
	}
	m.store(s, w, s.late)
	s.late.extends.put(w, true)
	s.log.heads.put(w, s.log.hasLate)
	for i := range m.images {
		s.images[i].heads.put(w, s.images[i].hasLate)
	}
}

func (m *model) delay(s *state) {
	s.late, s.log.hasLate = m.head(s), true
	for i := range m.images {
		s.images[i].hasLate = false
	}
}

func (m *model) wipe(s *state, w int) {
	if !m.fragile.has(w) {
		return
	}
	m.forget(s, w)
	s.empty.put(w, m.without != keptDisks)
	s.log.heads.put(w, m.without == keptDisks)
	s.stages[w] = oldList
}

// reseed is the authority's cure for an empty witness that no quorum can refill.
// It gets the newest list, and a head that no history holds.
func (m *model) reseed(s *state, w int) {
	if !s.empty.has(w) {
		return
	}
	m.forget(s, w)
	s.empty.put(w, false)
	if s.issued && m.without != seededList {
		s.stages[w] = bothLists
	}
	s.log.heads.put(w, m.without == seededConflict)
}

// The ledger.

// outage is the first block after a majority has been down. The replicas cannot tell whether their disks are old.
func (m *model) outage(s *state) {
	if m.without != doubt && (m.without != wholeWait || s.log.wait == 0) {
		s.log.wait = m.window
	}
	s.log.firm = s.log.firm && m.without != storedConflict
	s.signed = s.signed && m.without == signedBoots
	if m.without != answeredBoots {
		s.answered, s.late.current = 0, false
	}
	s.ticks, s.fooled, s.recent = 0, false, false
	s.filled = m.without == lateFilling
	s.renewed = m.without == keptNotice
}

// image leaves out what the next outage will overwrite, which makes the search smaller.
func (m *model) image(h history) history {
	if m.without != wholeWait {
		h.wait = 0
	}
	return h
}

// restore puts an image back with no flag. The disks that it replaces may be kept as an image in their turn.
func (m *model) restore(s *state, i int, keepPresent bool) {
	present := s.log
	if s.log = s.images[i]; keepPresent {
		s.images[i] = m.image(present)
	}
	s.shown = false
	m.outage(s)
}

func (m *model) conflict(s *state) {
	s.shown = m.signs
	if !s.log.firm && (s.log.wait > 0 || m.without != lateConflicts) {
		s.log.wait, s.log.firm, s.recent = m.window, true, false
		if m.without != answersAfterAConflict {
			s.answered, s.late.current = 0, false
		}
	}
}

// excuse ends the wait on the witnesses' answers.
func (m *model) excuse(s *state) {
	if m.vouched(s) && (!s.log.firm || m.without == firmToWitnesses) {
		s.log.wait, s.log.firm, s.ticks = 0, false, 0
	}
}

// sign ends the wait on the authority's word, which may be mistaken.
func (m *model) sign(s *state, anew bool) {
	if !m.signs || s.log.wait == 0 || !anew && !s.signed || s.log.firm && m.without != firmToAuthority {
		return
	}
	s.signed = m.without == signedBoots // In the design it is of no use once the wait has ended.
	s.fooled = anew && s.made && s.log.effects&accounted == 0
	s.log.wait, s.log.firm, s.ticks = 0, false, 0
}

func (m *model) tick(s *state) {
	if s.log.wait == 0 {
		return
	}
	var gained effects
	if s.ticks = min(s.ticks+1, m.window); s.ticks == m.window {
		gained = newKey // This is an assumption, as it is today: an owner repeats a lost rekey within a window.
	}
	if s.log.wait--; s.log.wait == 0 {
		gained |= accounted
		if s.filled = m.without != filling; s.filled {
			gained |= fullBucket
		}
		if s.renewed = s.log.firm || m.without != newNotice; s.renewed {
			gained |= fairNotice
		}
		s.log.firm, s.ticks, s.shown, s.fooled = false, 0, false, false
	}
	if s.made {
		s.log.effects |= gained
	}
}

func (m *model) enter(s *state, next stage) {
	s.log.stage, s.recent = next, s.recent && m.without == oneStage
	if m.without != witnessedChange {
		s.answered, s.late.current = 0, false
	}
}

// advance takes the next step of the change of the witnesses.
func (m *model) advance(s *state) {
	switch {
	case m.change && s.log.stage == oldList:
		s.issued = true
		m.enter(s, bothLists)
	case s.log.stage == bothLists && m.quorum(s.answered, bothLists, max(m.w, m.r)):
		m.enter(s, newList)
	}
}

// makeBlock commits the watched block.
func (m *model) makeBlock(s *state) {
	if !s.made {
		s.made, s.recent, s.madeAt, s.log.effects = true, true, s.log.stage, allEffects
	}
}
