// Package solvency finds out whether the escrow covers the balances that the built-in guest took over from a raw one.
//
// A deposit under the built-in guest needs no watcher, since that guest makes no money. But it honours what an earlier guest has
// made, and the ledger learns of that only when somebody withdraws it. The replicas keep a recorded state, so they add up its balances.
// The built-in guest never changes the gap between those and the escrow, so one sum is enough, and only top-ups need be followed.
package solvency

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"math/big"
	"sync/atomic"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Auditor keeps one replica's finding up to date. Set its exported fields first.
type Auditor struct {
	Applied  *applied.Chain
	ReadPart func(parts.ID) (packed []byte, ok bool)
	Log      *slog.Logger

	last atomic.Pointer[finding]
}

// finding is by how much the balances exceed the escrow after a block.
type finding struct {
	since   uint64 // the first epoch after the raw guest
	height  uint64
	lacking *big.Int
}

// Lacking is what the escrow lacks to cover the balances that a raw guest has left to the built-in one. It is 0 on any other chain.
// It is not known until a state from after the raw guest has been recorded and read, and never after an unknown kernel. The caller holds the ledger's lock.
func (a *Auditor) Lacking(l *ledger.Ledger) (cents uint64, known bool) {
	since := takenOver(l)
	switch f := a.last.Load(); {
	case ranUnknownKernel(l):
		return 0, false
	case since == 0:
		return 0, true
	case f == nil || f.since != since:
		return 0, false
	case f.lacking.Sign() <= 0:
		return 0, true
	case f.lacking.IsUint64():
		return f.lacking.Uint64(), true
	}
	return math.MaxUint64, true
}

// takenOver is the epoch from which the built-in guest has run in the place of a raw one. It is 0 if it is not in force, or has always been.
func takenOver(l *ledger.Ledger) (since uint64) {
	for epoch := l.OpenEpoch(); guest.IsBuiltIn(l.TermsOf(epoch).Guest); epoch = since - 1 {
		if since = l.EnactmentOf(epoch).Since; since == 0 {
			break
		}
	}
	return since
}

// ranUnknownKernel reports whether the chain has had a kernel that no release vouches for. Every later one honours what that has made,
// in any asset and in applications' holdings too. Only a watcher reads those, so a replica cannot say that the escrows cover them.
func ranUnknownKernel(l *ledger.Ledger) bool {
	for epoch := l.OpenEpoch(); l.TermsOf(epoch).Constants.Kernel(); {
		since := l.EnactmentOf(epoch).Since
		if known := guest.IsKernel(l.TermsOf(epoch).Guest); !known || since == 0 {
			return !known
		}
		epoch = since - 1
	}
	return false
}

// Run follows the blocks until ctx ends.
func (a *Auditor) Run(ctx context.Context) error {
	for failing := false; ; {
		_, next := a.Applied.Head.Get()
		err := a.update(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			a.Log.Warn("cannot yet tell whether the escrow covers the balances, so a deposit needs a watcher", "error", err)
		}
		failing = err != nil
		select {
		case <-next:
		case <-ctx.Done():
			return nil
		}
	}
}

// position is what the ledger says after one block.
type position struct {
	since, height, escrow uint64
	inDebt                bool
	recorded              ledger.Epoch
}

func (a *Auditor) update(ctx context.Context) (err error) {
	var now position
	a.Applied.Look(func(l *ledger.Ledger) {
		now = position{since: takenOver(l), height: l.Height(), escrow: l.Totals().Escrow, inDebt: l.InDebt()}
		now.recorded, _ = l.Epoch(l.RecordedEpoch())
	})
	f := a.last.Load()
	switch {
	case now.since == 0 || now.inDebt || now.recorded.Number+1 < now.since: // Debts raise their own alarm, and a write-off narrows the gap.
		f = nil
	case f == nil || f.since != now.since:
		f, err = a.measure(ctx, now)
	case f.lacking.Sign() > 0:
		f, err = a.followTopUps(ctx, *f, now.height)
	}
	a.last.Store(f)
	return err
}

// measure sets the recorded balances against the escrow, less what later epochs have put into it and taken out.
func (a *Auditor) measure(ctx context.Context, now position) (*finding, error) {
	lacking, err := a.sumBalances(now.recorded.End)
	if err != nil {
		return nil, err
	}
	subtract(lacking, now.escrow)
	err = a.eachBlock(ctx, now.recorded.ClosedAt+1, now.height, func(b *chain.Block) {
		for _, m := range b.Outcome.Messages {
			if m.Type() == abi.Deposit {
				add(lacking, m.Amount)
			}
		}
		for _, p := range b.Outcome.Payouts {
			if p.Epoch > now.recorded.Number && (p.Paid() || p.Status == chain.Owed) {
				subtract(lacking, p.Amount)
			}
		}
		for _, r := range b.Outcome.Refunds {
			if r.Epoch > now.recorded.Number {
				subtract(lacking, r.Amount)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return &finding{now.since, now.height, lacking}, nil
}

// followTopUps returns nil, so that the gap is measured again, if debts have come and gone meanwhile.
func (a *Auditor) followTopUps(ctx context.Context, f finding, height uint64) (*finding, error) {
	lacking, hadDebts := new(big.Int).Set(f.lacking), false
	err := a.eachBlock(ctx, f.height+1, height, func(b *chain.Block) {
		hadDebts = hadDebts || b.Outcome.Debts.Oldest > 0
		for _, e := range b.Entries {
			if pay, ok := e.Move.(chain.Pay); ok && pay.To == chain.Escrow {
				subtract(lacking, pay.Amount)
			}
		}
	})
	if err != nil || hadDebts {
		return nil, err
	}
	return &finding{f.since, height, lacking}, nil
}

func (a *Auditor) eachBlock(ctx context.Context, first, last uint64, visit func(*chain.Block)) error {
	for height := first; height <= last && ctx.Err() == nil; height++ {
		b, err := a.Applied.Archive.Block(height)
		if err != nil {
			return err
		}
		visit(b)
	}
	return ctx.Err()
}

// The table of balances must begin and end with a part, or this does not compile.
const _ = -uint(abi.Balances%parts.Span + 8*abi.MaxAccounts%parts.Span)

func (a *Auditor) sumBalances(root chain.StateRoot) (*big.Int, error) {
	data, err := a.read(parts.IndexOf(root))
	if err != nil {
		return nil, err
	}
	index, err := parts.DecodeIndex(root, data)
	if err != nil {
		return nil, err
	}
	sum := new(big.Int)
	for _, e := range index.Entries {
		if at := uint64(e.Place) * parts.Span; at < abi.Balances || at >= abi.Balances+8*abi.MaxAccounts {
			continue
		}
		if data, err = a.read(e.ID()); err == nil {
			data, err = parts.Memory(data)
		}
		if err != nil {
			return nil, err
		}
		for ; len(data) > 0; data = data[min(8, len(data)):] {
			var word [8]byte // A part leaves out the zeros at its end.
			copy(word[:], data)
			add(sum, binary.LittleEndian.Uint64(word[:]))
		}
	}
	return sum, nil
}

func (a *Auditor) read(id parts.ID) ([]byte, error) {
	packed, ok := a.ReadPart(id)
	if !ok {
		return nil, fmt.Errorf("this replica lacks %s", id)
	}
	return partclient.Unpack(id, packed)
}

func add(sum *big.Int, cents uint64)      { sum.Add(sum, new(big.Int).SetUint64(cents)) }
func subtract(sum *big.Int, cents uint64) { sum.Sub(sum, new(big.Int).SetUint64(cents)) }
