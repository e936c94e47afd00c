package load

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
)

// crowdPatience is how long a user with a connection of its own waits for its answer.
const crowdPatience = 30 * time.Second

// crowd sends each request as a user in the world does: from a host of its own,
// over a new connection with a full handshake. It sends each only once.
type crowd struct {
	replicas []api.LedgerClient
	addrs    []string
	dialled  atomic.Uint32
	greeter  *greeter
}

// newCrowd returns a crowd that can be used until ctx ends.
func newCrowd(ctx context.Context, addrs []string) *crowd {
	c := &crowd{addrs: addrs, greeter: newGreeter(ctx)}
	for _, addr := range addrs {
		c.replicas = append(c.replicas, api.NewLedgerClient(c, client.URL(addr), connect.WithAcceptCompression("gzip", nil, nil)))
	}
	return c
}

// submit returns the receipt of a request, which says Busy if the replica gave
// none. It fails only if this machine could not make the attempt.
func (c *crowd) submit(ctx context.Context, w *record.Writer, via int, envelope []byte) (receipt chain.Receipt, _ error) {
	ctx, cancel := context.WithTimeout(ctx, crowdPatience)
	defer cancel()
	via %= len(c.replicas)
	receipts, err := w.SubmitOnce(c.addrs[via], envelope, func() ([]chain.Receipt, error) {
		answer, err := c.replicas[via].Submit(ctx, &api.SubmitRequest{Envelope: envelope})
		if err != nil {
			return nil, err
		}
		return answer.Chain()
	})
	switch {
	case len(receipts) == 1:
		return receipts[0], nil
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.EADDRNOTAVAIL), errors.Is(err, syscall.EADDRINUSE):
		return receipt, fmt.Errorf("the load cannot open enough connections: %w", err)
	case !errors.As(err, &receipt.Reason):
		receipt.Reason = chain.Busy
	}
	return receipt, nil
}

// Do implements connect.HTTPClient. The library's transport would take three goroutines for each call.
func (c *crowd) Do(request *http.Request) (*http.Response, error) {
	var dialer net.Dialer
	// Other source addresses can be had only on loopback. These lie apart from a flood's.
	if to, err := netip.ParseAddr(request.URL.Hostname()); err == nil && to.Is4() && to.IsLoopback() {
		n := c.dialled.Add(1)
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 1+byte(n>>16)%250, byte(n>>8), byte(n))}
	}
	socket, err := dialer.DialContext(request.Context(), "tcp", request.URL.Host)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(request.Context(), func() { _ = socket.Close() })
	var conn io.ReadWriter = socket
	if request.URL.Scheme == "https" {
		conn, err = c.greeter.greet(socket)
		if err != nil {
			return nil, err
		}
	}
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	return http.ReadResponse(bufio.NewReaderSize(conn, 512), request)
}
