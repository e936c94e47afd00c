package wallet

// The record is all that a key's payouts have sent or found. It outlasts the ledger's memory, and a payout's report is derived from it.
// It only grows: a run that learns something takes the lock, reads what other runs have added, and adds one numbered file, whole or
// not at all. Each line has the hash of a reference, and an entry as JSON. Every entry is a try, so whatever is stored guards its row.

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// outcome is what has become of a row.
type outcome struct {
	Result string `json:"result,omitempty"`
	ID     string `json:"id,omitempty"`
	Height uint64 `json:"height,omitempty"`
	Why    string `json:"why,omitempty"`
}

// entry says that a move with some reference may have been saved from a block on. It may name that payment, and have its outcome.
type entry struct {
	Since   uint64 `json:"since"`
	Cursor  string `json:"cursor"`
	Payment string `json:"payment,omitempty"` // from hashOfPayment
	outcome
}

// stored is what the record has of one row.
type stored struct {
	tries []client.Try
	ids   []string // those of every move under its reference
	same  bool     // Some entry is of the very payment that the row asks for.
	last  outcome  // that payment's newest, or zero
}

// record is one run's view of the record. It keeps the stored field of the run's rows up to date.
type record struct {
	dir         string
	byReference map[string]*RowResult
	byPayment   map[string]*RowResult
	read        map[string]bool // the names of the files that have been read
	last        int             // the highest of their numbers
	incomplete  bool            // The rows have taken entries that could not be stored.
}

const entriesSuffix = ".rows"

// recordFile also matches the files of release 727021fe, which have letters in place of the suffix (payoutolder.go).
var recordFile = regexp.MustCompile(`^(\d{10})(\.rows|-[A-Z2-7]+)$`)

// hashOfPayment is the same for all rows that are one payment.
func (w *Wallet) hashOfPayment(r *RowResult) string {
	text := fmt.Appendln(nil, client.FirstReference(w.Key(), r.Reference), r.To, r.Amount, r.Tag)
	if !r.Asset.ID.IsZero() {
		text = fmt.Appendln(text, r.Asset.ID, r.Units)
	}
	hash := sha256.Sum256(text)
	return fmt.Sprintf("%x", hash[:16])
}

// readRecord gives each row what is stored of it on a chain.
func (w *Wallet) readRecord(id chain.ID, rows []*RowResult) (*record, error) {
	rec := &record{
		dir:         filepath.Join(w.OrdersDir, "outcomes-"+id.String()),
		byReference: make(map[string]*RowResult, len(rows)), byPayment: make(map[string]*RowResult, len(rows)), read: map[string]bool{},
	}
	for _, r := range rows {
		r.payment = w.hashOfPayment(r)
		rec.byPayment[r.payment] = r
		for _, hash := range w.hashesOf(r.Reference) {
			rec.byReference[hash.String()] = r
		}
	}
	err := rec.readOlderLogs(filepath.Join(w.OrdersDir, "payouts-"+id.String()))
	if err == nil {
		err = rec.catchUp()
	}
	if err != nil {
		return nil, errUnusable(err)
	}
	for _, r := range rows {
		r.storedBefore = r.stored
	}
	return rec, nil
}

