package validator

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/defence"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

// rulebook gives the terms of any epoch: the constants, the guest, and the image if the epoch installs one.
type rulebook struct {
	manifest *genesis.Genesis
	cache    *terms.Cache
}

var errImpossibleTerms = errors.New("no ledger would have taken those terms")

// of returns the terms of an epoch, given some that were in force once it had opened.
// A thief's head can name any terms at all, so it holds them to what the machine needs.
func (b rulebook) of(ctx context.Context, inForce chain.Enactment, epoch uint64) (terms.Epoch, error) {
	t, err := b.cache.Of(ctx, inForce, epoch)
	if err != nil || t.Enactment == (chain.Enactment{}) {
		return t, err
	}
	first, tooLong := b.manifest.Constants, func(p trace.Piece) bool { return len(p.Data) > chain.PieceSize }
	_, err = machine.Decode(new(machine.State), t.Program)
	tooMuchCode := t.Program.DataStart > max(abi.Balances, b.manifest.Program.DataStart)
	raised := t.Constants.TraceBits > first.TraceBits && t.Constants.Kernel() && !first.Kernel()
	otherLength := t.Constants.TraceBits != first.TraceBits && !raised
	if err != nil || tooMuchCode || t.Validate() != nil || slices.ContainsFunc(t.Install, tooLong) || otherLength || t.Constants.BlockTime != first.BlockTime {
		return terms.Epoch{}, errImpossibleTerms
	}
	return t, nil
}

// namedTerms are those of the oldest unconfirmed epoch, those of the open one, and those that have been announced.
type namedTerms struct {
	played     chain.Enactment
	open, next chain.Hash
}

// keepTerms fetches the terms that the agenda names, for the status and the alerts. Each run fetches its own.
func (f *follower) keepTerms() {
	said, _ := f.agenda.inputs(f.agenda.Confirmed + 1)
	named, book := namedTerms{said.terms, f.agenda.OpenTerms.Terms, f.agenda.NextTerms}, f.rulebook
	if named == f.namedTerms || !f.maySpawn() {
		return
	}
	if f.namedTerms = named; f.stopTerms != nil {
		f.stopTerms()
	}
	f.stopTerms = f.spawn(func(ctx context.Context) func() error {
		played, err := book.of(ctx, named.played, named.played.Since+1)
		coming, newest := book.cache.Named(ctx, cmp.Or(named.next, named.open)) // No amendment lowers the rules.
		if newest != nil || coming.Constants.Validate() != nil {                // A thief's head can name any.
			coming = nil
		}
		return func() error {
			if err == nil {
				f.constants = &played.Constants
				f.checkBudget(played.Terms, coming)
			}
			if f.tooOld = nil; errors.Is(newest, wire.ErrVersion) {
				f.tooOld = newest
				f.log.Error("ALARM: upgrade this validator, which can neither claim nor endorse an epoch of the amended terms", "error", newest)
			}
			return nil
		}
	})
}

// checkBudget only warns of terms that leave it no time to recover, since a validator that stopped would let the lie win.
func (f *follower) checkBudget(all ...*chain.Terms) {
	f.defences.Report(f.log, defence.Recovery, params.CheckBudget(f.manifest, len(f.seat.Sources()), all...))
}
