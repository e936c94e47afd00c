package wallet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/storage"
)

// A key's orders lie beside its file, but one key may have many files: copies, hard links, and links whose target
// is made anew. So a user has a signpost for each key and chain, which is a link to the directory of their orders.
// A file that has no orders of its own follows it. The orders are not kept there, since a home may not last as a key does.

// UsersSignposts is the directory for this user's signposts. It is empty if the user has no home.
func UsersSignposts() string { return storage.UsersState("orders") }

func (w *Wallet) keysSignposts() string { return filepath.Join(w.Signposts, w.Key().String()) }

func (w *Wallet) signpost(id chain.ID) string { return filepath.Join(w.keysSignposts(), id.String()) }

// unused reports whether a directory is known to hold no chain's id and no order, as one that does not exist is.
func unused(dir string) bool {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return errors.Is(err, os.ErrNotExist)
	}
	return !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() == chainFile || filepath.Ext(e.Name()) == orderSuffix })
}

// followSignpost changes OrdersDir, if that is unused and the key has orders elsewhere. Only a key that has a signpost needs a call.
func (w *Wallet) followSignpost(ctx context.Context, j *job) error {
	if w.Signposts == "" || w.OrdersNamed || !unused(w.OrdersDir) {
		return nil
	}
	j.firstUse = true
	posts, _ := os.ReadDir(w.keysSignposts()) // If none can be read, placeSignpost says so.
	if !slices.ContainsFunc(posts, func(post os.DirEntry) bool { return post.Name() != claimsName }) {
		return nil
	}
	status, err := ask(ctx, w, w.Ledger.Status)
	if err != nil {
		return err
	}
	w.settleClaim(j, status.ChainID())
	j.signOutOfOtherChains(status.ChainID())
	post := w.signpost(status.ChainID())
	dir, err := os.Readlink(post)
	if err != nil {
		return nil //nolint:nilerr // The key has been used only on other chains.
	}
	if unused(dir) {
		if err := unix.Access(w.keysSignposts(), unix.W_OK); err != nil { // Some of the orders may then have left no trace.
			return fmt.Errorf("%s leads to this key's orders, which have gone; put them back, or delete that link if no payment may be tried again: %w", post, err)
		}
		if _, found := w.bequest(j, status.ChainID()); found {
			return nil // The traces are checked again before any new order is made.
		}
		return w.checkTraces(j, status.ChainID()) // A refusal here leaves the file's own directory unused.
	}
	linkTo(dir, w.OrdersDir)
	w.OrdersDir, w.ChainID, j.firstUse = dir, status.ChainID(), false
	return nil
}

// linkTo puts a link to the orders in the place of an empty directory, so that a key file keeps them, and
// their chain, whoever uses it. If that fails, the next command follows the signpost again.
func linkTo(orders, own string) {
	if resolved, err := filepath.EvalSymlinks(own); err == nil {
		own = resolved
	}
	_ = unix.Rmdir(own)
	if os.Symlink(orders, own) == nil {
		_ = syncDir(filepath.Dir(own))
	}
}

// placeSignpost comes once the chain is pinned, and before anything is signed. It fails only if another file of the key has just come first.
func (w *Wallet) placeSignpost(j *job, id chain.ID) error {
	if w.Signposts == "" || w.OrdersNamed {
		return nil
	}
	post := w.signpost(id)
	own, dir, err := place(post, w.OrdersDir)
	switch {
	case err != nil && j.firstUse:
		w.note("A copy of this key would not find its orders, so give any copy --orders-dir %s: %v", w.OrdersDir, err)
	case err != nil || dir == own:
	case j.firstUse:
		_ = os.Remove(filepath.Join(own, chainFile)) // The directory is then unused again. If this fails, each command gives the note below.
		return w.giveWay(j, fmt.Errorf("a copy of this key has just begun to keep its orders in %s; run the command again, and it will use those", dir))
	default:
		w.note("A copy of this key keeps other orders in %s, which this command does not see.", dir)
	}
	return nil
}

// realPath is absolute, and has no links.
func realPath(path string) (string, error) {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	return filepath.Abs(resolved)
}

// place makes a signpost lead to some orders, unless it leads to others. It returns where those orders really are, and where it leads.
func place(post, orders string) (own, dir string, err error) {
	own, err = realPath(orders)
	if err != nil {
		return "", "", err
	}
	dir, err = filepath.EvalSymlinks(post)
	if err == nil && !unused(dir) {
		return own, dir, nil
	}
	if old, err := os.Readlink(post); err == nil && unused(old) {
		_ = os.Remove(post) // The orders have moved, with their key. If this fails, so does the next step.
	}
	keys := filepath.Dir(post)
	if err := os.MkdirAll(keys, 0o700); err != nil {
		return "", "", err
	}
	if err := os.Symlink(own, post); err != nil && !errors.Is(err, os.ErrExist) {
		return "", "", err
	}
	dir, err = filepath.EvalSymlinks(post)
	return own, dir, errors.Join(err, syncDir(keys), syncDir(filepath.Dir(keys)))
}
