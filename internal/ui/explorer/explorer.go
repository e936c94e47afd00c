// Package explorer shows the bridge to people: where a withdrawal is, how an
// epoch's game stands, and how the ledger is. It serves a web page, and draws
// the same game in a terminal.
//
// It knows only what the public client can ask. To show a game it follows the
// blocks from the epoch's close into a mirror (mirror.go), so a finished game
// is shown just as a live one is. It does not know the true history, and calls
// a claim false only once a proof has refuted it.
//
// It is a guest in a process that has deadlines, and strangers decide how much
// it is asked. So it does nothing until someone looks, keeps at most two mirrors
// (viewing.go), shares the overview and each game among all who ask, and
// does its work one piece at a time, with rests between (throttle.go).
package explorer

import (
	"context"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

// patience is how long a question to a daemon may take.
const patience = 2 * time.Second

// Options are all that an Explorer is given.
type Options struct {
	Ledger   *client.Client
	Replicas []*client.Client // one for each replica, which is asked only how it is
	Watcher  *client.Watcher  // the watcher that serves the page, if one does
	Wallet   WalletConfig
}

// Explorer answers questions about one chain. It is safe for concurrent use.
type Explorer struct {
	Options
	ctx           context.Context
	worker, desks throttle

	status   memo[*api.StatusResponse]
	overview memo[document]
	seats    memo[document]

	assets     memo[*api.AssetsResponse]
	assetsPage memo[document]

	newest, older viewing
	idle          *time.Timer // It empties the viewings.
}

// New returns an explorer, which asks the ledger nothing once ctx has ended.
func New(ctx context.Context, o Options) *Explorer {
	e := &Explorer{Options: o, ctx: ctx, worker: newWorker(), desks: newDesks()}
	e.idle = time.AfterFunc(forgetAfter, e.forget)
	return e
}

// Forget drops what the ledger has said so far, which a restore from a backup may have undone.
func (e *Explorer) Forget() {
	e.Ledger.Forget()
	e.idle.Reset(0)
}

func (e *Explorer) chainStatus() (*api.StatusResponse, error) {
	return e.status.get(func() (*api.StatusResponse, error) {
		ctx, cancel := context.WithTimeout(e.ctx, patience)
		defer cancel()
		return e.Ledger.Status(ctx)
	})
}
