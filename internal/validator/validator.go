// Package validator is the honest player. It follows the ledger, executes each
// epoch while its messages arrive, claims the result, answers every lie, and
// pays the outbox. Without a key it is a watcher, which does all but the moves.
//
// It remembers nothing that matters. What it owes is a function of the ledger
// and the true history, worked out again after every block (package strategy), so a
// lost message, a failed replica and a crash are all mended the same way. The
// disk only saves time: a state is checked against the ledger's root before it
// is used (restore.go), and a move as the ledger will check it (truth.go).
//
// The decisions are pure: mirror.go and package strategy.
// One loop drives them (session.go). Beside it run the execution of epochs
// (execute.go), the working out and offering of moves (moves.go), the writing of
// states (store.go), their upload to the replicas (supply.go), the API (serve.go),
// and the verdicts that users ask for (verdicts.go).
package validator

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/explorer"
)

// Options are all that a Validator is given.
type Options struct {
	Genesis  *genesis.Genesis         // the manifest is enough
	Balances func() ([]uint64, error) // at genesis; asked for only if no later state can be had
	DataDir  string
	Secret   ed25519.PrivateKey // nil for a watcher
	Cores    int                // at least 1

	Ledger Ledger
	Seat   Seat               // nil for a watcher
	States []api.StatesClient // one for each replica, on connections that no move uses
	Log    *slog.Logger

	// PublicLedger, if set, is a client of the replicas' public ports, for the explorer.
	PublicLedger *client.Client
	// Wallet is what the wallet page is told.
	Wallet explorer.WalletConfig
	// Port is where Serve serves the API.
	Port *daemon.Port

	hangUp func() // closes the Seat, if Open dialled it
}

// Validator is a validator or a watcher. Its methods are safe for concurrent use.
//
// The goroutine that calls Run runs one session after another. The session's loop
// owns all that is known of the ledger and the game, and shows it to the others by
// replacing view. The handlers, the verdicts and watchSpeed only read that. The
// store has a lock of its own, and outlasts the sessions, so that a new one need
// not restore its state again.
type Validator struct {
	Options
	chain   chain.ID
	started time.Time
	store   *store

	verdicts verdicts

	view     wait.Latest[view]
	progress wait.Latest[func() float64] // of the history or the replay that is being computed
	alarm    wait.Latest[string]         // why the promises no longer hold, or empty

	// These are for the status and the metrics.
	sent, missed, recoveredAt atomic.Uint64
	replays                   replayCount
	uploaded                  atomic.Uint64 // parts that a replica stored
	rebuildTime               atomic.Int64  // the estimate, or 0 until there is a state

	// suspect is an epoch whose history has failed a check. Run's goroutine
	// changes it, and only between sessions.
	suspect uint64
}

// New returns a validator that has yet to run.
func New(o Options) *Validator {
	v := &Validator{Options: o, chain: o.Genesis.ID(), started: time.Now(), store: newStore(disk(o.DataDir), o.Log)}
	v.verdicts.v, v.verdicts.files = v, verdictFiles{filepath.Join(o.DataDir, "verdicts"), v.chain}
	return v
}

// Run validates until ctx ends, and then returns nil. It gives up only if going
// on could do harm: if its genesis is not the ledger's, if the ledger forks, or
// if a history that it computed afresh cannot be proved.
func (v *Validator) Run(ctx context.Context) error {
	defer v.store.start()()
	defer v.startSupplying(ctx)()
	defer v.verdicts.start(ctx)()
	for {
		err := v.runSession(ctx)
		unprovable, isUnprovable := errors.AsType[*UnprovableError](err)
		switch {
		case ctx.Err() != nil:
			return nil
		case errors.Is(err, errBadGenesis), errors.Is(err, client.ErrFork), isUnprovable && unprovable.Epoch == v.suspect:
			return err
		case isUnprovable:
			v.Log.Error("discarding a history, to compute it afresh", "error", err)
			v.suspect = unprovable.Epoch
		case errors.Is(err, errFellBehind):
			v.Log.Info("fell behind the other validators; skipping ahead")
		default:
			v.Log.Warn("starting over with another replica", "error", err)
			v.Ledger.Switch()
			select {
			case <-time.After(time.Duration(v.Genesis.Constants.BlockTime) / 4):
			case <-ctx.Done():
			}
		}
	}
}

// historyDir is where an epoch's history is kept, or "" for nowhere.
func (v *Validator) historyDir(epoch uint64) string {
	dir := HistoryDir(v.DataDir, epoch)
	if epoch == v.suspect && os.RemoveAll(dir) != nil {
		return ""
	}
	return dir
}
