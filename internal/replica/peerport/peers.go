package peerport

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
	"strings"
	"time"
)

// Peers is how a replica gets from the others whatever the log does not carry.
type Peers struct {
	// IDs lists them from the next one on, so that no two replicas ask the same one first.
	IDs []ID
	// Client carries a request, over HTTP/2, to the handler of the peer whose [ID.URL] it names.
	Client *http.Client
}

// Peers makes HTTP requests over the transport.
func (t *Transport) Peers() Peers {
	own := ID(t.own.Place)
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(t.addresses)), func(id ID) bool { return id == own })
	next, _ := slices.BinarySearch(ids, own)
	return Peers{slices.Concat(ids[next:], ids[:next]), t.client}
}

// ErrSilent and ErrRefused say why [Peers.Get] failed, if the peer was reached.
var ErrSilent, ErrRefused = errors.New("it was silent"), errors.New("it refused")

// Get gives read a peer's answer. An answer that breaks off gives read an error, and never a clean end.
// So does a peer that keeps it waiting for longer than patience. The time that read itself takes does not count.
func (p Peers) Get(ctx context.Context, from ID, path string, patience time.Duration, read func(io.Reader) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(patience, func() { cancel(fmt.Errorf("%w for %v", ErrSilent, patience)) })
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
		return nil, fmt.Errorf("%w: %s: %s", ErrRefused, response.Status, bytes.TrimSpace(why))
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

const hostPrefix = "replica-"

// host is a replica's name in the URLs that [Peers.Client] takes.
func (id ID) host() string { return hostPrefix + strconv.FormatUint(uint64(id), 10) }

// URL is the base of the requests that [Peers.Client] carries to this replica.
func (id ID) URL() string { return "https://" + id.host() }

// parseHost is the inverse of host. It gives zero for any other name.
func parseHost(name string) ID {
	digits, ok := strings.CutPrefix(name, hostPrefix)
	id, err := strconv.ParseUint(digits, 10, 64)
	if !ok || err != nil {
		return 0
	}
	return ID(id)
}
