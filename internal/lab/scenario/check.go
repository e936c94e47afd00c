package scenario

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/flood"
	"github.com/kestrel-bridge/kestrel/internal/lab/load"
)

func (s *Scenario) checkMarket(d *document) error {
	const others = 1 << 13 // accounts of validators, stuffers and providers
	switch room := max(abi.MaxAccounts-others-s.Accounts, 0); {
	case s.Providers.Count > maxProviders:
		return d.errorf("providers.count", "is %d; there can be at most %d", s.Providers.Count, maxProviders)
	case s.Providers.Hostile > maxProviders:
		return d.errorf("providers.hostile", "is %d; there can be at most %d", s.Providers.Hostile, maxProviders)
	case s.Providers.CapitalShare > maxCapitalShare:
		return d.errorf("providers.capital_share", "is %v; it can be at most %d", s.Providers.CapitalShare, maxCapitalShare)
	case s.Stuffing.Tip > load.MaxTip:
		return d.errorf("stuffing.tip", "is %d; it can be at most %d cents", s.Stuffing.Tip, load.MaxTip)
	case s.Stuffing.Accounts > room:
		return d.errorf("stuffing.accounts", "is %d, but beside the users there is room for only %d", s.Stuffing.Accounts, room)
	}
	return nil
}

func (s *Scenario) checkLoad(d *document) error { return d.locate(s.LoadPlan().Validate()) }

func (s *Scenario) checkAttacks(d *document) error {
	if s.Validators.Twins && s.Validators.Honest != 2 {
		return d.errorf("validators.twins", "needs honest = 2")
	}
	if s.Validators.RoundTrip < 0 {
		return d.errorf("validators.round_trip_s", "must not be negative")
	}
	if s.Validators.HonestCores == 0 {
		return d.errorf("validators.honest_cores", "must be 1 or more")
	}
	for i, a := range s.Attacks {
		if a.NeedsSwitch() && (s.Preset != Continuous || !slices.ContainsFunc(s.Amends, func(a Amend) bool { return a.Guest != "" })) {
			return d.errorf(member(item("attack", i), "lie_kind"), "old_guest and new_guest need a continuous chain, and an [[amend]] with a guest")
		}
		if err := s.checkEpoch(d, item("attack", i), a.Epoch); err != nil {
			return err
		}
	}
	return d.locate(s.AttackPlan().Validate())
}

func (s *Scenario) checkEpoch(d *document, table string, epoch uint64) error {
	if epoch < 1 || epoch > uint64(s.Epochs) {
		return d.errorf(member(table, "epoch"), "is %d, but the epochs run from 1 to %d", epoch, s.Epochs)
	}
	return nil
}

func (s *Scenario) checkCensors(d *document) error {
	for i, c := range s.Censors {
		table := item("censor", i)
		if c.BudgetShare > 1 {
			return d.errorf(member(table, "budget_share"), "is %v; shares run from 0 to 1", c.BudgetShare)
		}
		if err := s.checkEpoch(d, table, c.Epoch); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scenario) checkFloods(d *document) error {
	for i, f := range s.Floods {
		table := item("flood", i)
		switch {
		case len(f.How) == 0:
			return d.errorf(member(table, "how"), "names no kind of flood")
		case f.Hosts < 1 || f.Hosts > flood.MaxHosts:
			return d.errorf(member(table, "hosts"), "is %d; there can be from 1 to %d", f.Hosts, flood.MaxHosts)
		case f.At != nil && f.At.Role != Leader:
			return d.errorf(member(table, "at"), "can be only leader; leave it out to flood every replica")
		case f.For <= 0 && d.has(member(table, "for_s")):
			return d.errorf(member(table, "for_s"), "must be more than 0; leave it out to flood until the epoch is paid")
		}
		if err := s.checkEpoch(d, table, f.Epoch); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scenario) checkFaults(d *document) error {
	for i, f := range s.Faults {
		table := item("fault", i)
		switch {
		case !d.has(member(table, "action")):
			return d.errorf(member(table, "action"), "is missing")
		case len(f.Who) == 0:
			return d.errorf(member(table, "who"), "names nobody")
		case f.Action.Rekeys() && slices.ContainsFunc(f.Who, func(w Who) bool { return w.Role == Provider || w.Role == Honest && f.Action == RekeyLive }):
			return d.errorf(member(table, "who"), "must name replicas or, for rekey, honest validators")
		case f.Action == NextKey && (len(f.Who) > 1 || !f.HitsHonest()):
			return d.errorf(member(table, "who"), "must name one honest validator for next_key, which its twin gets too")
		case f.Action == Drop && slices.ContainsFunc(f.Who, func(w Who) bool { return w.Role != Leader && w.Role != Follower }):
			return d.errorf(member(table, "who"), "must name replicas for drop; cut_off takes any node")
		case len(f.Calls) > 0 && !f.Action.Hangs():
			return d.errorf(member(table, "calls"), "goes only with an action that hangs calls")
		case f.Flush < 0 || f.Flush > 0 && f.Action != SlowDisk:
			return d.errorf(member(table, "flush_s"), "must be positive, and goes only with slow_disk")
		case f.After < 0:
			return d.errorf(member(table, "after_s"), "is negative")
		case f.For < 0:
			return d.errorf(member(table, "for_s"), "is negative")
		case f.For > 0 && f.ForBudget > 0:
			return d.errorf(member(table, "for_budget"), "give either for_s or for_budget")
		}
		for j, who := range f.Who {
			if who.Role == Honest && who.Number > s.Validators.Honest {
				return d.errorf(item(member(table, "who"), j), "there is no %s, since validators.honest is %d", who, s.Validators.Honest)
			}
			if who.Role == Provider && who.Number > s.Providers.Count {
				return d.errorf(item(member(table, "who"), j), "there is no %s, since providers.count is %d", who, s.Providers.Count)
			}
		}
		if err := s.checkEpoch(d, table, f.Epoch); err != nil {
			return err
		}
	}
	return nil
}
