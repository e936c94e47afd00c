package explorer

import (
	"context"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// foundApplication is what a search adds under the kernel. All but the first need a watcher to serve the page.
type foundApplication struct {
	Application apiJSON `json:"application"` // The ledger knows it even once its deployment is pruned.
	Holdings    apiJSON `json:"holdings"`
	Emissions   apiJSON `json:"emissions"` // its last calls that had events
	Outcome     apiJSON `json:"outcome"`   // of a call
}

// application is given an id, and its move if a block that is kept holds that.
func (e *Explorer) application(ctx context.Context, id chain.MoveID, move *api.Move) (f foundApplication) {
	brief, cancel := context.WithTimeout(ctx, patience/4)
	defer cancel()
	if move.PlainKind() == chain.KindCall.String() && move.App != "" && e.Watcher != nil {
		f.Outcome = orNull(e.Watcher.Result(brief, move.Message))
	}
	if move != nil && move.Kind != chain.KindDeploy.String() {
		return f
	}
	app := chain.AppID(id)
	known, err := e.Ledger.Application(brief, app)
	if err != nil || known.Application == nil {
		return f
	}
	f.Application = apiJSON{known.Application}
	if status, err := e.Ledger.Status(brief); err == nil && e.Watcher != nil {
		f.Holdings = orNull(e.Watcher.ReadApp(brief, status.ChainID(), app, 0, 1))
		f.Emissions = orNull(e.Watcher.Feed(brief, &api.FeedRequest{App: app.String(), Limit: recentEvents, NewestFirst: true}))
	}
	return f
}
