package wallet

import (
	"context"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Events reports the calls in which an application has emitted events, oldest first. Each page is one watcher's word.
func (w *Wallet) Events(ctx context.Context, app chain.AppID, cursor string, follow bool) error {
	if _, err := w.application(ctx, app); err != nil {
		return err
	}
	var partial error
	for listed, answered := 0, false; ; {
		page, err := askWatchers(ctx, w, func(ctx context.Context, watcher *client.Watcher) (*api.FeedResponse, error) {
			return watcher.Feed(ctx, &api.FeedRequest{App: app.String(), Cursor: cursor})
		})
		switch {
		case follow && ctx.Err() != nil:
			return partial
		case err != nil && (!follow || !answered || client.EndsFeed(err)):
			return err
		case err == nil && cursor == "" && page.OlderElsewhere:
			partial = &PartialError{page.Floor}
		case err == nil && cursor == "" && page.Floor > 1:
			w.note("The blocks before %d have been pruned.", page.Floor)
		}
		for _, e := range page.GetEvents() {
			line := fmt.Sprintf("%-36s %s  account %d  %s\n", e.Cursor, clock(e.At.GetTime().AsTime()), e.AppCall.GetCaller(), strings.Join(describeAppCall(e), " "))
			if err := w.report(e, line); err != nil {
				return err
			}
		}
		if err == nil {
			cursor, listed, answered = page.Cursor, listed+len(page.Events), true
		}
		switch {
		case page.GetMore():
		case err == nil && partial != nil:
			return partial
		case follow:
			wait.For(ctx, followPause)
		default:
			w.note("Calls with events: %d. To go on from here, use --after %s", listed, cursor)
			return nil
		}
	}
}

// describeAppCall has the words that a line of a feed gives to an application's part in an event.
func describeAppCall(e *api.Event) (words []string) {
	var app chain.AppID
	if e.Kind == api.EventKind_EVENT_KIND_ADJUSTMENT && app.UnmarshalText([]byte(e.AppCall.GetApp())) == nil {
		words = append(words, "by application "+app.String())
	}
	for _, event := range e.AppCall.GetEvents() {
		words = append(words, fmt.Sprint("event ", event.Words))
	}
	if e.AppCall.GetEventsLost() {
		words = append(words, "events not kept")
	}
	return words
}

func encodeCall(call *api.AppCall) string {
	b, _ := proto.MarshalOptions{Deterministic: true}.Marshal(call) // It has been decoded, so it is valid.
	return string(b)
}

func decodeCall(encoded string) *api.AppCall {
	call := new(api.AppCall)
	if encoded == "" || proto.Unmarshal([]byte(encoded), call) != nil {
		return nil
	}
	return call
}
