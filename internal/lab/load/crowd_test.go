package load

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestEachOfACrowdHasItsOwnHostAndHandshakeAndOneTry(t *testing.T) {
	needs.RealClock(t)
	if runtime.GOOS != "linux" {
		t.Skip("it needs many addresses on loopback")
	}
	var mu sync.Mutex
	calls := map[string]int{}
	submit := connect.NewUnaryHandlerSimple(api.LedgerSubmitProcedure, func(context.Context, *api.SubmitRequest) (*api.SubmitResponse, error) {
		return &api.SubmitResponse{Receipts: []*api.Receipt{api.NewReceipt(chain.Receipt{Height: 7})}}, nil
	})
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		host, _, _ := net.SplitHostPort(r.RemoteAddr)
		calls[host]++
		if r.TLS.DidResume {
			t.Error("a handshake was cut short")
		}
		if len(calls)%2 == 0 {
			panic(http.ErrAbortHandler)
		}
		submit.ServeHTTP(w, r)
	}))
	defer server.Close()
	c := newCrowd(t.Context(), []string{server.URL})
	for i := range 10 {
		if receipt, err := c.submit(t.Context(), nil, i, nil, time.Now()); err != nil || receipt.Saved() != (i%2 == 0) {
			t.Errorf("request %d ends with %+v, %v", i, receipt, err)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	for host, n := range calls {
		if n != 1 || len(calls) != 10 {
			t.Errorf("%s, of %d hosts, made %d calls", host, len(calls), n)
		}
	}
}

func TestARateIsKeptWhateverIsUnanswered(t *testing.T) {
	const requests = 2 * maxInFlight
	p := Plan{Seed: 1, Accounts: 100, Epochs: 2, Config: Config{Withdrawals: []int{requests, 10}, PerS: 500, AfterS: 3}}
	g := genesisFor(p, chain.Reference())
	d := newDirector(newAuthor(p, g))
	if early := d.release(); len(early) > 0 {
		t.Fatalf("%d requests follow the blocks", len(early))
	}
	batch := d.schedule()
	if len(batch) < requests || len(d.release())+len(d.schedule()) > 0 {
		t.Fatalf("%d requests are scheduled, or the next epoch's follow at once", len(batch))
	}
	if first, later := batch[0].after, batch[1000].after; first != 3*time.Second || later != 5*time.Second {
		t.Errorf("they are due after %v and %v", first, later)
	}
	if lasts := time.Duration(p.Blocks(g.Constants)) * time.Duration(g.Constants.BlockTime); lasts < batch[len(batch)-1].after+startTime {
		t.Errorf("the epoch lasts only %v", lasts)
	}
}

func TestATallyCountsWhatUsersWereToldAndNoticesALateLoad(t *testing.T) {
	start, epochs := time.Now(), []tally{{planned: 200}, {planned: 2}}
	add := func(epoch int, r role, reason chain.Reason, late time.Duration) {
		a := reply{dispatch{request: &request{role: r}}, chain.Receipt{Reason: reason, Height: 1}, start, late, 0}
		if reason != chain.OK {
			a.receipt.Height = 0
		}
		epochs[epoch].add(a, start.Add(2*time.Second))
	}
	for range 6 {
		add(0, withdrawal, chain.OK, 0)
	}
	add(0, withdrawal, chain.Busy, 2*mostLate)
	add(0, badSignature, chain.BadSignature, 2*mostLate)
	add(1, withdrawal, chain.OK, 0)
	add(1, withdrawal, chain.Busy, 0)
	if share, perS := service(epochs); share != 0.5 || perS != 3 || epochs[0].behind() != nil {
		t.Errorf("%v were saved, at %v a second: %v", share, perS, epochs[0].behind())
	}
	add(0, withdrawal, chain.OK, 2*mostLate)
	if epochs[0].behind() == nil {
		t.Error("three in 200 were late, and the load does not say so")
	}
}
