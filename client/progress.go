package client

import (
	"io"
	"net/http"
	"sync/atomic"
)

// progress counts the bytes of one replica's answers as they arrive. A long
// answer on a crowded link can hold up the probe behind it for many blocks.
// Leaving the replica then would throw that answer away, every time.
type progress struct {
	http  *http.Client
	bytes atomic.Int64
}

// Do implements connect.HTTPClient.
func (p *progress) Do(request *http.Request) (*http.Response, error) {
	response, err := p.http.Do(request)
	if err == nil {
		response.Body = countedBody{response.Body, &p.bytes}
	}
	return response, err
}

type countedBody struct {
	io.ReadCloser
	bytes *atomic.Int64
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.bytes.Add(int64(n))
	return n, err
}
