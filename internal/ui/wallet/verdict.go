package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// ErrRejected is the error for a move that is saved, but that Kestrel did not accept.
var ErrRejected = errors.New("the move was rejected")

const (
	// verdictPatience is how long a command waits for watchers that are down or behind.
	verdictPatience = 5 * time.Second
	askAgainAfter   = 250 * time.Millisecond
)

// patiently asks again for a little while, as long as a watcher is down or behind.
func patiently[T any](ctx context.Context, w *Wallet, question func() (T, error)) (T, error) {
	for giveUp := time.Now().Add(min(w.Timeout, verdictPatience)); ; {
		answer, err := question()
		if connect.CodeOf(err) != connect.CodeUnavailable || time.Now().After(giveUp) || !wait.For(ctx, askAgainAfter) {
			return answer, err
		}
	}
}

// NoVerdictError ends a command whose move is saved, if watchers are named and none says what Kestrel made of it.
type NoVerdictError struct{ cause error }

func (e *NoVerdictError) Error() string {
	return fmt.Sprintf("no watcher says whether Kestrel accepted it: %v", e.cause)
}

// ExitCode tells a script that this is neither success nor failure.
func (*NoVerdictError) ExitCode() int { return 4 }

// verdict is the answer that all the watchers give, or else the reason that there is none.
type verdict struct {
	answer  *api.VerdictResponse
	unknown error

	// These say more of a verdict that is unknown.
	objection string            // why some watcher calls the move rejected, or empty
	unheard   bool              // Watchers are named, and none has answered.
	heard     []*client.Watcher // those that have
}

func (v verdict) why() string {
	switch {
	case v.answer != nil:
		return v.answer.Why
	case v.rejected():
		return fmt.Sprintf("Whether Kestrel accepted it is not known: %v. One watcher says that it did not: %s.", v.unknown, v.objection)
	}
	return fmt.Sprintf("Whether Kestrel accepted it is not known: %v.", v.unknown)
}

// rejected reports whether any watcher says so.
func (v verdict) rejected() bool { return errors.Is(v.err(), ErrRejected) }

// lost reports whether a restore may have undone the move.
func (v verdict) lost() bool { return errors.Is(v.unknown, client.ErrRestored) }

// err is nil if no watcher objects to the move, and either one accepts it or none is named.
func (v verdict) err() error {
	switch {
	case v.lost():
		return v.unknown
	case v.unheard:
		return &NoVerdictError{v.unknown}
	case v.answer == nil && v.objection != "":
		return fmt.Errorf("a watcher says that %w: %s (not every watcher does)", ErrRejected, v.objection)
	case v.answer == nil || v.answer.Accepted:
		return nil
	case v.answer.Confirmed:
		return fmt.Errorf("%w: %s", ErrRejected, v.answer.Rejection)
	}
	return fmt.Errorf("%w: %s (unconfirmed)", ErrRejected, v.answer.Rejection)
}

func (w *Wallet) verdictOn(ctx context.Context, id chain.MoveID) verdict {
	m, err := w.savedMove(ctx, id)
	if err != nil {
		return verdict{unknown: err, unheard: len(w.Watchers) > 0}
	}
	return w.verdictOf(ctx, m)
}

// savedMove looks up a move that the ledger has said is saved.
func (w *Wallet) savedMove(ctx context.Context, id chain.MoveID) (*api.Move, error) {
	answer, err := askOf(ctx, w, w.Ledger.Move, id)
	if err == nil && answer.Move == nil {
		err = client.ErrDisplaced
	}
	return answer.GetMove(), explainMissing(err)
}

// checkMessage follows the watchers' answers about a message's place. It fails unless those were about the message's own move.
func (w *Wallet) checkMessage(ctx context.Context, message *api.MessageID) error {
	_, err := ask(ctx, w, func(ctx context.Context) (struct{}, error) { return struct{}{}, w.Ledger.CheckMessage(ctx, message) })
	return explainMissing(err)
}

// explainMissing is for the search for a move that the ledger had a moment ago. One that prunes cannot say that it lacks a move.
func explainMissing(err error) error {
	if errors.Is(err, client.ErrPruned) && !errors.Is(err, client.ErrUnheard) {
		return fmt.Errorf("%w, unless it has just pruned that", client.ErrDisplaced)
	}
	return err
}

// verdictOf needs no watcher for a deposit that the ledger has refunded.
func (w *Wallet) verdictOf(ctx context.Context, m *api.Move) verdict {
	if refund := m.GetRefund(); refund != nil {
		return verdict{answer: refund.Verdict()}
	}
	return w.askVerdict(ctx, m.GetMessage())
}

// askVerdict waits a little for watchers that are down or behind. While none has answered and the first is only behind, it waits for the whole timeout.
func (w *Wallet) askVerdict(ctx context.Context, message *api.MessageID) verdict {
	// One that was behind and then restarts is given as long as any that is down.
	for began, hoped := time.Now(), time.Now(); ; {
		v := w.askEveryWatcher(ctx, message)
		if v.unheard && connect.IsWireError(v.unknown) {
			hoped = time.Now()
		}
		tired := time.Since(hoped) > verdictPatience || time.Since(began) > w.Timeout
		if connect.CodeOf(v.unknown) != connect.CodeUnavailable || tired || !wait.For(ctx, askAgainAfter) {
			return v
		}
	}
}

// askEveryWatcher gives only a verdict that they all give, and in its own words. Nothing
// proves one, and a liar may choose a moment when the honest watcher is down or behind.
func (w *Wallet) askEveryWatcher(ctx context.Context, message *api.MessageID) verdict {
	brief, cancel := context.WithTimeout(ctx, min(w.Timeout, verdictPatience))
	defer cancel()
	verdicts := make([]verdict, len(w.Watchers))
	var asking sync.WaitGroup
	for i, watcher := range w.Watchers {
		asking.Go(func() { verdicts[i].answer, verdicts[i].unknown = watcher.Verdict(brief, message.Place()) })
	}
	asking.Wait()
	if len(verdicts) == 0 {
		return verdict{unknown: errNoWatcher}
	}
	if err := w.checkMessage(ctx, message); err != nil {
		return verdict{unknown: err, unheard: true}
	}
	var all verdict
	var first *api.VerdictResponse
	confirmed := true
	for i, v := range verdicts {
		if v.unknown != nil {
			all.unknown = cmp.Or(all.unknown, fmt.Errorf("the watcher at %s: %w", w.Watchers[i].Addr(), v.unknown))
			continue
		}
		first, all.heard, confirmed = cmp.Or(first, v.answer), append(all.heard, w.Watchers[i]), confirmed && v.answer.Confirmed
		if v.answer.GuestStatus() != first.GuestStatus() {
			all.unknown = fmt.Errorf("the watchers at %s and %s disagree, so one of them lies", all.heard[0].Addr(), w.Watchers[i].Addr())
		}
		all.objection = cmp.Or(all.objection, api.NewVerdict(v.answer.GuestStatus(), message.GetEpoch(), false).Rejection)
	}
	if all.unheard = first == nil; all.unknown == nil {
		all.answer = api.NewVerdict(first.GuestStatus(), message.GetEpoch(), confirmed)
	}
	return all
}
