package load

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/record"
	"github.com/kestrel-bridge/kestrel/internal/sys/failover"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// crowdPatience is how long a user with a connection of its own waits for its answer.
const crowdPatience = 30 * time.Second

// spareFiles are kept for all else that a drill's process opens.
const spareFiles = 3000

// crowd sends each request as a user in the world does: from a host of its own,
// over a new connection with a full handshake.
type crowd struct {
	replicas []api.LedgerClient
	addrs    []string
	dialled  atomic.Uint32
	greeter  *greeter
	sockets  *semaphore.Weighted // as many as this process may have open
}

// newCrowd returns a crowd that can be used until ctx ends.
func newCrowd(ctx context.Context, addrs []string) *crowd {
	var files syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // It fails only for an unknown resource.
	most := int64(min(files.Cur, math.MaxInt32))
	c := &crowd{addrs: addrs, greeter: newGreeter(ctx), sockets: semaphore.NewWeighted(max(most-spareFiles, most/2))}
	for _, addr := range addrs {
		c.replicas = append(c.replicas, api.NewLedgerClient(c, client.URL(addr), connect.WithAcceptCompression("gzip", nil, nil)))
	}
	return c
}

// insist asks one replica after another until it has an answer, and hedges, steps and pauses as the Go client does.
func (c *crowd) insist(ctx context.Context, w *record.Writer, via int, envelope []byte, due time.Time, blockTime time.Duration) (chain.Receipt, error) {
	stride := failover.Stride(len(c.replicas), uint64(via/len(c.replicas)))
	for tries := 1; ; tries++ {
		c.greeter.awaitCore()
		try, end := c.watched(ctx, via+tries*stride, via+(tries+1)*stride, blockTime)
		receipt, err := c.submit(try, w, via+tries*stride, envelope, due)
		end()
		switch {
		case err != nil || receipt.Reason != chain.Busy || ctx.Err() != nil:
			return receipt, err
		case receipt.ID != chain.MoveID{}: // The ledger said so itself.
			wait.For(ctx, blockTime)
		case tries%len(c.replicas) == 0:
			wait.For(ctx, blockTime/10)
		}
		due = time.Now()
	}
}

// submit returns the receipt of a request, which says Busy if the replica gave
// none. It fails only if this machine could not make the attempt.
func (c *crowd) submit(ctx context.Context, w *record.Writer, via int, envelope []byte, due time.Time) (receipt chain.Receipt, _ error) {
	ctx, cancel := context.WithTimeout(ctx, crowdPatience)
	defer cancel()
	via %= len(c.replicas)
	receipts, err := w.SubmitOnce(c.addrs[via], envelope, due, func() ([]chain.Receipt, error) {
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
	dialer := net.Dialer{KeepAliveConfig: failover.KeepAlive}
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
