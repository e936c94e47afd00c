package wallet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
	"github.com/kestrel-bridge/kestrel/receipt"
)

// Receipt has the replicas sign what has become of a move. Only its order can show that it has
// expired. That is in orderFile, or if this is empty, it may be in the wallet's directory.
func (w *Wallet) Receipt(ctx context.Context, id chain.MoveID, orderFile string) (*api.SignedReceipt, error) {
	if orderFile == "" {
		orderFile = w.findOrderFile(id)
	}
	if orderFile == "" {
		signed, err := gather(ctx, w, w.Ledger.Receipt, id)
		if errors.Is(err, client.ErrNothingToAttest) || errors.Is(err, client.ErrPruned) {
			err = fmt.Errorf("the move was not found (%w)\nAn id does not tell when it expires. To show that it has, give its order or its printed request with --order", err)
		}
		return signed, err
	}
	o, err := readOrderFile(orderFile)
	if err != nil {
		return nil, fmt.Errorf("%s is neither an order nor a request that --print wrote: %w", orderFile, err)
	}
	if o.ID() != id {
		return nil, fmt.Errorf("%s is the order of another move, %s", orderFile, o.ID())
	}
	signed, err := gather(ctx, w, w.Ledger.OrderReceipt, o)
	if errors.Is(err, client.ErrNothingToAttest) {
		err = fmt.Errorf("the move is not saved, and may yet be until block %d (%w)", o.Expiry, err)
	}
	return signed, err
}

// BalanceReceipt has the replicas sign and prove an account's confirmed balance in Kestrel.
func (w *Wallet) BalanceReceipt(ctx context.Context, key chain.Key) (*api.SignedReceipt, error) {
	if _, err := w.purse(ctx, w.holder(key)); err != nil {
		return nil, err
	}
	status, err := w.status(ctx)
	if err != nil {
		return nil, err
	}
	signed, err := gather(ctx, w, w.Ledger.BalanceReceiptOf, w.holder(key))
	if err != nil {
		return nil, err
	}
	if epoch, err := strconv.ParseUint(signed.Statement["epoch"], 10, 64); err == nil && epoch < status.ConfirmedEpoch {
		w.note("This may not be the present balance, which kestrel balance shows. Epoch %d is confirmed, but the newest state that the replicas have recorded is that of epoch %d.",
			status.ConfirmedEpoch, epoch)
	}
	return signed, nil
}

// gather does not blame the settings for a timeout once some replica has answered.
func gather[A any](ctx context.Context, w *Wallet, call func(context.Context, A) (*api.SignedReceipt, error), about A) (*api.SignedReceipt, error) {
	if _, err := w.status(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	return call(ctx, about)
}

func (w *Wallet) findOrderFile(id chain.MoveID) (found string) {
	_ = filepath.WalkDir(w.OrdersDir+string(filepath.Separator), func(path string, _ fs.DirEntry, _ error) error { // What cannot be read is passed over.
		if filepath.Ext(path) == ".json" {
			if o, err := readOrderFile(path); err == nil && o.ID() == id {
				found = path
				return fs.SkipAll
			}
		}
		return nil
	})
	return found
}

func readOrderFile(path string) (o client.Order, err error) {
	text, err := textfile.Read(path)
	if err != nil {
		return o, err
	}
	var request struct{ Envelope []byte }
	if json.Unmarshal(text, &request) != nil || request.Envelope == nil {
		err = json.Unmarshal(text, &o)
		return o, err
	}
	e, reason := chain.DecodeEnvelope(request.Envelope)
	if reason != chain.OK {
		return o, reason
	}
	return client.OrderOf(e), nil
}

// ReadReceipt reads a receipt's file, and checks nothing but its form.
func ReadReceipt(path string) (*api.SignedReceipt, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	signed, err := receipt.Parse(textfile.Decode(text))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return signed, nil
}

// DescribeStatement gives a sentence, and then every figure that was signed.
func DescribeStatement(s map[string]string) string {
	var text string
	switch receipt.Fact(s) {
	case receipt.Saved:
		text = "The move was saved. That does not show that Kestrel accepted it, or that anyone was paid."
	case receipt.Paid:
		text = fmt.Sprintf("%s was paid to %s, on the ledger.", statedSum(s, "paid_"), s["paid_to"])
	case receipt.Rejected:
		text = "The move was saved, and then rejected."
	case receipt.Expired:
		text = "The move has expired: no block holds it, and none ever will."
		if s["reference"] != "" {
			text += " Another move with its reference may have made the payment."
		}
	case receipt.Balance:
		text = fmt.Sprintf("The account held %s in Kestrel after epoch %s, which is confirmed.", statedSum(s, ""), s["epoch"])
	}
	lines := []string{text}
	if s["trial"] != "" {
		lines = append(lines, "The chain is a trial, and its money is only for play.")
	}
	for _, name := range slices.Sorted(maps.Keys(s)) {
		lines = append(lines, fmt.Sprintf("  %-15s %s", name, s[name]))
	}
	return strings.Join(lines, "\n") + "\n"
}

// statedSum gives a sum just as it was signed, with its sign or its symbol.
func statedSum(s map[string]string, prefix string) string {
	if receipt.Fact(s) == s["fact"] {
		return "$" + s[prefix+"dollars"]
	}
	return s[prefix+"amount"] + " " + s["symbol"]
}
