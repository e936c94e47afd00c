package flood

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// What hosts do to the public port. It speaks only HTTP/1.1 to them, so a host
// needs a connection for each call that it keeps open. Thousands of lines that are
// turned away must rest a while, or dialling would take all of the flood's cores.

// hostTactics are the tactics of each kind at the public port.
var hostTactics = map[Kind][]tactic{
	Garbage:  {{Public, many, later, (*line).sendGarbage}},
	Copies:   {{Public, eachHost, soon, (*line).submitCopies}},
	Withhold: {{Public, 64, soon, (*line).withholdRequest}},
	Slow: {
		{Public, 1000, later, (*line).dribbleRequest},
		{Public, 64, later, (*line).stallLargeRequest},
		{Public, 64, later, (*line).hoardAnswers},
	},
	Handshakes: {
		{Public, 16, atOnce, (*line).greet},
		{Public, 400, later, (*line).stopGreeting},
	},
	Downloads: {{Public, many, later, (*line).download}},
	Uploads: {
		{Public, eachHost, soon, (*line).uploadFalseParts},
		{Public, 16, later, (*line).stallUpload},
	},
	Stakes: {{Public, many, later, (*line).submitStakes}},
	Burn: {
		{Public, eachHost, later, (*line).burnTurns},
		{Public, eachHost, soon, (*line).repeatHello},
		{Public, 16, later, (*line).abandonHellos},
	},
	Hoard: {
		{Public, many, later, (*line).hoardAnswers},
		{Public, many, later, (*line).hoardRequests},
	},
	// Each line connects once a second, so this is also the number of connections a second.
	Silent:  slices.Repeat([]tactic{{Public, many, later, (*line).sayNothing}}, 4),
	Queries: {{Public, many, later, (*line).askDearly}},
	Burst:   {{Public, allHosts, later, (*line).fetchPage}},
	Batches: {{Public, many, later, (*line).submitBatches}},
}

const (
	// largestRequest is the most that the public port takes from a stranger.
	largestRequest = 96 << 10
	// mostLines is what the tactics with many lines have between them at one replica: three for each of its places.
	mostLines = 3 * 4096
	// filesKept is how many file descriptors are left to the other tactics at each replica, those of the seats included.
	filesKept = 2500
)

// manyLines is how many lines such a tactic has to each replica. Each needs a file descriptor.
func (f *flood) manyLines() int {
	sharing, fixed := 0, 0
	for _, kind := range f.How {
		for _, t := range hostTactics[kind] {
			if t.lines == many {
				sharing++
			}
			fixed += max(t.lines, 0)
		}
		for _, t := range tactics[kind] {
			if f.Port != Public {
				fixed += max(t.lines, 2*len(f.seats)/len(f.How))
			}
		}
	}
	files := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // without an answer, it uses all that it wants
	spare := int(min(files.Cur, math.MaxInt32))/len(f.targets()) - min(fixed, filesKept) - mostHostsAtOnce
	return max(min(spare, mostLines)/max(sharing, 1), mostHostsAtOnce)
}

// greet finishes a handshake, waits for the first word of an answer, and hangs up.
func (l *line) greet(ctx context.Context) error {
	conn, err := l.connect(ctx)
	if err != nil {
		return err
	}
	return l.sendAndAwait(conn, call{path: "/healthz"}.http1())
}

// repeatHello has a replica do its half of a handshake, and does none of its own.
func (l *line) repeatHello(ctx context.Context) error {
	if !l.usesTLS() {
		return l.greet(ctx)
	}
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	return l.sendAndAwait(conn, helloForHTTP1())
}

// abandonHellos makes one connection for each second that has passed. So neither a replica that makes its host
// wait for a turn can slow it down, nor thousands of other lines that keep it waiting for a core.
func (l *line) abandonHellos(ctx context.Context) error {
	var open sync.WaitGroup
	defer open.Wait()
	for due := time.Now(); ctx.Err() == nil; wait.For(ctx, time.Until(due)) {
		for ; !due.After(time.Now()); due, l.number = due.Add(later), l.number+l.stride {
			own := *l
			open.Go(func() { _ = own.abandonHello(ctx) }) // being turned away is no failure
		}
	}
	return nil
}

// abandonHello sends a connection's first words, and hangs up a second later if they have had no answer.
func (l *line) abandonHello(ctx context.Context) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	defer time.AfterFunc(later, hangUp).Stop()
	return l.sendAndAwait(conn, l.firstWords())
}

func (l *line) firstWords() []byte {
	if l.usesTLS() {
		return helloForHTTP1()
	}
	return call{path: "/healthz"}.http1()
}

// stopGreeting holds a connection on which it has said nothing, or only its first words.
func (l *line) stopGreeting(ctx context.Context) error {
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	first := l.firstWords()
	return sendAndHold(conn, first[:len(first)*rand.N(3)/2])
}

// sayNothing holds a connection until the next is due.
func (l *line) sayNothing(ctx context.Context) error {
	if l.earlier == 0 {
		wait.For(ctx, rand.N(later)) // so that the lines do not all come at once
	}
	conn, err := l.dial(ctx)
	if err != nil {
		return err
	}
	_ = conn.SetDeadline(time.Now().Add(later))
	return sendAndHold(conn, nil)
}

