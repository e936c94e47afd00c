package drill

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/council"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// amend plays the council, which is the authority, for one of the scenario's amendments.
func (d *director) amend(number int) error {
	a := d.Amends[number]
	for !d.hasEnacted(uint64(number)) || a.Repair && d.debts() == 0 {
		if !wait.For(d.ctx, pollTime) {
			return nil
		}
	}
	p, err := council.Begin(d.ctx, d.direct)
	if err != nil {
		return err
	}
	p.Terms.Constants = a.Constants
	if a.Stipend > 0 {
		p.Terms.Defenders, p.Terms.Stipend = d.honestOwners(), a.Stipend
	}
	if a.Repair {
		p.Terms.WriteOff = []chain.Key{chain.KeyOf(d.robber(greedyThief))}
	}
	if a.BringsKernel() {
		err = p.InstallKernel()
	} else if a.ELF != nil {
		err = p.Install(a.ELF)
		p.ClearScratch()
		p.Terms.NoData = number+1 == d.Robbed() // The faulty guest takes data for a call.
	}
	if err = errors.Join(err, p.Check(), p.Ballot().Sign(d.layout.Secrets[setup.AuthorityKey])); err == nil {
		err = p.Announce(d.ctx, d.direct)
	}
	if err != nil {
		return fmt.Errorf("amendment %d: %w", p.Serial, err)
	}
	changes := phrase.Changes(cmp.Or(p.InForce, d.genesis.Terms()), p.Terms)
	d.narrator.say(d.height(), ledger, "amendment %d is announced. %s", p.Serial, strings.Join(changes, " "))
	return nil
}

func (d *director) hasEnacted(amendments uint64) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.amended.Serial == amendments && d.amended.Pending == chain.Hash{}
}

// followAmendments takes the next block. It is called with the lock held.
func (d *director) followAmendments(b *chain.Block) {
	d.followDebts(b)
	before := d.amended.InForce
	if d.amended = b.Outcome.Amended; d.amended.InForce == before {
		return
	}
	epoch := d.amended.InForce.Since
	d.narrator.say(b.Height, ledger, "epoch %d opens under amendment %d", epoch, d.amended.Serial)
	if d.flow != nil {
		epoch = 1
	}
	d.fire(cue{epoch, scenario.NewTerms})
	if d.Amends[d.amended.Serial-1].ELF != nil {
		d.fire(cue{epoch, scenario.NewGuest})
	}
}
