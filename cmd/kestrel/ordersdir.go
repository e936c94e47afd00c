package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const ordersSuffix = ".orders"

// ordersBeside is the directory for a key file's orders and its chain. A link shares its target's, unless it has its own.
func ordersBeside(keyFile string) string {
	target, err := filepath.EvalSymlinks(keyFile)
	if err != nil || exists(keyFile+ordersSuffix) {
		return keyFile + ordersSuffix
	}
	if exists(target+ordersSuffix) || unix.Access(filepath.Dir(keyFile), unix.W_OK) != nil {
		return target + ordersSuffix
	}
	return keyFile + ordersSuffix
}

// shareOrders lets the target of a link find the orders that are kept beside the link. They are not kept
// beside the target, since that may be in memory, or be made anew at each release, and would take them with it.
// A later link gets a way of its own to the orders, so that it does not need the target to find them.
func shareOrders(keyFile string) error {
	if err := checkOrdersRemain(keyFile + ordersSuffix); err != nil {
		return err
	}
	target, err1 := filepath.EvalSymlinks(keyFile)
	parent, err2 := filepath.EvalSymlinks(filepath.Dir(keyFile))
	own := filepath.Join(parent, filepath.Base(keyFile))
	if errors.Join(err1, err2) != nil || own == target {
		return nil //nolint:nilerr // Reading the key says what is wrong with its name.
	}
	ours, theirs := own+ordersSuffix, target+ordersSuffix
	if !exists(ours) {
		if err := checkOrdersRemain(theirs); err != nil {
			return err
		}
	}
	if unix.Access(parent, unix.W_OK) != nil {
		return nil //nolint:nilerr // The orders then lie beside the target.
	}
	shared, err := filepath.EvalSymlinks(theirs)
	if err != nil {
		// The directory comes first, since a link that leads nowhere would stop every later command.
		if err := os.MkdirAll(ours, 0o700); err != nil {
			return err
		}
		_ = os.Symlink(ours, theirs) // If this fails, the target keeps orders of its own, and the ledger still pays each once.
		return nil
	}
	err = os.Symlink(shared, ours)
	if err != nil && !errors.Is(err, os.ErrExist) {
		return fmt.Errorf("linking to this key's orders: %w", err)
	}
	return nil
}

// checkOrdersRemain fails if a path is a link to orders that have gone.
func checkOrdersRemain(path string) error {
	if _, err := os.Readlink(path); err == nil && !exists(path) {
		return fmt.Errorf("%s leads to this key's orders, which have gone; put them back, or delete that link if no payment may be tried again", path)
	}
	return nil
}
