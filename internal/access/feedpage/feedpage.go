// Package feedpage gives cursors to a page of the ledger's feed that a watcher or a command has added to, or cut short.
package feedpage

import (
	"context"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

// Tie makes the page's cursor and those of its adjustments name their history, as the ledger's do. The page came with the cursor
// given. If a restore has undone that since, Tie fails, so it never ties an old page to the new history.
func Tie(ctx context.Context, ledger *client.Client, page *api.FeedResponse, given string, newestFirst bool) (err error) {
	oldestFirst := slices.All(page.Events)
	if newestFirst {
		oldestFirst, given = slices.Backward(page.Events), ""
	}
	var stamp api.Stamp
	for _, e := range oldestFirst {
		if e.Kind != api.EventKind_EVENT_KIND_ADJUSTMENT {
			continue
		}
		if len(page.Stretches) > 0 {
			stamp = api.StretchAt(page.Stretches, e.At.GetHeight()).Stamp(0)
		} else if stamp.Era != page.Era { // An older replica must be asked. Eras only rise, so that ends once the newest is reached.
			if stamp, err = stampAt(ctx, ledger, given, e.At.GetHeight()); err != nil {
				return err
			}
		}
		stamp.Time = uint64(e.At.GetTime().AsTime().UnixMilli())
		page.Place(e, e.Position(), stamp)
	}
	end := api.PositionOf(page.Cursor)
	switch last := len(page.Events) - 1; {
	case last >= 0 && page.Events[last].Position() == end && newestFirst:
		page.Cursor = page.Events[last].Cursor
	case last >= 0 && page.Events[last].Position() == end:
		page.Cursor = page.Events[last].Resume
	case !newestFirst && page.Cursor != given:
		stamp, err = stampAt(ctx, ledger, given, end.Height)
		page.Cursor = stamp.Cursor(end)
	}
	return err
}

func stampAt(ctx context.Context, ledger *client.Client, since string, height uint64) (api.Stamp, error) {
	cursor, err := ledger.CursorAt(ctx, since, height)
	if err != nil {
		return api.Stamp{}, err
	}
	_, stamp, err := api.ParseCursor(cursor)
	return stamp, err
}
