package main

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// sevenCents is a watcher which says that every account has seven cents.
type sevenCents struct {
	api.UnimplementedWatcherHandler
}

func (sevenCents) Balance(context.Context, *api.BalanceRequest) (*api.BalanceResponse, error) {
	return &api.BalanceResponse{Balance: 7, Unconfirmed: &api.UnconfirmedBalance{Balance: 7, Height: 1}}, nil
}

func TestTypeScriptsBalanceIsNotOneWatchersWord(t *testing.T) {
	needs.Program(t, "node")
	root, err := filepath.Abs("../..")
	must(t, err)
	if _, err := os.Stat(filepath.Join(root, "sdk/node_modules")); err != nil {
		t.Skip("the rest needs sdk/check to have run")
	}
	term := startWithAssets(t)
	bug := known.Bug(t, 5260)
	term.run(fmt.Sprintf("cp %[1]q/cmd/kestrel/testdata/balance.mjs .; "+
		"%[1]q/sdk/node_modules/.bin/esbuild %[1]q/sdk/src/index.ts --bundle --format=esm --outfile=client.mjs", root))
	_, handler := api.NewWatcherHandler(sevenCents{})
	liar := httptest.NewServer(handler)
	defer liar.Close()

	term.run("kestrel balance")
	truth := term.run("node balance.mjs ${KESTREL_WATCHERS%%,*}")
	if truth == "refused" || truth == "7" {
		t.Fatalf("the honest watcher alone gives %s", truth)
	}
	switch got := term.run("node balance.mjs " + liar.URL + " ${KESTREL_WATCHERS%%,*}"); got {
	case "7":
		bug.Errorf("it gives the liar's 7 cents, though the other watcher says %s", truth)
	case "refused", truth:
	default:
		t.Errorf("it gives %s", got)
	}
}
