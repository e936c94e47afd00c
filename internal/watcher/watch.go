package watcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/audit"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/watcher/rawguest"
)

const (
	// askPause spaces the questions that strangers make a watcher put to the ledger.
	askPause = 25 * time.Millisecond
	// savedQuestions is how many a quiet spell saves up. Each of those may follow the last one's answer at once,
	// or the pages of a feed would come no faster than the pauses. See journal/timing-the-features.md.
	savedQuestions = 1024
)

// freshness tells a call how far the ledger had come when the call began. Only the ledger
// can say, since a watcher that was paused or cut off has no way to tell. Questions may
// overlap, and each answer serves all the calls that began before it was asked for.
type freshness struct {
	wanted  chan struct{} // It has room for one.
	begun   atomic.Uint64 // It counts the questions.
	setting sync.Mutex    // It keeps a late answer from replacing a newer one.
	answer  wait.Latest[ledgerHead]
}

type ledgerHead struct {
	question          uint64
	asked             time.Time
	height, confirmed uint64
	hash              string
}

// keepAsking serves calls that wait for as long as patience.
func (f *freshness) keepAsking(ctx context.Context, ledger *client.Client, patience time.Duration) {
	var spent time.Time // The questions so far would have lasted until then, with a pause after each.
	for {
		select {
		case <-f.wanted:
		case <-ctx.Done():
			return
		}
		if oldest := time.Now().Add(-savedQuestions * askPause); spent.Before(oldest) {
			spent = oldest
		}
		spent = spent.Add(askPause)
		saved := time.Until(spent) < 0
		pause, endPause := context.WithTimeout(ctx, askPause)
		go func() {
			if f.ask(ctx, ledger, patience); saved {
				endPause()
			}
		}()
		<-pause.Done()
		endPause()
	}
}

// ask gives up when its callers do, so at most patience/askPause questions are under way.
func (f *freshness) ask(ctx context.Context, ledger *client.Client, patience time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	question, asked := f.begun.Add(1), time.Now()
	status := askTwice(ctx, ledger, patience/2)
	f.setting.Lock()
	defer f.setting.Unlock()
	if newest, _ := f.answer.Get(); status != nil && question > newest.question {
		f.answer.Set(ledgerHead{question, asked, status.Height, status.ConfirmedEpoch, status.Head})
	}
}

// askTwice asks how the ledger stands, and asks some replica once more if the answer is late. The client takes many seconds
// to give a call up for lost, and every call of the watcher would fail meanwhile. It returns nil if no answer can come.
func askTwice(ctx context.Context, ledger *client.Client, late time.Duration) *api.StatusResponse {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan *api.StatusResponse, 2)
	ask := func(c *client.Client) {
		status, err := c.Status(ctx)
		if err != nil {
			status = nil
		}
		answers <- status
	}
	go ask(ledger)
	defer time.AfterFunc(late, func() { ask(ledger.Fork(rand.N(ledger.Len()))) }).Stop()
	return <-answers
}

// callPatience is how long a call waits to learn how the ledger stands, and for the watcher to get there.
func (p *process) callPatience() time.Duration { return max(2*p.blockTime(), time.Second) }

func (f *freshness) head(ctx context.Context) (head ledgerHead, err error) {
	begun := f.begun.Load()
	wait.Wake(f.wanted)
	err = f.answer.Await(ctx, func(h ledgerHead) bool {
		head = h
		return h.question > begun
	})
	return head, err
}

// watcher implements api.WatcherHandler.
type watcher struct {
	*process
	feeds  *client.Client // It is apart from the session's, which is replaced with each start.
	lookup *lookup
	// sections is nil unless this copy serves one call that reads many.
	sections checkedSections
}

func newWatcher(p *process) watcher {
	feeds := p.ledger.Sparing(feedDesks)
	p.forgetters = append(p.forgetters, feeds.Forget)
	return watcher{process: p, feeds: feeds, lookup: &lookup{turn: make(chan struct{}, 1)}}
}

