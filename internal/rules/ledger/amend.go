package ledger

import "github.com/kestrel-bridge/kestrel/chain"

// amendments is among the counters. Nothing that it points to ever changes.
type amendments struct {
	enacted []enacted // The first are the terms of the genesis.
}

type enacted struct {
	chain.Enactment
	terms *chain.Terms
}

func (a *amendments) enactedFor(epoch uint64) enacted {
	i := len(a.enacted) - 1
	for a.enacted[i].Since > epoch {
		i--
	}
	return a.enacted[i]
}

// Terms are those of the open epoch. They are for reading only.
func (l *Ledger) Terms() *chain.Terms { return l.TermsOf(l.OpenEpoch()) }

// TermsOf returns the terms of any epoch that has opened, even a pruned one.
func (l *Ledger) TermsOf(epoch uint64) *chain.Terms { return l.enactedFor(epoch).terms }

// Played returns the constants of the closed epochs that are not yet recorded. Games, bonds and agreements go by them.
func (l *Ledger) Played() chain.Constants { return l.TermsOf(l.OpenEpoch() - 1).Constants }
