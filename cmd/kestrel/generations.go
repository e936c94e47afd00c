package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/upkeep"
)

type generationsCmd struct {
	Expect   chain.Key `arg:"" optional:"" name:"address" help:"The address of a new key, which must hold a place."`
	Replicas []string  `required:"" placeholder:"ADDR" help:"The public ports of all the replicas."`
	caFlag
	jsonFlag
}

// Help is kong's hook for a longer description.
func (*generationsCmd) Help() string {
	return "It works while the chain is halted. It exits 0 only if every replica answers, and knows of the newest key for every place. " +
		"After a replacement, name the new key: replicas that have not heard of it agree on the old one."
}

func (c *generationsCmd) Run(ctx context.Context) error {
	ledger, _, err := c.dial(c.Replicas)
	if err != nil {
		return err
	}
	defer ledger.Close()
	keys, err := upkeep.NewestKeys(ctx, ledger, c.Replicas)
	expected := func(k upkeep.NewestKey) bool { return k.Key == c.Expect.String() }
	if err == nil && c.Expect != (chain.Key{}) && !slices.ContainsFunc(keys, expected) {
		err = fmt.Errorf("%s holds no place; check that its replica runs, and reaches the others", c.Expect)
	}
	for _, k := range keys {
		_, printing := fmt.Fprintf(c.narration(), "replica %d: generation %d, key %s, known to %v\n", k.Replica, k.Generation, k.Key, k.KnownTo)
		err = cmp.Or(err, printing)
	}
	if c.JSON {
		return errors.Join(printJSON(keys), err)
	}
	return err
}
