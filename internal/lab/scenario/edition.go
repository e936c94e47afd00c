package scenario

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
)

// A continuous scenario is played on the chain that a founder would get. But what a file states always holds, so
// one that such a chain cannot play gets the built-in guest, or failing that the last edition without votes.

// chainKind is an edition, with the kernel or without.
type chainKind struct {
	rules  uint64
	kernel bool
}

func (k chainKind) String() string {
	if k.kernel {
		return "the kernel"
	}
	return fmt.Sprint("rules ", k.rules)
}

// chainsFor lists the kinds of chain to try, from the first choice to the last.
func chainsFor(d *document, guest Guest) []chainKind {
	if d.root["preset"] != "continuous" {
		return []chainKind{{}}
	}
	editions := slices.Compact([]uint64{chain.DefaultRules, chain.ProgressRules})
	table, _ := d.root["chain"].(map[string]any)
	later := amendsToKernel(d)
	needsKernel := !later && (len(guest.Apps) > 0 || d.has("load.apps") || d.has("load.assets") || d.has("listing") || d.has("chain.block_fuel"))
	if stated, ok := table["rules"].(int64); ok {
		editions = []uint64{uint64(max(stated, 0))}
	} else if needsKernel || d.has("chain.vote_ticks") {
		editions = []uint64{chain.KnownRules}
	}
	var kinds []chainKind
	for _, rules := range editions {
		if needsKernel || rules >= chain.KernelRules && !guest.Given && !later {
			kinds = append(kinds, chainKind{rules, true})
		}
		if !needsKernel {
			kinds = append(kinds, chainKind{rules, false})
		}
	}
	return kinds
}

// checkEdition refuses what means nothing on the chain that is being tried.
func (s *Scenario) checkEdition(d *document) error {
	if s.kernel && len(s.Images) == 0 && s.Load.Calls == load.Costliest {
		return d.errorf("load.calls", "only the built-in guest has a costliest call")
	}
	for i, g := range s.Attacks {
		if slices.Contains(g.Tactics, attack.VoteOnly) && !s.Chain.Voting() && !slices.ContainsFunc(s.Amends, func(a Amend) bool { return a.Constants.Voting() }) {
			return d.errorf(member(item("attack", i), "tactics"), "%s needs a chain with votes", attack.VoteOnly)
		}
	}
	return nil
}

// fitVotes gives the seats the longest grace that the window allows. If that is none, and the
// scenario takes no tick from the honest side, it first shrinks the budgets that are not stated.
func (s *Scenario) fitVotes(d *document, derive func(key string, constant *uint64, value uint64, why string)) {
	c := &s.Chain
	if !c.Voting() {
		return
	}
	fitted := *c
	unsafe := func() bool {
		if !d.has("chain.vote_ticks") {
			fitted.VoteTicks = 0
			fitted.VoteTicks = fitted.WithVotes().VoteTicks
		}
		return errors.Is(fitted.Validate(), chain.ErrUnsafe)
	}
	spends := len(s.Censors) > 0 || slices.ContainsFunc(s.Faults, func(f Fault) bool { return f.HitsHonest() || f.ForBudget > 0 })
	stated := d.has("chain.censorship_budget") || d.has("chain.absence_budget")
	for unsafe() && !spends && !stated && fitted.AbsenceBudget > 0 {
		fitted.AbsenceBudget--
		fitted.CensorshipBudget = min(fitted.CensorshipBudget, fitted.AbsenceBudget*3/4)
	}
	derive("censorship_budget", &c.CensorshipBudget, fitted.CensorshipBudget, "to fit the buckets of waiting")
	derive("absence_budget", &c.AbsenceBudget, fitted.AbsenceBudget, "to fit the buckets of waiting")
	derive("vote_ticks", &c.VoteTicks, fitted.VoteTicks, "the longest grace that the window allows")
}
