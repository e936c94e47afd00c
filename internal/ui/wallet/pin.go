package wallet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// checkChain asks how the chain stands, and makes sure that the key may be used on it.
// The first chain is pinned even if it was named, since the next command may name none.
func (w *Wallet) checkChain(ctx context.Context) (*api.StatusResponse, error) {
	status, err := ask(ctx, w, w.Ledger.Status)
	if err != nil {
		return nil, err
	}
	pinned, err := pin(w.OrdersDir, status.ChainID())
	switch {
	case w.ChainNamed && err == nil, w.PrintOnly && errors.Is(err, errNotPinned):
	case err != nil:
		return nil, errUnusable(err)
	case pinned != status.ChainID():
		return nil, errUsedOn(pinned, fmt.Errorf("the replica is of chain %s", status.Chain))
	}
	return status, nil
}

func errUsedOn(pinned chain.ID, cause error) error {
	return fmt.Errorf("%w; this key has been used on chain %s, and if you mean to change, say so with --chain", cause, pinned)
}

// PinnedChain is the chain on which the key whose orders are in dir was first used, or zero if
// that is not known. A command that makes a move reads it again, and reports any error.
func PinnedChain(dir string) (id chain.ID) {
	text, err := os.ReadFile(filepath.Join(dir, chainFile))
	if err != nil || id.UnmarshalText(text) != nil {
		return chain.ID{}
	}
	return id
}

// errNotPinned means that no chain is pinned, and that none can be.
var errNotPinned = errors.New("it cannot be written")

// pin returns the chain that the orders in dir are for. That is the first one that
// was ever offered, so no later answer can hide an order by naming another chain.
func pin(dir string, offered chain.ID) (pinned chain.ID, err error) {
	path := filepath.Join(dir, chainFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		if lock, failed := create(path, []byte(offered.String())); failed == nil {
			return offered, lock.Close()
		} else if text, err = os.ReadFile(path); err != nil { // Another command may have come first.
			err = fmt.Errorf("%w: %w", errNotPinned, failed)
		}
	}
	if err == nil {
		err = pinned.UnmarshalText(text)
	}
	if err != nil {
		return pinned, fmt.Errorf("keeping the chain's id in %s: %w", path, err)
	}
	return pinned, nil
}
