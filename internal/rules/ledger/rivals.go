package ledger

// RivalClaims counts the claims beyond the first of each game. No rule reads it.
func (l *Ledger) RivalClaims() (n uint64) {
	for _, g := range l.games {
		n += uint64(max(len(g.claims)-1, 0))
	}
	return n
}
