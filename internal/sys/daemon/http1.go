package daemon

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
)

// The library parses strangers' requests, but its server cannot serve them. While
// a handler runs, that server reads the connection from a second goroutine, and
// TLS would do whatever it read there outside any turn.

const (
	maxHeaderBytes  = 8 << 10
	maxHeaderFields = 100 // each takes far more memory than it has bytes
	maxBodyBytes    = 96 << 10
)

var (
	errTooLarge = connect.NewError(connect.CodeResourceExhausted, fmt.Errorf("a request may hold at most %d bytes", maxBodyBytes))
	errShut     = connect.NewError(connect.CodeUnavailable, errors.New("earlier calls of this kind have not come back, so the server's disk may have hung"))
)

// serve answers one request after another, until the connection fails or one of its ends is done.
func (c *connection) serve(ctx context.Context, config *tls.Config, handler http.Handler) {
	var stream io.ReadWriter = c
	if config != nil {
		stream = tls.Server(c, config)
	}
	limit := &io.LimitedReader{R: stream}
	in, out := bufio.NewReaderSize(limit, 2<<10), bufio.NewWriterSize(stream, 2<<10)
	for last := false; !last; {
		limit.N = maxHeaderBytes
		_ = c.SetReadDeadline(time.Now().Add(patience)) // if it fails, so does the read
		r, err := http.ReadRequest(in)
		if err != nil || !acceptable(r.Header) {
			return
		}
		r = r.WithContext(ctx)
		r.RemoteAddr = c.RemoteAddr().String()
		r.Close = r.Close || !r.ProtoAtLeast(1, 1)
		limit.N = 2 * maxBodyBytes // which leaves room for the marks between chunks
		w := &response{connection: c, out: out, request: r, header: http.Header{}}
		if c.answer(w, r, handler) != nil {
			return
		}
		last, c.requestBytes, c.corked = r.Close, 0, false
	}
	if c.held {
		_ = Aside(ctx, func() error { return linger(ctx) }) // If the caller is out, what follows fails too.
	}
	// A reset could overtake the answer, so the peer gets to close first.
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok && half.CloseWrite() == nil {
		_ = c.SetReadDeadline(time.Now().Add(patience))
		_, _ = io.Copy(io.Discard, c)
	}
}

// acceptable refuses too many fields, and a space in a field's name, which the library's
// parser leaves to its server. A proxy might take "Content-Length :" for a length where
// the port did not, and the body would then pass for the next request.
func acceptable(header http.Header) bool {
	for name := range header {
		if strings.Contains(name, " ") {
			return false
		}
	}
	return len(header) <= maxHeaderFields
}

// answer reads a request's body, and sends the handler's answer or a refusal.
func (c *connection) answer(w *response, r *http.Request, handler http.Handler) error {
	if r.ProtoMajor != 1 {
		r.Close = true
		http.Error(w, "this port speaks HTTP/2 only to the callers that its operator lists", http.StatusHTTPVersionNotSupported)
		return w.send(true)
	}
	err := readBody(w.out, r)
	if err == nil {
		err = c.call(w, r, handler)
	}
	switch {
	case errors.Is(err, errTooLarge), errors.Is(err, errShut):
		r.Close = true
		_ = connect.NewErrorWriter().Write(w, r, err) // it writes only to memory
	case err != nil:
		return err
	}
	return w.send(true)
}

// readBody replaces a request's body by a copy in memory.
//
// A handler is never kept waiting for a stranger in the middle of a message, on
// the way in or out. ConnectRPC reuses its buffers, so a call that waited there
// with a few bytes could keep the megabytes of an earlier one.
func readBody(out *bufio.Writer, r *http.Request) error {
	if r.ContentLength > maxBodyBytes {
		return errTooLarge
	}
	if r.ProtoAtLeast(1, 1) && strings.EqualFold(r.Header.Get("Expect"), "100-continue") {
		_, _ = out.WriteString("HTTP/1.1 100 Continue\r\n\r\n") // Flush returns any error
		if err := out.Flush(); err != nil {
			return err
		}
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, maxBodyBytes+1))
	if len(body) > maxBodyBytes {
		return errTooLarge
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	return err
}

