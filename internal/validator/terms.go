package validator

import (
	"context"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// terms are the constants and the guest under which an epoch is executed and played.
type terms struct {
	constants chain.Constants
	program   trace.Program
}

// termsOf returns the terms with a hash, which is zero for those of the genesis.
func (v *Validator) termsOf(ctx context.Context, manifest *genesis.Genesis, hash chain.Hash) (*terms, error) {
	if hash != (chain.Hash{}) {
		<-ctx.Done()
		return nil, fmt.Errorf("fetching the terms %s: %w", hash, ctx.Err())
	}
	return &terms{manifest.Constants, manifest.Program}, nil
}
