// Package terms finds the terms of any epoch, for a node that has no ledger of its own.
//
// A head or a block names the terms in force by their hash. Those name the terms before them, and the
// pieces of their image. So all of it can be fetched from anyone, and checked.
package terms

import (
	"context"
	"crypto/sha256"
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Fetch downloads a part.
type Fetch func(context.Context, parts.ID) ([]byte, error)

// Cache keeps what it has used last, since a council can announce other terms in every block. It is safe for concurrent use.
type Cache struct {
	first   *chain.Terms
	fetch   Fetch
	fetched *lru.Cache[chain.Hash, []byte]
	follows *lru.Cache[chain.Hash, chain.Enactment] // It has the Follows of the terms that were read last.
}

// NewCache takes the terms of the genesis. On a chain that was never amended, it fetches nothing.
func NewCache(first *chain.Terms, fetch Fetch) *Cache {
	fetched, _ := lru.New[chain.Hash, []byte](8 * chain.MaxPieces) // It fails only for a size of 0.
	follows, _ := lru.New[chain.Hash, chain.Enactment](8 * chain.MaxPieces)
	return &Cache{first, fetch, fetched, follows}
}

// Epoch is how one epoch is executed and played.
type Epoch struct {
	*chain.Terms
	Enactment chain.Enactment // It is zero for the terms of the genesis.
	Install   trace.Image     // It is empty unless this epoch installs a guest.
}

// Of returns the terms of an epoch, given those that were in force at any time after it opened.
// The error is wire.ErrVersion if those need a later release.
func (c *Cache) Of(ctx context.Context, inForce chain.Enactment, epoch uint64) (Epoch, error) {
	t, err := c.Named(ctx, inForce.Terms)
	for err == nil && inForce.Since > epoch {
		inForce = t.Follows
		t, err = c.Named(ctx, inForce.Terms)
	}
	switch {
	case err != nil:
		return Epoch{}, err
	case len(t.Image) > chain.MaxPieces:
		return Epoch{}, fmt.Errorf("no ledger would have taken an image of %d pieces", len(t.Image))
	}
	e := Epoch{Terms: t, Enactment: inForce}
	if inForce.Since < epoch {
		return e, nil
	}
	for _, p := range t.Image {
		data, err := c.preimage(ctx, p.Hash)
		if err != nil {
			return Epoch{}, err
		}
		e.Install = append(e.Install, trace.Piece{Address: p.Address, Data: data})
	}
	if t.Clears() {
		e.Install = e.Install.Clearing()
	}
	return e, nil
}

// Named returns the terms that have a hash, or those of the genesis if it is zero.
func (c *Cache) Named(ctx context.Context, hash chain.Hash) (*chain.Terms, error) {
	if hash == (chain.Hash{}) {
		return c.first, nil
	}
	text, err := c.preimage(ctx, hash)
	if err != nil {
		return nil, err
	}
	t, err := chain.ParseTerms(text)
	if err == nil {
		c.follows.Add(hash, t.Follows)
	}
	return t, err
}

// KnownSame reports whether Of is known to give an epoch the same terms from a as from b. It fetches nothing.
func (c *Cache) KnownSame(a, b chain.Enactment, epoch uint64) bool {
	return a == b || c.rewound(a, epoch) == c.rewound(b, epoch)
}

// rewound goes back towards the terms of an epoch, as far as terms have been read.
func (c *Cache) rewound(e chain.Enactment, epoch uint64) chain.Enactment {
	for e.Since > epoch {
		before, known := c.follows.Get(e.Terms)
		if !known {
			break
		}
		e = before
	}
	return e
}

func (c *Cache) preimage(ctx context.Context, hash chain.Hash) ([]byte, error) {
	if data, ok := c.fetched.Get(hash); ok {
		return data, nil
	}
	data, err := c.fetch(ctx, parts.TermsOf(hash))
	if err == nil && sha256.Sum256(data) != hash {
		err = parts.ErrFalse
	}
	if err != nil {
		return nil, fmt.Errorf("fetching %s of an amendment: %w", hash, err)
	}
	c.fetched.Add(hash, data)
	return data, nil
}
