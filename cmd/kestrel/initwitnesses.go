package main

import (
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

func (c *initCmd) witnessesFor(l setup.Layout, p setup.Plan) ([]string, error) {
	switch {
	case len(c.Witnesses) == 0:
		return l.UsualWitnesses(l.IsTrial(c.Trial)), nil
	case !p.Constants.Witnessed():
		return nil, errors.New("only a continuous chain of rules 5 can have them")
	case !p.MayHaveWitnesses():
		return nil, errors.New("only the authority's key can name them, so leave this out, and run kestrel witnesses name once the chain is founded")
	}
	return c.Witnesses, witness.CheckAddresses(c.Witnesses)
}

func explainWitnesses(c chain.Constants, written []setup.Listing) {
	if !c.Witnessed() {
		return
	}
	fmt.Println()
	if len(written) == 0 {
		fmt.Println("This chain has no witnesses yet, so payouts wait a window after each power cut. Once it runs, give it some with kestrel witnesses name.")
	} else if len(written) < 3 {
		fmt.Println("With fewer than three witnesses, no block is witnessed while one is down. --witnesses names more.")
	}
	fmt.Println(setup.WitnessWarning)
}
