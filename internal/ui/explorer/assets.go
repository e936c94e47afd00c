package explorer

import (
	"context"
	"net/url"
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
)

func (e *Explorer) listedAssets() (*api.AssetsResponse, error) {
	return e.assets.get(func() (*api.AssetsResponse, error) {
		ctx, cancel := context.WithTimeout(e.ctx, patience)
		defer cancel()
		return e.Ledger.Assets(ctx)
	})
}

func (e *Explorer) serveAssets(context.Context, url.Values) (document, error) {
	return e.assetsPage.get(func() (document, error) {
		listed, err := e.listedAssets()
		if err != nil {
			return document{}, err
		}
		return encode(apiJSON{listed})
	})
}

// asset finds one by its symbol or its id. It is nil if there is none, or if the chain has only dollars.
func (e *Explorer) asset(name string) *api.Asset {
	if status, _ := e.chainStatus(); status.GetAssets() == 0 || name == "" { // A failure is met again by the rest of the search.
		return nil
	}
	listed, _ := e.listedAssets()
	for _, a := range listed.GetAssets() {
		if strings.EqualFold(name, a.Denomination.GetSymbol()) || name == a.Denomination.GetId() {
			return a
		}
	}
	return nil
}
