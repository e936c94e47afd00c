package explorer

import (
	"bytes"
	"compress/gzip"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"io/fs"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/ui/voters"
)

//go:embed web
var embedded embed.FS

// policy lets a page load only its own files, and call only its own daemon and
// whatever is written after it. Trusted types make the browser
// refuse every way of turning a string into markup, so the page cannot be made
// to run what it shows, even by a mistake in it.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'; connect-src 'self'"

var errBadRequest = errors.New("epoch, at and height must be numbers, and lie within the history")

// Mount serves the explorer at /, the wallet at /wallet, and all that they need
// under /explorer/. Those paths are the pages' own, and no part of the API.
func (e *Explorer) Mount(mux *http.ServeMux) {
	web, _ := fs.Sub(embedded, "web") // the name is valid
	for pattern, serve := range map[string]http.HandlerFunc{
		"/{$}":             func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, web, "index.html") },
		"/explorer/{file}": func(w http.ResponseWriter, r *http.Request) { http.ServeFileFS(w, r, web, r.PathValue("file")) },
		"/wallet": func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", e.Wallet.policy(e.Wallet.WalletReplicas...))
			http.ServeFileFS(w, r, web, "wallet.html")
		},

		"/explorer/nodes":    answer(func(context.Context, url.Values) (document, error) { return encode(e.Wallet) }),
		"/explorer/overview": answer(e.serveOverview),
		"/explorer/seats":    answer(e.serveSeats),
		"/explorer/assets":   answer(e.serveAssets),
		"/explorer/search":   answer(e.serveSearch),
		"/explorer/game":     answer(e.serveGame),
		"/explorer/closeup":  answer(e.serveCloseup),
	} {
		mux.HandleFunc("GET "+pattern, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Content-Security-Policy", e.Wallet.policy())
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Referrer-Policy", "no-referrer")
			w.Header().Set("Cache-Control", "no-cache")
			// No page needs a range, and a list of 2,000 would keep a turn for ten times its length.
			r.Header.Del("Range")
			serve(w, r)
		})
	}
}

func (e *Explorer) serveOverview(context.Context, url.Values) (document, error) {
	return e.overview.get(func() (document, error) { return encode(e.survey()) })
}

func (e *Explorer) serveSeats(context.Context, url.Values) (document, error) {
	return e.seats.get(func() (document, error) {
		ctx, cancel := context.WithTimeout(e.ctx, patience)
		defer cancel()
		answer, err := e.Ledger.Seats(ctx)
		if err != nil {
			return document{}, err
		}
		return encode(voters.List(answer.Seats))
	})
}

func (e *Explorer) serveSearch(ctx context.Context, query url.Values) (document, error) {
	return e.desks.do(ctx, func(ctx context.Context) (document, error) {
		f, err := e.search(ctx, query.Get("q"))
		if err != nil {
			return document{}, err
		}
		return encode(f)
	})
}

func (e *Explorer) serveGame(ctx context.Context, query url.Values) (document, error) {
	epoch, err := strconv.ParseUint(query.Get("epoch"), 10, 64)
	if err != nil {
		return document{}, errBadRequest
	}
	look := func(ctx context.Context) (document, error) {
		return e.look(ctx, epoch, func(v *viewing) (_ document, err error) {
			if v.described.plain == nil {
				v.described, err = encode(v.describe())
			}
			return v.described, err
		})
	}
	// Any other request waits at a desk, so few can be in front of those who watch the live game.
	if status, err := e.chainStatus(); err == nil && epoch == liveEpoch(status) {
		return look(ctx)
	}
	return e.desks.do(ctx, look)
}

func (e *Explorer) serveCloseup(ctx context.Context, query url.Values) (document, error) {
	epoch, badEpoch := strconv.ParseUint(query.Get("epoch"), 10, 64)
	at, badAt := strconv.ParseUint(query.Get("at"), 10, 64)
	height, badHeight := strconv.ParseUint(query.Get("height"), 10, 8)
	if errors.Join(badEpoch, badAt, badHeight) != nil {
		return document{}, errBadRequest
	}
	return e.desks.do(ctx, func(ctx context.Context) (document, error) {
		return e.look(ctx, epoch, func(v *viewing) (document, error) {
			if bits := v.constants.TraceBits; int(height) > bits || at>>bits != 0 {
				return document{}, errBadRequest
			}
			return encode(v.closeup(at, int(height)))
		})
	})
}

// document is JSON that is ready to send to any number of browsers.
type document struct{ plain, zipped []byte }

// zipAbove is the size from which a document is worth compressing.
const zipAbove = 16 << 10

func encode(v any) (document, error) {
	plain, err := json.Marshal(v)
	if err != nil || len(plain) < zipAbove {
		return document{plain: plain}, err
	}
	var zipped bytes.Buffer
	w, _ := gzip.NewWriterLevel(&zipped, gzip.BestSpeed) // the level is valid
	_, err = w.Write(plain)
	err = errors.Join(err, w.Close())
	return document{plain, zipped.Bytes()}, err
}

// answer sends a document, or else a sentence for the page to show.
func answer(work func(context.Context, url.Values) (document, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		// The explorer keeps to its own share of a core, and waits for that and for the ledger.
		var d document
		err := daemon.Aside(r.Context(), func() (err error) {
			ctx, cancel := context.WithTimeout(r.Context(), 2*patience)
			defer cancel()
			d, err = work(ctx, r.URL.Query())
			return err
		})
		switch {
		case errors.Is(err, errBadRequest):
			http.Error(w, err.Error(), http.StatusBadRequest)
		case errors.Is(err, errNoGame):
			http.Error(w, err.Error(), http.StatusNotFound)
		case errors.Is(err, client.ErrPruned):
			http.Error(w, "that is in none of the blocks that the replicas keep; the older ones are pruned, so they cannot say whether it was in those", http.StatusGone)
		case errors.Is(err, errBusy):
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		case err != nil: // which may name addresses that are not for strangers
			http.Error(w, "this node is busy, or cannot reach the ledger", http.StatusServiceUnavailable)
		default:
			d.send(w, r)
		}
	}
}

func (d document) send(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Vary", "Accept-Encoding")
	body := d.plain
	if d.zipped != nil && strings.Contains(r.Header.Get("Accept-Encoding"), "gzip") {
		w.Header().Set("Content-Encoding", "gzip")
		body = d.zipped
	}
	_, _ = w.Write(body) // if the browser has gone, there is nobody to tell
}