func (c *connection) call(w *response, r *http.Request, handler http.Handler) error {
	var open bool
	c.port.update(func(s *schedule, now time.Duration) { open = s.begin(now, &c.caller, r.URL.Path) })
	if !open {
		return errShut
	}
	defer c.port.update(func(s *schedule, now time.Duration) {
		s.end(&c.caller)
		r.Close = !s.unpark(now, &c.caller) || r.Close
	})
	handler.ServeHTTP(w, r)
	return nil
}

// response keeps what a handler writes, and sends it when the handler flushes or returns.
type response struct {
	connection *connection
	out        *bufio.Writer // after an error it takes nothing more, and Flush returns that error
	request    *http.Request

	header  http.Header
	status  int    // 0 until the handler has chosen one
	unsent  []byte // of the body
	begun   bool   // the head has been written
	chunked bool
	err     error // of the last send
}

func (w *response) Header() http.Header { return w.header }

func (w *response) WriteHeader(status int) { w.status = cmp.Or(w.status, status) }

func (w *response) Write(p []byte) (int, error) {
	if w.err != nil {
		return 0, w.err
	}
	w.WriteHeader(http.StatusOK)
	w.unsent = append(w.unsent, p...)
	return len(p), nil
}

// Flush leaves any error for the next write to return, and ends the call's context.
func (w *response) Flush() {
	if w.connection.corked {
		return
	}
	w.err = w.send(false)
	if w.err != nil {
		w.connection.hangUp()
	}
}

func (w *response) send(last bool) error {
	c := w.connection
	if len(w.unsent) >= placeBytes {
		c.port.update(func(s *schedule, now time.Duration) { s.hold(now, &c.caller, len(w.unsent)) })
	}
	defer c.port.update(func(s *schedule, _ time.Duration) { s.sent(&c.caller) })
	if !w.begun {
		w.begun = true
		w.writeHead(last)
	}
	switch {
	case len(w.unsent) == 0 || !w.hasBody():
	case w.chunked:
		fmt.Fprintf(w.out, "%x\r\n", len(w.unsent))
		_, _ = w.out.Write(append(w.unsent, "\r\n"...))
	default:
		_, _ = w.out.Write(w.unsent)
	}
	w.unsent = nil
	if last && w.chunked {
		_, _ = w.out.WriteString("0\r\n\r\n")
	}
	return w.out.Flush()
}

func (w *response) hasBody() bool {
	return w.request.Method != http.MethodHead && w.status != http.StatusNoContent && w.status != http.StatusNotModified
}

// writeHead gives the body's length if all of it is known. A stream goes in
// chunks, or under HTTP/1.0 until the connection closes.
func (w *response) writeHead(whole bool) {
	w.WriteHeader(http.StatusOK)
	switch {
	case !w.hasBody():
	case whole:
		w.header.Set("Content-Length", strconv.Itoa(len(w.unsent)))
	case w.request.ProtoAtLeast(1, 1):
		w.chunked = true
		w.header.Del("Content-Length")
		w.header.Set("Transfer-Encoding", "chunked")
	}
	if w.request.Close || w.connection.held {
		w.header.Set("Connection", "close")
	}
	if w.header.Get("Content-Type") == "" && len(w.unsent) > 0 {
		w.header.Set("Content-Type", http.DetectContentType(w.unsent))
	}
	w.header.Set("Date", time.Now().UTC().Format(http.TimeFormat))
	fmt.Fprintf(w.out, "HTTP/1.1 %d %s\r\n", w.status, http.StatusText(w.status))
	_ = w.header.Write(w.out)
	_, _ = w.out.WriteString("\r\n")
}
