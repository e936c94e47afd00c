package wallet

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
)

// FeedStyle says how Feed lists events.
type FeedStyle struct {
	CSV    bool // It writes a header, and then a row for each event.
	Follow bool // It goes on until its context ends, and waits through any failure that can pass.
}

// followPause is how long a feed that has reached the newest block waits before it asks again.
const followPause = 500 * time.Millisecond

// PartialError says that a list may lack its oldest part, which a replica that did not answer may have.
type PartialError struct{ Floor uint64 }

func (e *PartialError) Error() string {
	return fmt.Sprintf("the list lacks what came before block %d, and a replica that may keep that was not heard; ask again when it is back, or name where to begin with --after", e.Floor)
}

// ExitCode tells a script that the answer is not known.
func (*PartialError) ExitCode() int { return 4 }

// Feed reports all that has touched an account after a cursor, oldest first.
// The watchers may be strangers, so the events are the ledger's, and a verdict is one that they all give.
// If any are named, it stops at an event that they do not judge, lest a script pass over a deposit.
func (w *Wallet) Feed(ctx context.Context, key chain.Key, cursor string, style FeedStyle) error {
	if style.CSV {
		if err := sheet.Write(w.Out, columnsOf(w.Asset)...); err != nil {
			return err
		}
	}
	listed, answered, failing := 0, false, false
	var unwritten, partial error
	shown, resumed := api.PositionOf(cursor).Height, cursor != "" && (style.CSV || w.JSON)
	var kept uint64
	emit := func(e *api.Event) error {
		shown = e.Position().Height
		if listed++; style.CSV {
			unwritten = sheet.Write(w.Out, eventRow(e)...)
		} else {
			unwritten = w.report(e, eventLine(e, key))
		}
		return unwritten
	}
	for {
		fromFloor := cursor == ""
		page, err := w.feedPage(ctx, key, &cursor, emit)
		if fromFloor && cursor != "" && page.GetOlderElsewhere() {
			partial = &PartialError{page.Floor}
		}
		if err == nil && resumed && !page.More {
			if kept, err = w.keptBlocks(ctx, kept); err == nil && page.Height > shown+kept/2 {
				err = emit(bookmark(page))
			}
		}
		more := err == nil && page.More
		answered = answered || err == nil || listed > 0
		switch {
		case style.Follow && ctx.Err() != nil:
			return partial
		case err != nil && (!style.Follow || !answered || unwritten != nil || client.EndsFeed(err)):
			return err
		case err != nil && !failing:
			w.note("Waiting, since %v", err)
		case err == nil && !more && partial != nil:
			return partial
		case !more && !style.Follow:
			if listed == 0 {
				w.note("There is nothing to list, up to block %d. To go on from there, use --after %s", api.PositionOf(cursor).Height, cursor)
			}
			return nil
		}
		if failing = err != nil; !more {
			wait.For(ctx, followPause)
		}
	}
}

// keptBlocks is how many blocks a majority keeps at least. It asks only if that is not yet known.
func (w *Wallet) keptBlocks(ctx context.Context, known uint64) (uint64, error) {
	if known > 0 {
		return known, nil
	}
	ctx, cancel := context.WithTimeout(ctx, w.Timeout)
	defer cancel()
	status, err := w.Ledger.Status(ctx)
	return status.GetReferenceBlocks(), err
}

// bookmark is an event with no kind, move or money. A script goes on from its last line, so on a quiet account it would otherwise fall below the floor.
func bookmark(page *api.FeedResponse) *api.Event {
	at, block, _ := api.ParseCursor(page.Cursor) // The ledger gave it.
	return &api.Event{Cursor: page.Cursor, Resume: page.Cursor, Asset: page.Asset, At: &api.Moment{Height: at.Height, Time: timestamppb.New(time.UnixMilli(int64(block.Time)))}}
}

// feedPage moves the cursor past all that it has emitted, and returns the page, even if it then fails.
func (w *Wallet) feedPage(ctx context.Context, key chain.Key, cursor *string, emit func(*api.Event) error) (*api.FeedResponse, error) {
	request := &api.FeedRequest{Key: key.String(), Cursor: *cursor}
	if !w.Asset.IsDollars() {
		request.Asset = w.Asset.ID.String()
	}
	answer, err := askOf(ctx, w, w.Ledger.Feed, request)
	if err != nil {
		return nil, err
	}
	if answer.CustomGuest && len(w.Watchers) > 0 {
		if err := w.addChanges(ctx, request, answer); err != nil {
			return answer, fmt.Errorf("what Kestrel did to the account is not known: %w; to list only what the ledger knows, use --watchers=", err)
		}
	}
	if *cursor == "" && answer.Floor > 1 {
		w.note("The blocks before %d have been pruned.", answer.Floor)
	}
	for _, e := range answer.Events {
		if e.Unjudged() && len(w.Watchers) > 0 {
			v := w.askVerdict(ctx, e.Move.Message)
			if v.unknown != nil {
				return answer, fmt.Errorf("the verdict on the %s at %s is not known: %w; to go past it, use --after %[2]s, or --watchers=", e.Move.PlainKind(), e.Cursor, v.unknown)
			}
			e.Judge(key, v.answer)
		}
		if err := emit(e); err != nil {
			return answer, err
		}
		*cursor = cmp.Or(e.Resume, e.Cursor)
	}
	*cursor = answer.Cursor
	return answer, nil
}

