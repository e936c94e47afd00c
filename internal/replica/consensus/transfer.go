package consensus

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/frame"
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

// Get gives read a peer's answer. An answer that breaks off gives read an error, and never a clean end.
// So does a peer that keeps it waiting for longer than patience. The time that read itself takes does not count.
func (p Peers) Get(ctx context.Context, from ID, path string, patience time.Duration, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(patience, func() { cancel(fmt.Errorf("it was silent for %v", patience)) })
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
		return nil, fmt.Errorf("%s: %s", response.Status, bytes.TrimSpace(why))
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
const (
	statePath = "/state/5"
	maxState  = 2 << 30
	// statePatience leaves a busy peer time to encode the largest state.
	statePatience = 20 * time.Second
)

// importState replaces the machine's state with that of source.
func (m *Member) importState(ctx context.Context, source ID) error {
	var state []byte
	m.copied.Store(0)
	err := m.Peers().Get(ctx, source, fmt.Sprint(statePath, "?after=", m.applier.at.Index), statePatience, func(from io.Reader) (err error) {
		state, err = frame.Read(countingReader{from, &m.copied}, nil, maxState)
		return err
	})
	if err != nil {
		return err
	}
	return m.applier.install(state)
}

func (m *Member) serveState(w http.ResponseWriter, request *http.Request) {
	after, err := strconv.ParseUint(request.FormValue("after"), 10, 64)
	if err != nil || m.applier.machine.Saved().Index <= after {
		http.Error(w, "it has saved no later state", http.StatusConflict)
		return
	}
	_ = frame.Write(w, m.applier.machine.Export()) // The peer reports a frame that breaks off.
}
