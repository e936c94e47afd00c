package peerport

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// bufferGauge is a request's body. It tells how large a buffer it is read into.
type bufferGauge chan int

func (g bufferGauge) Read(p []byte) (int, error) {
	g <- len(p)
	return 0, io.EOF
}

func TestARequestThatStaysOpenKeepsASmallBuffer(t *testing.T) { // bug 551
	settings := &Transport{patience: time.Minute}
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))
	server.Config.Protocols, server.Config.HTTP2 = &protocols, settings.http2ServerConfig()
	server.Start()
	defer server.Close()
	web := &http.Client{Transport: &http.Transport{Protocols: &protocols, HTTP2: settings.http2Config()}}
	defer web.CloseIdleConnections()

	for range 2 { // The first may go before the server's settings have come.
		gauge := make(bufferGauge, 1)
		answer, err := web.Post(server.URL, "", gauge)
		must(t, err)
		must(t, answer.Body.Close())
		if size := <-gauge; size > 16<<10 {
			t.Errorf("its buffer has %d bytes", size)
		}
	}
}
