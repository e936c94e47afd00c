package wallet

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
)

const fakeMemory = 1000

var fakeChain, fakePayee = chain.ID{1}, chain.KeyOf(numberedKey(9))

func numberedKey(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, ed25519.SeedSize))
}

// savedRow is a payment that has been made, and that no restore has lost.
type savedRow struct {
	id     string
	height uint64
	entry  chain.Entry
}

// payingLedger saves one move for each reference that it remembers. It can be restored, and has no other guard.
type payingLedger struct {
	api.UnimplementedLedgerHandler

	mu       sync.Mutex
	height   uint64
	saved    []savedRow
	restores []uint64 // the height that each went back to
}

func (l *payingLedger) pass(blocks uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.height += blocks
}

func (l *payingLedger) restore(height uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.height, l.restores = height, append(l.restores, height)
	l.saved = slices.DeleteFunc(l.saved, func(s savedRow) bool { return s.height > height })
}

func (l *payingLedger) cursor() string {
	return api.BlockTag{Time: 1, Era: uint64(len(l.restores))}.Cursor(api.Position{Height: l.height, Index: api.EndOfBlock})
}

func (l *payingLedger) remembered() []savedRow {
	return slices.DeleteFunc(slices.Clone(l.saved), func(s savedRow) bool { return s.height+fakeMemory <= l.height })
}

func (s savedRow) move() *api.Move {
	return &api.Move{
		Id: s.id, Reference: s.entry.Reference.String(), Intent: s.entry.Intent().String(), Saved: &api.Moment{Height: s.height},
		Withdrawal: &api.Withdrawal{Stage: api.Stage_STAGE_PAID}, Message: new(api.MessageID),
	}
}

func (*payingLedger) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 2000}, nil
}

func (l *payingLedger) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{
		Height: l.height, Chain: fakeChain.String(), Head: chain.Hash{1}.String(), Cursor: l.cursor(),
		ReferenceBlocks: fakeMemory, Constants: api.NewConstants(chain.Reference()),
	}, nil
}

func (l *payingLedger) Account(context.Context, *api.AccountRequest) (*api.AccountResponse, error) {
	return &api.AccountResponse{Height: l.height, Account: &api.Account{Balance: 1 << 40}}, nil
}

func (l *payingLedger) Rates(context.Context, *api.RatesRequest) (*api.RatesResponse, error) {
	return &api.RatesResponse{Height: l.height}, nil
}

func (l *payingLedger) History(_ context.Context, r *api.HistoryRequest) (*api.HistoryResponse, error) {
	answer := &api.HistoryResponse{Height: l.height, Cursor: l.cursor()}
	at, tag, _ := api.ParseCursor(r.Cursor)
	if since := l.restores[tag.Era:]; r.Cursor != "" && len(since) > 0 && slices.Min(since) < at.Height {
		answer.Undone = &api.Undone{Height: slices.Min(since), BackTo: fmt.Sprint(slices.Min(since))}
	}
	return answer, nil
}

func (l *payingLedger) Lookup(_ context.Context, r *api.LookupRequest) (*api.LookupResponse, error) {
	answer, asked := &api.LookupResponse{Height: l.height}, map[string]bool{}
	for _, reference := range r.References {
		asked[reference] = true
	}
	for _, s := range l.remembered() {
		if asked[s.entry.Reference.String()] {
			answer.Moves = append(answer.Moves, s.move())
		}
	}
	return answer, nil
}

func (l *payingLedger) Move(_ context.Context, r *api.MoveRequest) (*api.MoveResponse, error) {
	answer := &api.MoveResponse{Height: l.height}
	for _, s := range l.remembered() {
		if s.id == r.Id {
			answer.Move = s.move()
		}
	}
	return answer, nil
}

func (l *payingLedger) SubmitBatch(_ context.Context, r *api.SubmitBatchRequest) (*api.SubmitBatchResponse, error) {
	l.height++
	answer, earlier := new(api.SubmitBatchResponse), l.remembered()
	for _, encoded := range r.Envelopes {
		e, malformed := chain.DecodeEnvelope(encoded)
		if malformed != chain.OK {
			return nil, malformed
		}
		s, reason := savedRow{e.Entries()[0].ID(e.Chain).String(), l.height, e.Entries()[0]}, chain.OK
		switch at := slices.IndexFunc(earlier, func(s savedRow) bool { return s.entry.Reference == e.Reference }); {
		case at < 0:
			l.saved = append(l.saved, s)
		case earlier[at].entry.Intent() == s.entry.Intent():
			s, reason = earlier[at], chain.Duplicate
		default:
			s.height, reason = 0, chain.ReferenceTaken
		}
		receipt := &api.Receipt{Id: s.id, Height: s.height, Reason: reason.String()}
		answer.Answers = append(answer.Answers, &api.SubmitResponse{Height: l.height, Receipts: []*api.Receipt{receipt}})
	}
	return answer, nil
}

// fakeLink stands between a run and the ledger. It is given each call but the client's probes, and a function that answers it.
type fakeLink func(call string, answer func()) (arrives bool)

func soundLink(_ string, answer func()) bool {
	answer()
	return true
}

type linkedLedger struct {
	ledger *payingLedger
	link   fakeLink
}

func (l linkedLedger) RoundTrip(r *http.Request) (*http.Response, error) {
	recorder, link := httptest.NewRecorder(), l.link
	if r.URL.Path == api.LedgerReplicaProcedure {
		link = soundLink
	}
	arrives := link(r.URL.Path, func() {
		l.ledger.mu.Lock()
		defer l.ledger.mu.Unlock()
		_, handler := api.NewLedgerHandler(l.ledger)
		handler.ServeHTTP(recorder, r)
	})
	if !arrives { // The client does not try again after this, so no time has to pass.
		recorder = httptest.NewRecorder()
		recorder.Header().Set("Content-Type", "application/json")
		recorder.WriteHeader(http.StatusBadRequest)
		_, _ = recorder.WriteString(`{"code":"invalid_argument","message":"the link is down"}`)
	}
	return recorder.Result(), nil
}

// payoutRun is one run of the command.
type payoutRun struct {
	key            int
	orders, report string
	payers         string // It is empty for a user who has no home.
	rows           []sheet.Row
}

func rowsNamed(names ...string) (rows []sheet.Row) {
	for i, name := range names {
		rows = append(rows, sheet.Row{Line: i + 2, PayoutRow: client.PayoutRow{Reference: name, To: fakePayee, Amount: 100}})
	}
	return rows
}

func (run payoutRun) wallet(l *payingLedger, link fakeLink) *Wallet {
	ledger, _ := client.Dial([]string{"a"}, client.WithHTTPClient(&http.Client{Transport: linkedLedger{l, link}})) // It has an address.
	return &Wallet{
		Ledger: ledger, Signer: numberedKey(run.key), OrdersDir: run.orders, PayersDir: run.payers, ChainID: fakeChain, Timeout: time.Minute,
		Out: io.Discard, Notes: io.Discard, JSON: true,
	}
}

// play returns the ids that the run has printed.
func (run payoutRun) play(ctx context.Context, l *payingLedger, link fakeLink) (ids []string, _ error) {
	var printed bytes.Buffer
	w := run.wallet(l, link)
	w.Out = &printed
	out, err := OpenReport(run.report)
	if err != nil {
		return nil, err
	}
	err = w.Payout(ctx, run.rows, out, false)
	for line := range bytes.Lines(printed.Bytes()) {
		var row struct{ ID string }
		if json.Unmarshal(line, &row) == nil && row.ID != "" {
			ids = append(ids, row.ID)
		}
	}
	return ids, err
}

func noError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