func (w watcher) Status(context.Context, *api.WatcherStatusRequest) (*api.WatcherStatus, error) {
	v, window := w.current(), w.played().Window
	v.unready = w.whyNotAnswering(v)
	unready, doubt := v.unready, w.whyNotVouching(v)
	status := &api.WatcherStatus{
		Height: v.height, Epoch: cmp.Or(v.claims.oldest().epoch, v.open.number), ConfirmedEpoch: v.confirmed.number, Version: daemon.Version(), Trial: w.genesis.Trial,
		Vouches: doubt == nil, VouchesForKept: vouchesForKept(doubt), TrustedEpoch: w.trustedEpoch(v), Checking: w.stillChecking(v),
		Ready: unready == nil, Agrees: v.claims.truthLeads(), FalseClaims: v.claims.rivals(), TicksLeft: less(window, v.claims.lieTicks()),
		AssetAlarms: v.assetAlarms(),
	}
	if unready != nil {
		status.Why = unready.Error()
	}
	if doubt != nil {
		status.Doubt = doubt.Error()
	}
	if v.height > 0 {
		status.Rebuild = 1
	}
	if alarm := w.alarmIn(v); alarm != nil {
		status.Agrees, status.Alarm = status.Agrees && !errors.Is(alarm, errFalseConfirmed), alarm.Error()
	}
	return status, nil
}

// await returns a view that holds every epoch that was confirmed when the call began.
// It waits a little for one that is also enough, and says whether it found one.
func (w watcher) await(ctx context.Context, enough func(view, ledgerHead) bool) (v view, found bool, err error) {
	unusable := func() bool { return v.confirmed.end == nil || errors.Is(v.unready, errFalseConfirmed) }
	v = w.current()
	if unusable() {
		return v, false, connect.NewError(connect.CodeUnavailable, v.unready)
	}
	var head ledgerHead
	// After a long silence its blocks may be ones that a restore has undone. The next block will show that.
	vouched := func() bool { return time.Since(v.heard) <= w.longestSilence() || v.hash.String() == head.hash }
	unchecked := func() bool { return errors.Is(v.unready, errUnchecked) }
	current := func() bool { return !unusable() && !unchecked() && vouched() && v.confirmed.number >= head.confirmed }
	stands := false
	err = daemon.Aside(ctx, func() (err error) {
		patient, cancel := context.WithTimeout(ctx, w.callPatience())
		defer cancel()
		head, err = w.fresh.head(patient)
		if err == nil {
			found = w.view.Await(patient, func(next view) bool {
				v = next
				return unusable() || current() && enough(v, head)
			}) == nil
			stands = current() && w.stillStands(ctx, v, head)
		}
		return err
	})
	switch {
	case err != nil:
		err = errUnreached
	case unusable(), unchecked():
		err = v.unready
	case v.confirmed.number < head.confirmed:
		err = fmt.Errorf("it has yet to see epoch %d confirmed", head.confirmed)
	case !stands:
		err = errCatchingUp
	default:
		return v, found, nil
	}
	return v, false, connect.NewError(connect.CodeUnavailable, err)
}

func (w watcher) Balance(ctx context.Context, r *api.BalanceRequest) (*api.BalanceResponse, error) {
	if r.Chain != w.chain.String() {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("watches chain %s; pass the ledger's chain as chain", w.chain))
	}
	if r.Account >= abi.MaxAccounts {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("an account's index is less than %d", abi.MaxAccounts))
	}
	v, newest, err := w.await(ctx, func(v view, head ledgerHead) bool { return !r.Unconfirmed || v.height >= head.height && v.whole() })
	if err != nil {
		return nil, err
	}
	account, answer := chain.Account(r.Account), &api.BalanceResponse{Epoch: v.confirmed.number}
	asset, now := v.balances.at(account)
	switch confirmed := machine.Balance(v.confirmed.end, r.Account); {
	case asset == 0:
		answer.Balance = confirmed
	case audit.AssetsIn(v.confirmed.end, v.confirmed.mayHavePurses())(account) == asset: // Otherwise it is newer than that state.
		answer.Units = confirmed
	}
	if r.Unconfirmed && newest {
		if answer.Unconfirmed = (&api.UnconfirmedBalance{Height: v.height}); asset == 0 {
			answer.Unconfirmed.Balance = now
		} else {
			answer.Unconfirmed.Units = now
		}
	}
	return answer, nil
}

