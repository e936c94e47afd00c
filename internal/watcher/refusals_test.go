package watcher

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/explorer"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// Bug 2007.
func TestAProviderBuysOnNoStateThatNobodyHasChecked(t *testing.T) {
	for name, c := range map[string]struct {
		wiped, pruned bool
		trustUpTo     uint64
	}{
		"the keeper is away":                 {},
		"its disk is lost too":               {wiped: true},
		"the keeper has pruned the epochs":   {wiped: true, pruned: true},
		"its operator vouches for too few":   {pruned: true, trustUpTo: 2},
		"its operator vouches for all three": {pruned: true, trustUpTo: 3},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				defer time.Sleep(time.Minute) // The client's probes end.
				w := newWorld(t)
				state := w.recordEpoch(w.start, false)
				if !c.wiped {
					_, alarm := w.replay(dir, state)
					w.must(alarm)
				}
				state = w.recordEpoch(w.recordEpoch(state, false), false)
				head := w.block(alice)
				pruner, keeper := *w, *w
				if pruner.floor = head.Height; c.pruned {
					keeper = pruner
				}
				replicas := twoReplicas{servedWorld{world: &pruner}, servedWorld{world: &keeper}, time.Now().Add(150 * time.Second)}
				for start, keeperBack := range []bool{false, false, true, true} {
					p, stop := w.auditFrom(dir, replicas)
					p.trustedUpTo = c.trustUpTo
					s := started(&session{process: p, book: market.NewBook(0), from: 3, executor: w.executor(head, state)})
					for range 70 {
						time.Sleep(time.Second)
						s.publish()
					}
					if why := p.current().whyNotBuying(); (why == nil) != (keeperBack && !c.pruned || c.trustUpTo == 3) {
						t.Errorf("after start %d, what keeps it from buying is %v", start, why)
					}
					stop()
				}
			})
		})
	}
}

// Bug 2011.
func TestAProviderBuysUnderNoConstantThatItHasNotApproved(t *testing.T) {
	w := newWorld(t)
	first, next := w.genesis.Terms(), w.genesis.Terms()
	next.Constants.MoveFee++
	next.Constants.EpochBlocks, next.Constants.Window = 15_000_000, 13
	soon := market.Announcement{Amended: chain.Amended{Pending: next.Hash(), NoticeLeft: chain.QuoteBlocks}, Terms: next, Of: next.Hash()}
	for approved, buys := range map[string]bool{"": false, "window=13": false, "window=13 epoch_blocks=3": false, "window=13 epoch_blocks=15000000": true} {
		p := market.Policy{Constants: strings.Fields(approved)}
		if before, after := p.Unapproved(w.genesis, first, soon), p.Unapproved(w.genesis, next, market.Announcement{}); (before == nil) != buys || (after == nil) != buys {
			t.Errorf("with %q approved it says %v just before the switch, and %v after it", approved, before, after)
		}
	}
	for text, sound := range map[string]bool{"window=13": true, "close_blocks=0": true, "window": false, "windows=13": false, "window=013": false, "bond=1.00": false} {
		if err := (ProviderConfig{Key: "key", ApprovedConstants: []string{text}}).validate(); (err == nil) != sound {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

// providerOf returns a provider whose ledger is a world's, and its API.
func providerOf(w *world) (*process, http.Handler) {
	ledger, err := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: servedWorld{world: w}}))
	w.must(err)
	p := &process{
		genesis: w.genesis, chain: w.genesis.ID(), ledger: ledger, secret: council,
		log: slog.New(slog.DiscardHandler), fresh: freshness{wanted: make(chan struct{}, 1)},
	}
	port, err := daemon.NewPort(daemon.Public{}, p.log)
	w.must(err)
	return p, p.handler(w.Context(), port, explorer.WalletConfig{})
}

func post(ctx context.Context, handler http.Handler, procedure, body string) *httptest.ResponseRecorder {
	answer, request := httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, procedure, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	handler.ServeHTTP(answer, request)
	return answer
}

// Bug 2043.
func TestABookGivesNoBalanceThatARestoreHasUndone(t *testing.T) {
	for _, restored := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute)
			old, now := newWorld(t), newWorld(t)
			last := old.block(alice, selling(1))
			if now.block(alice); !restored {
				now = old
			}
			p, handler := providerOf(now)
			s := started(&session{process: p, book: market.NewBook(0), executor: old.executor(last, old.start)})
			s.book.State(1, 4321, 0)
			s.publish()
			go p.fresh.keepAsking(t.Context(), p.ledger, p.callPatience())
			answer := post(t.Context(), handler, api.ProviderBookProcedure, "{}")
			if answer.Code != http.StatusOK || strings.Contains(answer.Body.String(), `"4321"`) == restored {
				t.Errorf("that the ledger was restored is %t, and the book is %s", restored, answer.Body)
			}
		})
	}
}

