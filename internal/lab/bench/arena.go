package bench

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/history"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// arena is a ledger whose first epoch has just closed on a workload, and liars
// who are about to claim it. Account 0 is the honest validator's.
type arena struct {
	ledger    *sparring.Ledger
	constants chain.Constants
	options   validator.Options
	dataDir   string
	closed    chain.Close
	liars     []*sparring.Liar
	playing   int // So many of them have begun.

	steps uint64
	span  chain.Span      // the true claim
	end   chain.StateRoot // by plain execution
}

var honestSecret = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// keyOf makes up an account's key. Only the honest validator ever signs.
func keyOf(account chain.Account) (key chain.Key) {
	if account == 0 {
		return chain.KeyOf(honestSecret)
	}
	binary.LittleEndian.PutUint32(key[:], uint32(account))
	return chain.Key(merkle.Pair(merkle.Hash(key), merkle.Hash{}))
}

func newArena(ctx context.Context, d Defence, dir string) (*arena, error) {
	epoch, err := d.Epoch(ctx)
	if err != nil {
		return nil, err
	}
	g, err := genesisOf(epoch, d.Accounts)
	if err != nil {
		return nil, err
	}
	a := &arena{constants: g.Constants, dataDir: filepath.Join(dir, "data")}
	if a.ledger, err = sparring.New(g); err != nil {
		return nil, err
	}
	a.ledger.Supply(epoch.Start)
	a.options = validator.Options{
		Seat: a.ledger.Seat(honestSecret), Disk: cache.Dir(a.dataDir), Cores: d.Cores,
		Log: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
	}
	if epoch.Inbox, err = a.fill(epoch.Inbox); err != nil {
		return nil, err
	}
	return a, a.recruit(ctx, d, epoch)
}

// genesisOf is a chain that starts where epoch does, at the reference
// constants. A shorter trace gets an epoch that is as much shorter.
func genesisOf(epoch machine.Epoch, accounts int) (*genesis.Genesis, error) {
	c := chain.Reference()
	c.TraceBits, c.EpochBlocks = epoch.Bits, (c.EpochBlocks-1)>>(32-epoch.Bits)+1
	return genesisWith(c, guest.ELF(), epoch, accounts)
}

func genesisWith(c chain.Constants, file []byte, epoch machine.Epoch, accounts int) (*genesis.Genesis, error) {
	g := &genesis.Genesis{Name: "bench", Constants: c, Program: epoch.Program, Start: epoch.Start.Root(), Guest: file}
	balances := make([]byte, 8*accounts)
	epoch.Start.Read(abi.Balances, balances)
	for i := range chain.Account(accounts) {
		g.Accounts = append(g.Accounts, genesis.Account{Key: keyOf(i), Ledger: 1 << 20, Kestrel: binary.LittleEndian.Uint64(balances[8*i:])})
	}
	g.Seats = []genesis.Seat{{Account: 0, Stake: c.Bond}}
	for i := range chain.Account(c.Seats - 1) {
		g.Seats = append(g.Seats, genesis.Seat{Account: i + 1, Stake: c.ClaimQuota * c.Bond})
	}
	return g, g.Finalize()
}

// fill sends the messages evenly over the epoch, and returns those that the
// ledger admitted, in its order.
func (a *arena) fill(messages []merkle.Hash) ([]merkle.Hash, error) {
	blocks := int(a.constants.EpochBlocks)
	admitted := make([]merkle.Hash, 0, len(messages))
	for i := range blocks {
		for _, chunk := range messages[i*len(messages)/blocks : (i+1)*len(messages)/blocks] {
			m := chain.ParseMessage(chunk)
			if reason := a.ledger.Offer(keyOf(m.From), moveOf(m)); reason != chain.OK {
				return nil, fmt.Errorf("the ledger refused a message: %w", reason)
			}
		}
		b, err := a.ledger.Commit()
		if err != nil {
			return nil, err
		}
		for _, m := range b.Outcome.Messages {
			admitted = append(admitted, m.Chunk())
		}
		if b.Outcome.Closed != nil {
			a.closed = *b.Outcome.Closed
			a.ledger.Drain()
			return admitted, nil
		}
	}
	return nil, errors.New("the epoch did not close")
}

func moveOf(m chain.Message) chain.Move {
	switch m.Type() {
	case abi.Withdraw:
		return chain.Withdraw{To: keyOf(m.To), Amount: m.Amount}
	case abi.Transfer:
		return chain.Transfer{To: keyOf(m.To), Amount: m.Amount}
	}
	return chain.Call{Allowance: m.Allowance, Argument: m.Amount, Seed: m.Seed}
}

// recruit computes the true history, and from it the liars.
func (a *arena) recruit(ctx context.Context, d Defence, epoch machine.Epoch) error {
	h, err := history.New(epoch.Start, epoch.Program, history.Options{Bits: d.Bits, Streamed: a.constants.Streamed()})
	if err != nil {
		return err
	}
	defer h.Close()
	h.Append(epoch.Inbox)
	h.CloseInbox()
	end, _, err := epoch.Execute(ctx)
	if err := errors.Join(err, h.Wait(ctx)); err != nil {
		return err
	}
	a.steps, a.span, a.end = h.Steps(), h.Span(0, d.Bits), end.Root()

	random, chosen := rand.New(rand.NewPCG(d.Seed, 2)), map[uint64]bool{}
	for len(chosen) < d.Lies {
		chosen[random.Uint64N(h.HaltLeaf())] = true
	}
	positions, seats := slices.Sorted(maps.Keys(chosen)), int(a.constants.Seats)
	a.liars = make([]*sparring.Liar, d.Lies)
	var wg sync.WaitGroup
	for worker, workers := 0, runtime.GOMAXPROCS(0); worker < workers; worker++ {
		wg.Go(func() {
			for i := worker; i < d.Lies; i += workers {
				a.liars[i] = sparring.NewLiar(keyOf(chain.Account(1+i%(seats-1))), a.constants, a.closed, h, positions[i])
			}
		})
	}
	wg.Wait()
	return nil
}
