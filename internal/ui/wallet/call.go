package wallet

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// A Notation says how to show an application's bytes: as "hex", as "text", or as "words" of 64 bits.
type Notation string

func (n Notation) show(data []byte) string {
	switch n {
	case "text":
		return strconv.Quote(string(data))
	case "words":
		var words []string
		for word := range slices.Chunk(data, 8) {
			words = append(words, fmt.Sprint(binary.LittleEndian.Uint64(slices.Concat(word, make([]byte, 8)))))
		}
		return strings.Join(words, " ")
	}
	return fmt.Sprintf("%x", data)
}

// Call is Send for a call, and adds the result that every watcher gives. That of a rejected call is a text that says why.
func (w *Wallet) Call(ctx context.Context, call chain.Call, e Estimate, as Notation) error {
	// Only a call that is yet to be made is tried. A dry run of one that has been made is of a second call, which may cost anything.
	deliver := func(ctx context.Context, j *job) (_ chain.Receipt, err error) {
		if j.move, err = w.estimated(ctx, j.status, call, e); err != nil {
			return w.unlessSaved(ctx, j, j.stopped(err))
		}
		return w.atTheGoingRate(ctx, j)
	}
	return w.send(ctx, call, deliver, func(receipt chain.Receipt) error {
		v := w.verdictOn(ctx, receipt.ID)
		text := savedIn(receipt) + v.why() + "\n"
		if v.answer == nil {
			return errors.Join(w.report(receipt, text), v.err())
		}
		answer, err := w.resultOf(ctx, receipt.ID)
		if errors.Is(err, client.ErrRestored) {
			return err
		} else if err != nil {
			w.note("Its result is not known: %v.", err)
			return errors.Join(w.reportWith(receipt, v, text), v.err())
		}
		text += describeOutcome(v.answer.Rejection, answer.Result, answer.Report, as)
		var report json.RawMessage
		if answer.Report != nil {
			if report, err = encode(answer.Report); err != nil {
				return err
			}
		}
		return errors.Join(w.reportWith(struct {
			chain.Receipt
			Result []byte          `json:"result"`
			Report json.RawMessage `json:"report,omitempty"`
		}{receipt, append([]byte{}, answer.Result...), report}, v, text), v.err())
	})
}

func (w *Wallet) resultOf(ctx context.Context, id chain.MoveID) (agreed *api.ResultResponse, _ error) {
	saved, err := w.savedMove(ctx, id)
	if err != nil {
		return nil, err
	}
	agreed = &api.ResultResponse{}
	for i, watcher := range w.Watchers {
		answer, err := patiently(ctx, w, func() (*api.ResultResponse, error) {
			return askOf(ctx, w, watcher.Result, saved.Message.Place())
		})
		if err != nil {
			return nil, fmt.Errorf("the watcher at %s: %w", watcher.Addr(), err)
		}
		if i > 0 && (!bytes.Equal(answer.Result, agreed.Result) || !proto.Equal(answer.Report, agreed.Report)) {
			return nil, errors.New("the watchers disagree, so one of them lies")
		}
		agreed = answer
	}
	return agreed, w.checkMessage(ctx, saved.Message)
}

// ReadState reports a stretch of an application's own state, on one watcher's word. The id is zero for a raw guest.
func (w *Wallet) ReadState(ctx context.Context, app chain.AppID, offset, length uint32, as Notation) error {
	status, err := w.status(ctx)
	if err != nil {
		return err
	}
	if app.IsZero() && status.Constants.Chain().Kernel() {
		return errors.New("this chain's guest is the kernel, so name the application with --app")
	}
	read := func(ctx context.Context, watcher *client.Watcher) (*api.ReadResponse, error) {
		if !app.IsZero() {
			return watcher.ReadApp(ctx, status.ChainID(), app, offset, length)
		}
		return watcher.Read(ctx, status.ChainID(), offset, length)
	}
	answer, err := patiently(ctx, w, func() (*api.ReadResponse, error) { return askWatchers(ctx, w, read) })
	if err != nil {
		return err
	}
	return w.report(answer, as.show(answer.Data)+"\n")
}

// describeCall shows the numbers that are signed, since they may be sums of money.
func (w *Wallet) describeCall(call chain.Call) string {
	text := "a call"
	if !call.App.IsZero() {
		text += fmt.Sprintf(" to application %s, which may take up to %s of your balance in Kestrel,", call.App, w.shown(chain.SumOf(call)))
	}
	if call.HasPayee() {
		text += fmt.Sprintf(" and is to pay %s to %s,", w.shown(chain.Sum{Asset: call.Payee.Asset}).Asset.Name(), call.Payee.Key)
	}
	if call.Argument != 0 {
		text += fmt.Sprintf(" with the argument %d", call.Argument)
	}
	if call.Data != "" {
		text += " whose data, as words, is " + Notation("words").show([]byte(call.Data))
	}
	return strings.TrimSuffix(text, ",")
}