// catchUp reads the files that are new.
func (rec *record) catchUp() error {
	files, err := os.ReadDir(rec.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, file := range files {
		name := recordFile.FindStringSubmatch(file.Name())
		if name == nil || rec.read[file.Name()] {
			continue
		}
		take := rec.takeEntry
		if name[2] != entriesSuffix {
			take = rec.takeOlderOutcome
		}
		if err := readLines(filepath.Join(rec.dir, file.Name()), take); err != nil {
			return err
		}
		number, _ := strconv.Atoi(name[1]) // It has only digits.
		rec.read[file.Name()], rec.last = true, max(rec.last, number)
	}
	return nil
}

func readLines(path string, take func(hash, text []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		hash, text, _ := bytes.Cut(lines.Bytes(), []byte(" "))
		if err := take(hash, text); err != nil {
			return fmt.Errorf("%s is damaged: %w", path, err)
		}
	}
	return lines.Err()
}

func (rec *record) takeEntry(reference, text []byte) error {
	r := rec.byReference[string(reference)]
	if r == nil {
		return nil
	}
	var e entry
	if err := json.Unmarshal(text, &e); err != nil {
		return err
	}
	r.takeEntry(e)
	return nil
}

func (r *RowResult) takeEntry(e entry) {
	r.stored.tries = append(r.stored.tries, client.Try{Since: e.Since, Cursor: e.Cursor})
	if e.ID != "" && !slices.Contains(r.stored.ids, e.ID) {
		r.stored.ids = append(r.stored.ids, e.ID)
	}
	if e.Payment == r.payment {
		r.stored.same, r.stored.last = true, cmp.Or(e.outcome, r.stored.last)
	}
}

// addToRecord stores what the run has learnt of some rows since it took a status, and a try for each row that it is about to send.
// The rows take their entries even if those cannot be stored, so that the report has them.
func (w *Wallet) addToRecord(ctx context.Context, rec *record, status *api.StatusResponse, rows []*RowResult, sending bool) error {
	lock := flock.New(filepath.Join(w.OrdersDir, payoutsLock))
	defer lock.Close()
	err := takeTurn(ctx, lock, w.Timeout)
	if err == nil {
		err = rec.catchUp()
	}
	var text []byte
	for _, r := range rows {
		if e, isNew := r.entry(status, sending); isNew {
			line, _ := json.Marshal(e) // It has only strings and numbers.
			text = fmt.Appendf(text, "%s %s\n", client.FirstReference(w.Key(), r.Reference), line)
			r.takeEntry(e)
			if e.ID != "" {
				r.storedBefore.last = e.outcome // That is no other run's news.
			}
		}
	}
	if text == nil {
		return nil
	} else if err == nil {
		err = rec.add(text)
	}
	rec.incomplete = rec.incomplete || err != nil
	return err
}

// add stores the next file. The caller has the lock, and has caught up.
func (rec *record) add(text []byte) error {
	name := fmt.Sprintf("%010d%s", rec.last+1, entriesSuffix)
	file, err := create(filepath.Join(rec.dir, name), text)
	if err != nil {
		return err
	}
	rec.read[name], rec.last = true, rec.last+1
	return file.Close()
}

// takeTurn waits for a lock that runs hold only while they write. A run that has been interrupted still has to write, so it waits too.
func takeTurn(ctx context.Context, lock *flock.Flock, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	_, err := lock.TryLockContext(ctx, 10*time.Millisecond)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("another run has held %s for %s", lock.Path(), patience)
	}
	return err
}

// entry is what the record should say of a row, and whether it lacks that.
func (r *RowResult) entry(status *api.StatusResponse, sending bool) (_ entry, isNew bool) {
	e := entry{Since: status.Height, Cursor: status.Cursor}
	if r.takenAt != 0 {
		e.Since = min(e.Since, r.takenAt)
	}
	held, before := r.stored.last, r.storedBefore.last
	if held.ID == "" && r.Result == rowForgotten && r.outlived { // Releases before 727021fe kept ids only in the report.
		held = r.reportedBefore.same()
		before = held
	}
	if o := r.over(held, before); o.ID != "" && o != r.stored.last {
		e.Since, e.Payment, e.outcome = min(e.Since, o.Height), r.payment, o
		return e, true
	}
	if sending && r.Result == rowUnsent {
		e.Payment = r.payment
		return e, true
	}
	dated := slices.ContainsFunc(r.stored.tries, func(t client.Try) bool { return t.Since <= r.takenAt })
	return e, r.takenAt != 0 && (!dated || r.tried != nil && r.tried.Since > r.takenAt)
}

func (r *RowResult) outcome() outcome { return outcome{r.Result, r.ID, r.Height, r.Why} }

// over puts this run's word on a row over the outcome that is held of it, and never drops an id for none.
// If another outcome was held before this run asked the ledger, an overlapping run has written this one, and may have asked later.
func (r *RowResult) over(held, before outcome) outcome {
	now := r.outcome()
	switch {
	case held.ID == "", now.ID != "" && now.ID != held.ID:
		return now
	case !r.asked, held != before && (now.ID == "" || held.Result != rowSaved):
		return held
	case now.ID != "":
		return now
	}
	return held.unconfirmed(now)
}

// unconfirmed is a move's outcome once the ledger no longer has it. It may have been forgotten, or lost by a restore.
// So it keeps its id and its height, and its earlier result is only mentioned.
func (o outcome) unconfirmed(now outcome) outcome {
	if now.Result == rowUnsent {
		now.Result = rowUnknown // It is sent again, by this run or another.
	}
	if now.Result == o.Result {
		return o
	}
	if !o.confirmed() {
		o.Result = rowSaved
	}
	mention := "an earlier run found it " + o.Result + ", which the ledger no longer confirms"
	if now.Why != "" {
		mention = now.Why + " (" + mention + ")"
	}
	return outcome{now.Result, o.ID, o.Height, mention}
}

// confirmed reports whether the ledger had the move when it was last asked.
func (o outcome) confirmed() bool {
	return o.Result == rowSaved || o.Result == rowPaid || o.Result == rowRejected
}