var eventColumns = []string{
	"height", "time", "kind", "id", "sender", "to", "amount", "received", "sent", "ledger_in", "ledger_out", "verdict", "reference", "cursor", "tag", "resume",
}

// columnsOf adds columns for another asset's sums, so that a program which reads those of dollars finds them empty.
func columnsOf(d chain.Denomination) []string {
	if d.IsDollars() {
		return eventColumns
	}
	return slices.Concat(eventColumns, []string{"asset", "asset_amount", "asset_received", "asset_sent", "asset_ledger_in", "asset_ledger_out"})
}

// namedIn is the money that an event's move names, if that is of the feed's asset. The feed of dollars has the fees of other assets' moves too.
func namedIn(e *api.Event) uint64 {
	if named := e.Move.Value(); named.Asset.ID == e.Asset.Chain().ID {
		return named.Units
	}
	return 0
}

// eventRow has money in decimals of the feed's asset.
func eventRow(e *api.Event) []string {
	verdict, m, d := "", e.Move, e.Asset.Chain()
	switch {
	case e.Unjudged():
		verdict = "unknown"
	case e.Verdict.GetAccepted():
		verdict = "accepted"
	case e.Verdict != nil:
		verdict = "rejected: " + e.Verdict.Rejection
	}
	row := []string{strconv.FormatUint(e.At.GetHeight(), 10), e.At.GetTime().AsTime().Format(time.RFC3339), kindOf(e), m.GetId(), m.GetSender(), m.GetTo()}
	var sums []string
	for _, units := range []uint64{namedIn(e), e.ReceivedValue().Units, e.SentValue().Units, e.LedgerInValue().Units, e.LedgerOutValue().Units} {
		sums = append(sums, d.Plain(units))
	}
	rest := []string{verdict, m.GetReference(), e.Cursor, m.GetTag(), e.Resume}
	if d.IsDollars() {
		return slices.Concat(row, sums, rest)
	}
	return slices.Concat(row, make([]string, len(sums)), rest, []string{d.Symbol}, sums)
}

func kindOf(e *api.Event) string {
	if e.Kind == api.EventKind_EVENT_KIND_OTHER {
		return e.Move.GetKind()
	}
	return e.Kind.Word()
}

// eventLine signs only money that is known to have moved, so an overdraft never reads as a credit.
// It ends with the change in the ledger balance and the hash of the move's reference, if it has those.
func eventLine(e *api.Event, account chain.Key) string {
	var words []string
	if received := e.ReceivedValue(); received.Units > 0 {
		words = append(words, "+"+received.String())
	}
	if sent := e.SentValue(); sent.Units > 0 {
		words = append(words, "-"+sent.String())
	}
	if amount := e.Move.Value(); len(words) == 0 && amount.Units > 0 {
		words = append(words, "("+amount.String()+")")
	}
	if key := e.Move.GetPlayingKey(); key != "" {
		words = append(words, "to "+key)
	}
	switch {
	case e.Unjudged():
		words = append(words, "no verdict")
	case e.Verdict != nil && !e.Verdict.Accepted:
		words = append(words, "rejected: "+e.Verdict.Rejection)
	}
	if fee := e.Move.GetFee() + e.Move.GetTip(); fee > 0 && e.Move.Sender == account.String() && !e.Settles() {
		words = append(words, "fee "+phrase.Dollars(fee))
	}
	if in, out := e.LedgerInValue(), e.LedgerOutValue(); in.Units > out.Units {
		words = append(words, "[ledger +"+in.Asset.Format(in.Units-out.Units)+"]")
	} else if in.Units < out.Units {
		words = append(words, "[ledger -"+in.Asset.Format(out.Units-in.Units)+"]")
	}
	words = append(words, describeAppCall(e)...)
	if tag := e.Move.GetTag(); tag != "" {
		words = append(words, "tag "+tag)
	}
	if reference := e.Move.GetReference(); reference != "" {
		words = append(words, "reference "+reference)
	}
	return fmt.Sprintf("%-24s %s  %-64s  %-10s %s\n", e.Cursor, clock(e.At.GetTime().AsTime()), e.Move.GetId(), kindOf(e), strings.Join(words, " "))
}
