// Package statecopy copies a state machine's state from a peer.
//
// A replica that the log has left behind names the index that it has applied, and is sent a peer's state in one frame.
//
// It also names a ticket, under which the peer keeps that frame for a while. If the connection breaks, it asks for the rest.
// Otherwise a link that breaks more often than a state takes to cross it would never carry one.
package statecopy

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const (
	statePath = "/state/5"
	restPath  = "/state-rest/1"
	// MaxState bounds a state, in bytes.
	MaxState = 2 << 30
	// statePatience leaves a busy peer time to encode the largest state.
	statePatience = 20 * time.Second
	// A copy is given up once resumeTries in a row have brought nothing. They are resumePause apart.
	resumeTries = 5
	resumePause = time.Second
	// exportLifetime is how long a state is kept after a peer was last sent some of it. It outlasts the peer's tries.
	exportLifetime = 2 * time.Minute
)

// Client makes one copy at a time.
type Client struct {
	Peers  peerport.Peers
	copied atomic.Uint64
}

// Copied is how many bytes of the latest copy have arrived. It may be called at any moment.
func (c *Client) Copied() uint64 { return c.copied.Load() }

// Fetch returns the state of a peer that has saved one beyond an index of the log.
func (c *Client) Fetch(ctx context.Context, source peerport.ID, after uint64) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.copied.Store(0)
	first := fmt.Sprint(statePath, "?after=", after, "&")
	from, to := io.Pipe()
	var copying sync.WaitGroup
	copying.Go(func() { to.CloseWithError(c.copyState(ctx, source, first, to)) })
	state, err := frame.Read(from, nil, MaxState)
	cancel()
	from.Close()
	copying.Wait()
	return state, err
}

// copyState writes a peer's frame, over as many connections as that takes. The first asks for a path to which it adds the ticket.
func (c *Client) copyState(ctx context.Context, source peerport.ID, path string, to io.Writer) error {
	ticket := "ticket=" + rand.Text()
	for fruitless := 0; ; {
		before := c.copied.Load()
		err := c.Peers.Get(ctx, source, path+ticket, statePatience, func(from io.Reader) error {
			_, err := io.Copy(to, countingReader{from, &c.copied})
			return err
		})
		copied := c.copied.Load()
		fruitless++
		if copied > before {
			fruitless = 0
		}
		// A peer that has been silent for all its patience is not tried again, since another may be sound.
		if err == nil || copied == 0 || fruitless == resumeTries || errors.Is(err, peerport.ErrRefused) || fruitless > 0 && errors.Is(err, peerport.ErrSilent) || !wait.For(ctx, resumePause) {
			return err
		}
		path = fmt.Sprint(restPath, "?from=", copied, "&")
	}
}

// Server gives peers this replica's state.
type Server struct {
	// Saved is the index up to which the state is durable, and Export encodes a state that is no older.
	Saved  func() uint64
	Export func() []byte

	exports exports
}

// Mount adds the server's paths to the handler of the peers' port.
func (s *Server) Mount(mux *http.ServeMux) {
	mux.HandleFunc("GET "+statePath, s.serveState)
	mux.HandleFunc("GET "+restPath, s.serveRest)
}

func (s *Server) serveState(w http.ResponseWriter, request *http.Request) {
	after, err := strconv.ParseUint(request.FormValue("after"), 10, 64)
	if err != nil || s.Saved() <= after {
		http.Error(w, "it has saved no later state", http.StatusConflict)
		return
	}
	var framed bytes.Buffer
	_ = frame.Write(&framed, s.Export()) // A buffer takes all that it is given.
	e := s.exports.add(request.FormValue("ticket"), framed.Bytes())
	e.send(w, 0)
}

func (s *Server) serveRest(w http.ResponseWriter, request *http.Request) {
	from, err := strconv.Atoi(request.FormValue("from"))
	e := s.exports.find(request.FormValue("ticket"))
	if err != nil || e == nil || from < 0 || from > len(e.framed) {
		http.Error(w, "it no longer keeps that state", http.StatusGone)
		return
	}
	e.send(w, from)
}

// mostExports is one for each peer of a ledger of five. A newer one pushes out the oldest.
const mostExports = 4

// exports is the states that peers may still be copying. The zero value is ready.
type exports struct {
	mu   sync.Mutex
	kept []*export
}

type export struct {
	ticket string
	framed []byte
	lapse  *time.Timer
}

func (x *exports) add(ticket string, framed []byte) *export {
	x.mu.Lock()
	defer x.mu.Unlock()
	e := &export{ticket: ticket, framed: framed}
	// The timer must not hold the state, or one that was pushed out would stay in memory.
	e.lapse = time.AfterFunc(exportLifetime, func() { x.drop(ticket) })
	x.kept = append(slices.Delete(x.kept, 0, max(len(x.kept)+1-mostExports, 0)), e)
	return e
}

func (x *exports) drop(ticket string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.kept = slices.DeleteFunc(x.kept, func(e *export) bool { return e.ticket == ticket })
}

func (x *exports) find(ticket string) *export {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, e := range x.kept {
		if e.ticket == ticket {
			return e
		}
	}
	return nil
}

// send writes the frame from an offset on, and keeps it for as long as the peer takes some.
func (e *export) send(w io.Writer, from int) {
	for chunk := range slices.Chunk(e.framed[from:], 64<<10) {
		e.lapse.Reset(exportLifetime)
		if _, err := w.Write(chunk); err != nil {
			return // The peer asks for the rest.
		}
	}
}

type countingReader struct {
	from  io.Reader
	count *atomic.Uint64
}

func (r countingReader) Read(b []byte) (int, error) {
	n, err := r.from.Read(b)
	r.count.Add(uint64(n))
	return n, err
}
