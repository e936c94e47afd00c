// Package feedpage gives cursors to a page of the ledger's feed that a watcher or a command has added to, or cut short.
package feedpage

import (
	"context"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
)

// Tie makes the page's cursor and those of its adjustments name their history, as the ledger's do. The page came with the cursor
// given. If a restore has undone that since, Tie fails, so it never ties an old page to the new history.
func Tie(ctx context.Context, ledger *client.Client, page *api.FeedResponse, given string, newestFirst bool) (err error) {
	for _, e := range page.Events {
		if height := e.At.GetHeight(); e.Kind == api.EventKind_EVENT_KIND_ADJUSTMENT || e.Kind == api.EventKind_EVENT_KIND_EMISSION {
			e.Place(e.Position(), api.BlockTag{Time: uint64(e.At.GetTime().AsTime().UnixMilli()), Era: page.EraAt(height)})
		}
	}
	end := api.PositionOf(page.Cursor)
	switch last := len(page.Events) - 1; {
	case last >= 0 && page.Events[last].Position() == end:
		page.Cursor = page.Events[last].Resume
	case !newestFirst && page.Cursor != given:
		var blockTag api.BlockTag
		blockTag, err = blockTagAt(ctx, ledger, given, end.Height)
		page.Cursor = blockTag.Cursor(end)
	}
	return err
}

func blockTagAt(ctx context.Context, ledger *client.Client, since string, height uint64) (api.BlockTag, error) {
	cursor, err := ledger.CursorAt(ctx, since, height)
	if err != nil {
		return api.BlockTag{}, err
	}
	_, blockTag, err := api.ParseCursor(cursor)
	return blockTag, err
}
