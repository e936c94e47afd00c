package upkeep

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/client"
)

// NewestKey is the newest key of one place, and the replicas that have heard of it.
type NewestKey struct {
	Replica    uint64   `json:"replica"`
	Generation uint32   `json:"generation"`
	Key        string   `json:"key"`
	KnownTo    []uint64 `json:"known_to"`
}

// NewestKeys sums up what the replicas at some addresses know of each other's keys. It comes
// with an error unless every replica has answered, and knows of the newest key for every place.
func NewestKeys(ctx context.Context, ledger *client.Client, addrs []string) (keys []NewestKey, _ error) {
	answers, failures := survey(ctx, ledger)
	for _, a := range answers {
		for _, told := range a.Holders {
			i, known := slices.BinarySearchFunc(keys, told.Replica, func(k NewestKey, replica uint64) int { return cmp.Compare(k.Replica, replica) })
			if !known {
				keys = slices.Insert(keys, i, NewestKey{Replica: told.Replica})
			}
			k := &keys[i]
			if told.Generation > k.Generation {
				k.Generation, k.Key, k.KnownTo = told.Generation, told.Key, nil
			}
			if told.Generation == k.Generation && told.Key == k.Key && !slices.Contains(k.KnownTo, a.Id) {
				k.KnownTo = append(k.KnownTo, a.Id)
			}
		}
	}
	for i, err := range failures {
		if err != nil {
			return keys, fmt.Errorf("%s does not answer, and may know of other keys: %w", client.Redacted(addrs[i]), err)
		}
	}
	for _, k := range keys {
		if len(k.KnownTo) < int(answers[0].Replicas) {
			return keys, fmt.Errorf("not every replica knows of replica %d's newest key; list them all in --replicas, and check that they reach each other", k.Replica)
		}
	}
	return keys, nil
}