// beginRequest announces the largest request, and sends so many bytes of it.
func (l *line) beginRequest(ctx context.Context, bytes int) (net.Conn, error) {
	conn, err := l.connect(ctx)
	if err != nil {
		return nil, err
	}
	l.counts.calls.Add(1)
	_, err = conn.Write(append(postHead(api.LedgerSubmitProcedure, "application/proto", largestRequest), noise()[:bytes]...))
	return conn, err
}

func (l *line) withholdRequest(ctx context.Context) error {
	conn, err := l.beginRequest(ctx, 0)
	if err != nil {
		return err
	}
	return sendAndHold(conn, nil)
}

func (l *line) dribbleRequest(ctx context.Context) error { return l.dribbleFrom(ctx, 0) }

func (l *line) stallLargeRequest(ctx context.Context) error {
	return l.dribbleFrom(ctx, largestRequest-100)
}

func (l *line) dribbleFrom(ctx context.Context, offset int) error {
	conn, err := l.beginRequest(ctx, offset)
	if err != nil {
		return err
	}
	return dribble(ctx, conn, noise()[offset:largestRequest])
}

// hoardRequests holds a place with nearly all of a request, or with a stream that costs next to nothing.
func (l *line) hoardRequests(ctx context.Context) error {
	if l.number%2 == 0 {
		return l.stallLargeRequest(ctx)
	}
	conn, err := l.connect(ctx)
	if err != nil {
		return err
	}
	l.counts.calls.Add(1)
	return sendAndHold(conn, streaming(api.LedgerFollowProcedure, &api.FollowRequest{From: 1 << 40}).http1())
}

// hoardAnswers asks for more than the sockets hold, and reads none of it.
func (l *line) hoardAnswers(ctx context.Context) error {
	conn, err := l.connect(ctx)
	if err != nil {
		return err
	}
	calls := append(l.dearCalls(), call{path: "/explorer/wallet.js"}, call{path: "/metrics"})
	request := calls[rand.N(len(calls))].http1()
	// Writing is the only way to learn, without reading, that the replica has hung up.
	for asked := 200; err == nil && ctx.Err() == nil; asked = 1 {
		l.counts.calls.Add(int64(asked))
		_, err = conn.Write(bytes.Repeat(request, asked))
		wait.For(ctx, time.Second)
	}
	return err
}

// askDearly makes the queries that take a replica longest, one after another.
func (l *line) askDearly(ctx context.Context) error {
	v, _ := l.view.Get()
	asJSON := func(path, format string, args ...any) call {
		return call{path, "application/json", fmt.Appendf(nil, format, args...)}
	}
	key, id := chain.KeyOf(l.anySeat()), randomSpan().String()
	calls := []call{
		asJSON(api.LedgerGameProcedure, `{}`), asJSON(api.LedgerSeatsProcedure, `{}`), asJSON(api.LedgerRatesProcedure, `{}`),
		asJSON(api.LedgerWithdrawalsProcedure, `{"key":%q}`, key), asJSON(api.LedgerFeedProcedure, `{"key":%q}`, key),
		asJSON(api.LedgerMoveProcedure, `{"id":%q}`, id),
		{path: "/metrics"}, {path: "/explorer/overview"}, {path: "/explorer/search?q=" + id}, {path: fmt.Sprint("/explorer/game?epoch=", 1+rand.N(v.epoch))},
	}
	calls = append(calls, slices.DeleteFunc(l.dearCalls(), func(c call) bool { return strings.Contains(c.codec, "connect+") })...)
	return l.keepCalling(ctx, func(c caller) error { return c.pipeline(calls[rand.N(len(calls))], 1) })
}

// fetchPage does what a visitor does, again and again: it fetches the wallet's script.
func (l *line) fetchPage(ctx context.Context) error {
	return l.keepCalling(ctx, func(c caller) error { return c.post(ctx, call{path: "/explorer/wallet.js"}, io.Discard) })
}

// sendIdleRequests sends the smallest queries for a while, a thousand at a time.
func (l *line) sendIdleRequests(ctx context.Context) error {
	calls := []call{
		{path: "/healthz"}, unary(api.LedgerReplicaProcedure, new(api.ReplicaRequest)), unary(api.LedgerStatusProcedure, new(api.StatusRequest)),
		unary(api.LedgerSeatsProcedure, new(api.SeatsRequest)), unary(api.LedgerEpochProcedure, new(api.EpochRequest)),
	}
	k := calls[rand.N(len(calls))]
	return l.keepCalling(ctx, func(c caller) error { return c.pipeline(k, 1000) })
}

// burnTurns sends what costs a replica far more to read than it costs to write:
// TLS's key updates, a body in chunks of one byte, or requests that ask for next to nothing.
func (l *line) burnTurns(ctx context.Context) error {
	switch sort := (l.number + l.earlier) % 4; {
	case sort < 2 && l.usesTLS():
		return l.updateKeys(ctx)
	case sort == 2:
		return l.sendIdleRequests(ctx)
	}
	conn, err := l.connect(ctx)
	if err != nil {
		return err
	}
	go io.Copy(io.Discard, conn) //nolint:errcheck // the write sees any error
	request := slices.Concat([]byte("POST / HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n"), bytes.Repeat([]byte("1\r\na\r\n"), 4000), []byte("0\r\n\r\n"))
	for err == nil {
		l.counts.calls.Add(1)
		_, err = conn.Write(request)
	}
	return err
}
