package wallet

// This file reads, as part of the record, what the payouts of release 727021fe and earlier ones have stored.

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
)

// readOlderLogs reads files that hold the hashes of references, one after another. Each is named HEIGHT-LETTERS, perhaps with @CURSOR.
func (rec *record) readOlderLogs(dir string) error {
	logs, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, log := range logs {
		var e entry
		if _, err := fmt.Sscanf(log.Name(), "%d-", &e.Since); err != nil {
			continue
		}
		_, e.Cursor, _ = strings.Cut(log.Name(), "@")
		hashes, err := os.ReadFile(filepath.Join(dir, log.Name()))
		if err != nil {
			return err
		}
		const size = len(chain.ReferenceHash{})
		for hash := range slices.Chunk(hashes[:len(hashes)/size*size], size) {
			if r := rec.byReference[chain.ReferenceHash(hash).String()]; r != nil {
				r.takeEntry(e)
			}
		}
	}
	return nil
}

// takeOlderOutcome reads a line that has a payment's hash and its outcome. That has no id if the ledger had lost the move.
// A log usually dates the row, with a cursor. Otherwise the outcome's own height does.
func (rec *record) takeOlderOutcome(payment, text []byte) error {
	r := rec.byPayment[string(payment)]
	if r == nil {
		return nil
	}
	var o outcome
	if err := json.Unmarshal(text, &o); err != nil {
		return err
	}
	if o.ID == "" {
		o = r.stored.last.unconfirmed(outcome{Result: rowUnknown})
	}
	e := entry{Since: o.Height, Payment: r.payment, outcome: o}
	if tries := r.stored.tries; len(tries) > 0 {
		e.Since, e.Cursor = tries[0].Since, tries[0].Cursor
	}
	if o.ID != "" {
		r.takeEntry(e)
	}
	return nil
}
