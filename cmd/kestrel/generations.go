package main

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
)

type generationsCmd struct {
	Replicas []string `required:"" placeholder:"ADDR" help:"The public ports of all the replicas."`
	caFlag
	jsonFlag
}

// Help is kong's hook for a longer description.
func (*generationsCmd) Help() string {
	return "It works while the chain is halted. It exits 0 only if every replica answers, and knows of the newest key for every place."
}

// placeHolder is the newest key of one place, and the replicas that have heard of it.
type placeHolder struct {
	Replica    uint64   `json:"replica"`
	Generation uint32   `json:"generation"`
	Key        string   `json:"key"`
	KnownTo    []uint64 `json:"known_to"`
}

func (c *generationsCmd) Run(ctx context.Context) error {
	ledger, _, err := c.dial(c.Replicas)
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	answers, failures := make([]*api.ReplicaResponse, len(c.Replicas)), make([]error, len(c.Replicas))
	var asking sync.WaitGroup
	for i := range c.Replicas {
		asking.Go(func() { answers[i], failures[i] = ledger.Pin(i).Replica(ctx) })
	}
	asking.Wait()

	holders := newestHolders(answers)
	for _, h := range holders {
		fmt.Fprintf(c.narration(), "replica %d: generation %d, key %s, known to %v\n", h.Replica, h.Generation, h.Key, h.KnownTo)
	}
	if c.JSON {
		if err := printJSON(holders); err != nil {
			return err
		}
	}
	for i, err := range failures {
		if err != nil {
			return fmt.Errorf("%s does not answer, and may know of other keys: %w", c.Replicas[i], err)
		}
	}
	for _, h := range holders {
		if len(h.KnownTo) < int(answers[0].Replicas) {
			return fmt.Errorf("not every replica knows of replica %d's newest key; list them all in --replicas, and check that they reach each other", h.Replica)
		}
	}
	return nil
}

// newestHolders sums up the replicas' answers, of which some may be nil.
func newestHolders(answers []*api.ReplicaResponse) (holders []*placeHolder) {
	for _, a := range answers {
		for _, told := range a.GetHolders() {
			i := slices.IndexFunc(holders, func(h *placeHolder) bool { return h.Replica == told.Replica })
			if i < 0 {
				i, holders = len(holders), append(holders, &placeHolder{Replica: told.Replica})
			}
			h := holders[i]
			if told.Generation > h.Generation {
				h.Generation, h.Key, h.KnownTo = told.Generation, told.Key, nil
			}
			if told.Generation == h.Generation && told.Key == h.Key && !slices.Contains(h.KnownTo, a.Id) {
				h.KnownTo = append(h.KnownTo, a.Id)
			}
		}
	}
	slices.SortFunc(holders, func(a, b *placeHolder) int { return int(a.Replica) - int(b.Replica) })
	return holders
}
