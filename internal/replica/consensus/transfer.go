package consensus

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Peers is how a replica gets from the others whatever the log does not carry.
type Peers struct {
	// IDs lists them from the next one on, so that no two replicas ask the same one first.
	IDs []ID
	// Client carries a request, over HTTP/2, to the [Config.Handler] of the peer whose [ID.URL] it names.
	Client *http.Client
}

func (t *transport) peers() Peers {
	own := ID(t.own.Place)
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(t.addresses)), func(id ID) bool { return id == own })
	next, _ := slices.BinarySearch(ids, own)
	return Peers{slices.Concat(ids[next:], ids[:next]), t.client}
}

var errSilent, errRefused = errors.New("it was silent"), errors.New("it refused")

// Get gives read a peer's answer. An answer that breaks off gives read an error, and never a clean end.
// So does a peer that keeps it waiting for longer than patience. The time that read itself takes does not count.
func (p Peers) Get(ctx context.Context, from ID, path string, patience time.Duration, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(patience, func() { cancel(fmt.Errorf("%w for %v", errSilent, patience)) })
	defer silence.Stop()
	body, err := p.open(ctx, from.URL()+path)
	if err == nil {
		defer body.Close()
		err = read(bufio.NewReaderSize(patientReader{body, silence, patience}, 64<<10))
	}
	if err != nil {
		return fmt.Errorf("getting %s from replica %d: %w", path, from, errors.Join(err, context.Cause(ctx)))
	}
	return nil
}

func (p Peers) open(ctx context.Context, url string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := p.Client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		why, _ := io.ReadAll(io.LimitReader(response.Body, 256)) // The status is enough without it.
		return nil, fmt.Errorf("%w: %s: %s", errRefused, response.Status, bytes.TrimSpace(why))
	}
	return response.Body, nil
}

// patientReader runs a timer while a read waits.
type patientReader struct {
	from     io.Reader
	silence  *time.Timer
	patience time.Duration
}

func (r patientReader) Read(b []byte) (int, error) {
	r.silence.Reset(r.patience)
	defer r.silence.Stop()
	return r.from.Read(b)
}

// A replica that the log has left behind names the index that it has applied, and is sent a peer's state in one frame.
//
// It also names a ticket, under which the peer keeps that frame for a while. If the connection breaks, it asks for the rest.
// Otherwise a link that breaks more often than a state takes to cross it would never carry one.
const (
	statePath = "/state/5"
	restPath  = "/state-rest/1"
	maxState  = 2 << 30
	// statePatience leaves a busy peer time to encode the largest state.
	statePatience = 20 * time.Second
	// A copy is given up once resumeTries in a row have brought nothing. They are resumePause apart.
	resumeTries = 5
	resumePause = time.Second
	// exportLifetime is how long a state is kept after a peer was last sent some of it. It outlasts the peer's tries.
	exportLifetime = 2 * time.Minute
)

// importState replaces the machine's state with that of source.
func (m *Member) importState(ctx context.Context, source ID) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m.copied.Store(0)
	first := fmt.Sprint(statePath, "?after=", m.applier.at.Index, "&")
	from, to := io.Pipe()
	var copying sync.WaitGroup
	copying.Go(func() { to.CloseWithError(m.copyState(ctx, source, first, to)) })
	state, err := frame.Read(from, nil, maxState)
	cancel()
	from.Close()
	copying.Wait()
	if err != nil {
		return err
	}
	return m.applier.install(state)
}

// copyState writes a peer's frame, over as many connections as that takes. The first asks for a path to which it adds the ticket.
func (m *Member) copyState(ctx context.Context, source ID, path string, to io.Writer) error {
	ticket := "ticket=" + rand.Text()
	for fruitless := 0; ; {
		before := m.copied.Load()
		err := m.Peers().Get(ctx, source, path+ticket, statePatience, func(from io.Reader) error {
			_, err := io.Copy(to, countingReader{from, &m.copied})
			return err
		})
		copied := m.copied.Load()
		fruitless++
		if copied > before {
			fruitless = 0
		}
		// A peer that has been silent for all its patience is not tried again, since another may be sound.
		if err == nil || copied == 0 || fruitless == resumeTries || errors.Is(err, errRefused) || fruitless > 0 && errors.Is(err, errSilent) || !wait.For(ctx, resumePause) {
			return err
		}
		path = fmt.Sprint(restPath, "?from=", copied, "&")
	}
}

func (m *Member) serveState(w http.ResponseWriter, request *http.Request) {
	after, err := strconv.ParseUint(request.FormValue("after"), 10, 64)
	if err != nil || m.applier.machine.Saved().Index <= after {
		http.Error(w, "it has saved no later state", http.StatusConflict)
		return
	}
	var framed bytes.Buffer
	_ = frame.Write(&framed, m.applier.machine.Export()) // A buffer takes all that it is given.
	e := m.exports.add(request.FormValue("ticket"), framed.Bytes())
	e.send(w, 0)
}

func (m *Member) serveRest(w http.ResponseWriter, request *http.Request) {
	from, err := strconv.Atoi(request.FormValue("from"))
	e := m.exports.find(request.FormValue("ticket"))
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
