package wallet

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
)

// A command cannot know whether its caller heard that it succeeded, so it must guess whether an equal command is a retry
// (once.go). A caller that gives its payment a reference leaves nothing to guess. That order has a directory to itself and
// is never deleted, so every later command with the reference finds it, and no command with another reference does.

const referencesDir = "references"

// shelf is the directory that holds the orders which this command may take up.
func (w *Wallet) shelf() string {
	if w.Reference == "" {
		return w.OrdersDir
	}
	key := w.Key()
	return filepath.Join(w.OrdersDir, referencesDir, fmt.Sprintf("%x", sha256.Sum256(append(key[:], w.Reference...))))
}

// ordersDirOf is the directory that an equal command must name to have a certain shelf.
func (w *Wallet) ordersDirOf(shelf string) string {
	if w.Reference == "" {
		return shelf
	}
	return filepath.Dir(filepath.Dir(shelf))
}

// makesASecond reports whether the command asks for a payment beside that of an equal one which is running.
// With a reference, --anew only replaces an order that has failed.
func (w *Wallet) makesASecond() bool { return w.Anew && w.Reference == "" }

func (w *Wallet) errReferenceTaken(k *kept) error {
	return fmt.Errorf("the reference %q is already that of another move, order %s; choose a new one", w.Reference, k.ID())
}

// forAnother tells the owner of a move that has been made how to make a second.
func (w *Wallet) forAnother() string {
	if w.Reference != "" {
		return "For another, give it another reference."
	}
	return "For another, run the command again when this one has ended."
}
