package api

import (
	"cmp"
	"fmt"
	"strings"
)

// Describe says in a clause how far a ledger of some height is witnessed, and names each witness that does not follow it.
func (w *Witnessing) Describe(height uint64) string {
	var clauses []string
	switch {
	case w.GetList() == 0:
		clauses = append(clauses, "no list of witnesses is in force")
	case w.Witnessed == 0:
		clauses = append(clauses, "no block is known to be witnessed")
	default:
		clauses = append(clauses, fmt.Sprintf("block %d of %d is witnessed, under list %d", w.Witnessed, height, w.List))
	}
	if w.GetChanging() {
		clauses = append(clauses, fmt.Sprintf("list %d is replacing the one before", w.List))
	}
	for _, one := range w.GetWitnesses() {
		if one.Why != "" {
			clauses = append(clauses, cmp.Or(one.Name, one.Key)+": "+one.Why)
		}
	}
	return strings.Join(clauses, "; ")
}
