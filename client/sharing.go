package client

import (
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// fewCalls is how many calls may each have a connection of their own before the client tries to share one.
	fewCalls = 64
	// betweenTrials is how long it then remembers a failure, which may have been only an outage.
	betweenTrials = 10 * time.Second
)

// sharing is the default transport. Over TLS a daemon says whether it speaks HTTP/2, on
// which calls share a connection. In the clear it cannot, and speaks that only to those
// whom it exempts. So a client that has many calls waiting tries it.
type sharing struct {
	usual, http2 *http.Transport
	waiting      atomic.Int64 // It counts the calls that have had no answer yet.
	trials       sync.Map     // It holds a *trial for each host that has been tried.
}

// trial finds out whether a daemon speaks HTTP/2 to this client. The transport's timeouts end it.
type trial struct {
	over   chan struct{}
	spoken bool // It is set before over is closed.
}

// RoundTrip implements http.RoundTripper.
func (s *sharing) RoundTrip(request *http.Request) (*http.Response, error) {
	defer s.waiting.Add(-1)
	if s.waiting.Add(1) > fewCalls && request.URL.Scheme == "http" {
		t := s.try(request.URL.Host)
		select {
		case <-t.over:
			if t.spoken {
				return s.http2.RoundTrip(request)
			}
		case <-request.Context().Done():
		}
	}
	return s.usual.RoundTrip(request)
}

func (s *sharing) try(host string) *trial {
	t := &trial{over: make(chan struct{})}
	if earlier, ok := s.trials.LoadOrStore(host, t); ok {
		return earlier.(*trial)
	}
	go func() {
		defer close(t.over)
		answer, err := s.http2.RoundTrip(&http.Request{URL: &url.URL{Scheme: "http", Host: host, Path: "/healthz"}, Header: http.Header{}})
		if err != nil {
			time.AfterFunc(betweenTrials, func() { s.trials.Delete(host) })
			return
		}
		t.spoken = true
		_ = answer.Body.Close() // Any answer will do.
	}()
	return t
}

// CloseIdleConnections is what http.Client's method of that name calls.
func (s *sharing) CloseIdleConnections() {
	s.usual.CloseIdleConnections()
	s.http2.CloseIdleConnections()
}
