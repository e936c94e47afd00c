package wallet

import (
	"context"
	"fmt"
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// Feed reports all that has touched an account after a cursor, oldest first.
// The watchers may be strangers, so the events are the ledger's, and a verdict is one that they all give.
// If any are named, it stops at an event that they do not judge, lest a script pass over a deposit.
func (w *Wallet) Feed(ctx context.Context, key chain.Key, cursor string) error {
	listed := 0
	for more := true; more; {
		request := &api.FeedRequest{Key: key.String(), Cursor: cursor}
		answer, err := askOf(ctx, w, w.Ledger.Feed, request)
		if err != nil {
			return err
		}
		if answer.CustomGuest && len(w.Watchers) > 0 {
			if err := w.addChanges(ctx, request, answer); err != nil {
				return fmt.Errorf("what Kestrel did to the account is not known: %w; to list only what the ledger knows, use --watchers=", err)
			}
		}
		if cursor == "" && answer.Floor > 1 {
			w.note("The blocks before %d have been pruned.", answer.Floor)
		}
		for _, e := range answer.Events {
			if e.Unjudged() && len(w.Watchers) > 0 {
				v := w.askVerdict(ctx, e.Move.Message)
				if v.unknown != nil {
					return fmt.Errorf("the verdict on the %s at %s is not known: %w; to go past it, use --after %[2]s, or --watchers=", e.Move.Kind, e.Cursor, v.unknown)
				}
				e.Judge(key, v.answer)
			}
			if err := w.report(e, eventLine(e, key)); err != nil {
				return err
			}
		}
		cursor, more, listed = answer.Cursor, answer.More, listed+len(answer.Events)
	}
	if listed == 0 {
		w.note("There is nothing to list, up to block %s.", cursor)
	}
	return nil
}

// eventLine signs only money that is known to have moved, so an overdraft never reads as a credit.
// It ends with the change in the ledger balance and the hash of the move's reference, if it has those.
func eventLine(e *api.Event, account chain.Key) string {
	kind := e.Kind.Word()
	if e.Kind == api.EventKind_EVENT_KIND_OTHER {
		kind = e.Move.GetKind()
	}
	var words []string
	if e.Received > 0 {
		words = append(words, "+"+phrase.Dollars(e.Received))
	}
	if e.Sent > 0 {
		words = append(words, "-"+phrase.Dollars(e.Sent))
	}
	if amount := e.Move.GetAmount(); len(words) == 0 && amount > 0 {
		words = append(words, "("+phrase.Dollars(amount)+")")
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
	if e.LedgerIn > e.LedgerOut {
		words = append(words, "[ledger +"+phrase.Dollars(e.LedgerIn-e.LedgerOut)+"]")
	} else if e.LedgerIn < e.LedgerOut {
		words = append(words, "[ledger -"+phrase.Dollars(e.LedgerOut-e.LedgerIn)+"]")
	}
	if reference := e.Move.GetReference(); reference != "" {
		words = append(words, "reference "+reference)
	}
	return fmt.Sprintf("%-12s %s  %-64s  %-10s %s\n", e.Cursor, clock(e.At.GetTime().AsTime()), e.Move.GetId(), kind, strings.Join(words, " "))
}
