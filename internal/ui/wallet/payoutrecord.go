package wallet

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// The record holds what the ledger last said of each row that was saved, for a run that cannot ask it, or that comes
// after it has forgotten. It lies in the directory of orders, so nothing that befalls a report can harm it.
// Each run that learns something adds one numbered file, whole or not at all. A line has a row's hash and its outcome
// as JSON, and the last line for a row stands.

// outcome is what has become of a row. It has no ID once the ledger has lost the row, as after a restore.
type outcome struct {
	Result string `json:"result"`
	ID     string `json:"id,omitempty"`
	Height uint64 `json:"height,omitempty"`
	Why    string `json:"why,omitempty"`
}

// record is the directory of one chain's outcomes.
type record struct {
	dir  string
	last int // the number of its newest file
}

var recordFile = regexp.MustCompile(`^(\d{10})-[A-Z2-7]+$`)

// hashOfRow is the same for all rows that are one payment.
func (w *Wallet) hashOfRow(r *RowResult) string {
	text := fmt.Appendln(nil, client.FirstReference(w.Key(), r.Reference), r.To, r.Amount, r.Tag)
	if !r.Asset.ID.IsZero() {
		text = fmt.Appendln(text, r.Asset.ID, r.Units)
	}
	hash := sha256.Sum256(text)
	return fmt.Sprintf("%x", hash[:16])
}

// readRecord gives each row its recorded outcome.
func (w *Wallet) readRecord(id chain.ID, rows []*RowResult) (record, error) {
	rec := record{dir: filepath.Join(w.OrdersDir, "outcomes-"+id.String())}
	files, err := os.ReadDir(rec.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return rec, errUnusable(err)
	}
	byHash := make(map[string]*RowResult, len(rows))
	for _, r := range rows {
		byHash[w.hashOfRow(r)] = r
	}
	for _, file := range files {
		if name := recordFile.FindStringSubmatch(file.Name()); name != nil {
			rec.last, _ = strconv.Atoi(name[1]) // It has only digits.
			if err := readOutcomes(filepath.Join(rec.dir, file.Name()), byHash); err != nil {
				return rec, errUnusable(err)
			}
		}
	}
	return rec, nil
}

func readOutcomes(path string, byHash map[string]*RowResult) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		hash, text, _ := bytes.Cut(lines.Bytes(), []byte(" "))
		if r := byHash[string(hash)]; r != nil {
			r.recorded = outcome{}
			if err := json.Unmarshal(text, &r.recorded); err != nil {
				return fmt.Errorf("%s is damaged: %w", path, err)
			}
		}
	}
	return lines.Err()
}

// addToRecord stores the outcomes that have changed. An earlier release kept them only in its report, so a row that the
// ledger has forgotten takes its outcome from there.
func (w *Wallet) addToRecord(rec record, rows []*RowResult) error {
	var text []byte
	for _, r := range rows {
		now := r.outcome()
		if r.Result == rowForgotten && !r.paidOtherwise {
			now = r.earlier()
		} else if !r.asked || r.paidOtherwise {
			continue
		}
		if now == r.recorded || now.ID == "" && r.recorded.ID == "" {
			continue
		}
		line, err := json.Marshal(now)
		if err != nil {
			return err
		}
		text = fmt.Appendf(text, "%s %s\n", w.hashOfRow(r), line)
	}
	if text == nil {
		return nil
	}
	lock, err := create(filepath.Join(rec.dir, fmt.Sprintf("%010d-%s", rec.last+1, rand.Text())), text)
	if err != nil {
		return fmt.Errorf("recording the results, which another run can do: %w", err)
	}
	return lock.Close()
}

func (r *RowResult) outcome() outcome { return outcome{r.Result, r.ID, r.Height, r.Why} }

// earlier is what was known of a row before this run.
func (r *RowResult) earlier() outcome {
	if r.changed {
		return r.recorded
	}
	return cmp.Or(r.recorded, r.reported)
}

// markOnlyReported finds the ids that would be lost if the report were rewritten and cut short. An earlier release or another
// machine has left them there. They are safe once the ledger has spoken of their rows, and this run has recorded that.
func markOnlyReported(rows []*RowResult, recorded bool) {
	for _, r := range rows {
		r.onlyReported = r.paidOtherwise || r.reported.ID != "" && r.recorded.ID == "" && (!r.asked || !recorded)
	}
}

// heedReport stops the rows that the earlier report calls saved, and that this key has not paid. A reference belongs to
// one key and one chain, so the ledger would pay them again. Only a payment of this key that a restore has lost is due.
func (w *Wallet) heedReport(ctx context.Context, rows []*RowResult) error {
	for _, r := range having(rows, rowUnsent) {
		var id chain.MoveID
		if r.reported.Result == rowRejected || r.reported.ID == r.recorded.ID || id.UnmarshalText([]byte(r.reported.ID)) != nil {
			continue
		}
		if r.tried != nil { // This key has sent the row, so the move was its own, unless the ledger still has it.
			answer, err := ask(ctx, w, func(ctx context.Context) (*api.MoveResponse, error) { return w.Ledger.Move(ctx, id) })
			if err != nil && !errors.Is(err, client.ErrPruned) {
				return fmt.Errorf("asking who paid row %d: %w", r.Row, err)
			} else if answer.GetMove() == nil {
				continue
			}
		}
		r.paidOtherwise, r.Result = true, rowForgotten
		r.Why = fmt.Sprintf("the earlier results say that it was saved, as %s, and the ledger has no such payment from this key; "+
			"it may have been paid by another key, on another chain, or too long ago; if it is still due, move those results away", id)
	}
	return nil
}