// Bug 2079.
func TestTakesAsLongARequestAsAReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, handler := providerOf(newWorld(t))
		for _, procedure := range []string{api.WatcherStatusProcedure, api.ProviderBookProcedure} {
			for size, taken := range map[int]bool{96 << 10: true, 96<<10 + 1: false} {
				if answer := post(t.Context(), handler, procedure, "{}"+strings.Repeat(" ", size-2)); (answer.Code == http.StatusOK) != taken {
					t.Errorf("%s answers %d bytes with %s", procedure, size, answer.Body)
				}
			}
		}
	})
}

// Bug 2001.
func TestAStartCountsWhatHasBeenPaidOfAnEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		e := w.executor(w.block(alice, chain.Deposit{To: alice, Amount: 100}), w.start)
		w.must(w.feed(e, w.block(alice, slices.Repeat([]chain.Move{selling(1)}, abi.PageRecords+2)...)))
		w.claim(e.closed().end.Root())
		w.confirm()
		page, path := e.closed().end.Page(0)
		w.block(alice, chain.PayPage{Epoch: 1, Page: &page, Path: path})
		w.block(alice)
		v := w.runSession(t.TempDir())
		if v.escrow != 200-abi.PageRecords || v.owed != v.escrow {
			t.Errorf("it finds %d owed, and %d in escrow: %v", v.owed, v.escrow, v.unready)
		}
	})
}

// Bug 2079.
func TestAClearedAlarmStaysClearThoughTheFalseStateIsNotRecorded(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		w.firstEpoch()
		w.claim(chain.StateRoot{1})
		w.confirm()
		for range 2 {
			if v := w.runSession(dir); !errors.Is(v.unready, errFalseConfirmed) {
				t.Fatalf("it says %v", v.unready)
			}
		}
		w.must(os.Remove(filepath.Join(dir, alarmFile)))
		for range 2 {
			if v := w.runSession(dir); v.unready == nil || v.confirmed.end != nil || !strings.Contains(v.unready.Error(), "has been cleared") {
				t.Errorf("once the alarm is cleared it says %v", v.unready)
			}
		}
	})
}

// runSession runs a watcher's session for two seconds, on a chain that has recorded no epoch, and returns its view.
func (w *world) runSession(dir string) view {
	p, _ := providerOf(w)
	p.secret, p.alarmPath, p.parts = nil, filepath.Join(dir, alarmFile), partclient.New(worldParts{w})
	w.must(p.readAlarms())
	ctx, cancel := context.WithTimeout(w.Context(), 2*time.Second)
	defer cancel()
	w.Log("the session ends with:", p.session(ctx))
	v, _ := p.view.Get()
	return v
}

// worldParts supplies a world's first state, and its inboxes.
type worldParts struct{ world *world }

func (s worldParts) Part(_ context.Context, id parts.ID) ([]byte, error) {
	if id.Kind == parts.OfInbox {
		var inbox parts.Inbox
		for _, b := range s.world.blocks {
			for _, m := range b.Outcome.Messages {
				if b.Outcome.Epoch == id.Epoch {
					inbox.Append(m.Chunk())
				}
			}
		}
		proof, messages, _ := inbox.Part(id)
		return partclient.Pack(id, slices.Concat(proof, messages)), nil
	}
	index := s.world.start.Index()
	for _, entry := range index.Entries {
		if entry.ID() == id {
			return partclient.Pack(id, s.world.start.Part(entry.Place)), nil
		}
	}
	return partclient.Pack(id, index.Encode()), nil
}

// Terms that are announced just after a quote must not take effect while it lasts (bug 2011).
func TestNoQuoteOutlastsAShortNotice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.genesis.Constants.Window, w.genesis.Constants.UnbondBlocks = 300, 10
		p, _ := providerOf(w)
		p.policy.Life = market.QuoteLife(w.genesis.Constants)
		started(&session{process: p, book: &market.Book{Funds: market.Funds{Balance: 1000}, FundsAt: 1}, executor: w.executor(w.block(alice), w.start)}).publish()
		answer, err := p.Quote(t.Context(), &api.QuoteRequest{Chain: p.chain.String(), Amount: 50})
		if answer.GetQuote().GetExpiry() != 11 {
			t.Errorf("it answers %v, %v", answer, err)
		}
	})
}

// Bug 5046.
func TestABookGivesOnlyFiguresThatTheLedgerHasGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute)
		w := newWorld(t)
		w.block(alice)
		p, _ := providerOf(w)
		s := started(&session{process: p, book: market.NewBook(7), executor: w.executor(w.block(alice), w.start)})
		go p.fresh.keepAsking(t.Context(), p.ledger, p.callPatience())
		expect := func(height, balance uint64) {
			t.Helper()
			s.publish()
			if book, err := (watcher{process: p}).Book(t.Context(), nil); err != nil || book.Height != height || book.Balance != balance || book.Exposure != 0 {
				t.Errorf("the book is %v, with the error %v, and the ledger has given %d at block %d", book, err, balance, height)
			}
		}
		expect(0, 0)
		s.book.State(1, 4321, 0)
		s.book.Follow(2, &chain.Outcome{Sales: []chain.Sale{{Buyer: 7, Price: 99, Amount: 100}}, Payouts: []chain.Payout{{Payee: 7, Record: chain.Record{Amount: 100}}}})
		expect(1, 4321)
	})
}