func (w watcher) Page(ctx context.Context, r *api.PageRequest) (*api.PageResponse, error) {
	v, _, err := w.await(ctx, func(view, ledgerHead) bool { return true })
	if err != nil {
		return nil, err
	}
	epochs := v.epochs()
	i := slices.IndexFunc(epochs, func(e epoch) bool { return e.number == r.Epoch && e.number <= v.confirmed.number })
	if i < 0 || !slices.Contains(chain.PagesOf(epochs[i].withdrawals, uint32(len(epochs[i].deposits))), r.Number) {
		return nil, connect.NewError(connect.CodeNotFound,
			fmt.Errorf("holds no page %d of epoch %d: there is none, or the epoch is unconfirmed or long paid", r.Number, r.Epoch))
	}
	page, path := epochs[i].end.Page(r.Number)
	answer := &api.PageResponse{Page: page[:]}
	for _, sibling := range path {
		answer.Path = append(answer.Path, sibling.String())
	}
	return answer, nil
}

func (w watcher) Verdict(ctx context.Context, m *api.MessageID) (*api.VerdictResponse, error) {
	v, err := w.viewFor(ctx, m)
	if err != nil {
		return nil, err
	}
	return w.verdict(ctx, v, m)
}

// viewFor waits a little for a view that has executed a message. The view is of a history in which that is the move that it names.
func (w watcher) viewFor(ctx context.Context, m *api.MessageID) (view, error) {
	if m.Chain != w.chain.String() || m.Epoch == 0 {
		return view{}, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("watches chain %s; pass the message as that ledger's Move gives it", w.chain))
	}
	v, _, err := w.await(ctx, func(v view, _ ledgerHead) bool { return v.executed(m) })
	if err != nil {
		return v, err
	}
	return v, w.checkMove(ctx, m)
}

func (k kestrel) executed(m *api.MessageID) bool {
	return m.Epoch < k.open.number || m.Epoch == k.open.number && int(m.Number) < len(k.open.verdicts)
}

// verdict fails with "unavailable" if it does not know yet, and with "not_found" if it never will.
func (w watcher) verdict(ctx context.Context, v view, m *api.MessageID) (*api.VerdictResponse, error) {
	if !v.executed(m) {
		return nil, connect.NewError(connect.CodeUnavailable, fmt.Errorf("has yet to execute message %d of epoch %d", m.Number, m.Epoch))
	}
	var end chain.StateRoot
	if _, inView := v.executedEpoch(m.Epoch); !inView {
		var err error
		end, err = w.endOf(ctx, v, m.Epoch)
		if err != nil {
			return nil, errUnplaced(connect.CodeNotFound, m.Epoch, err)
		}
	}
	status, err := w.findVerdict(v, m, end)
	if connect.CodeOf(err) == connect.CodeNotFound {
		err = cmp.Or(w.mend(ctx, v, m), err)
	}
	if err != nil {
		return nil, err
	}
	if status == 0 {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("this chain's guest wrote no verdict on the message"))
	}
	if status == rawguest.StoppedFirst {
		status = abi.Unanswered
	}
	return api.NewVerdict(uint32(status), m.Epoch, m.Epoch <= v.confirmed.number), nil
}

// findVerdict needs the end of the epoch only if the view lacks its verdicts.
func (w watcher) findVerdict(v view, m *api.MessageID, end chain.StateRoot) (byte, error) {
	if e, ok := v.executedEpoch(m.Epoch); ok && int(m.Number) >= len(e.verdicts) {
		return 0, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("epoch %d has only %d messages", m.Epoch, len(e.verdicts)))
	} else if ok {
		return e.verdicts[m.Number], nil
	}
	mayYet := w.auditProgress().mayYetExecute(v, m.Epoch) // This comes first, since the audit may get there at any moment.
	status, err := w.pastVerdict(m.Epoch, end, m.Number)
	if err != nil && !lostForGood(err) {
		return 0, connect.NewError(connect.CodeUnavailable, fmt.Errorf("cannot read the verdicts of epoch %d just now", m.Epoch))
	}
	if err != nil && mayYet {
		return 0, connect.NewError(connect.CodeUnavailable, fmt.Errorf("missed epoch %d, and has yet to execute it", m.Epoch))
	}
	if err != nil {
		return 0, connect.NewError(connect.CodeNotFound,
			fmt.Errorf("has no verdict on message %d of epoch %d; ask a watcher that was running then", m.Number, m.Epoch))
	}
	return status, nil
}
