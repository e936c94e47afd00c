package flood

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// caller makes calls over one connection to the public port.
type caller struct {
	*line
	http *http.Client
}

var errHungUp = errors.New("the replica has hung up")

const anyURL = "http://replica"

// connect returns a caller whose calls fail once its connection has.
func (l *line) connect(ctx context.Context) (caller, error) {
	conn, err := l.connectHTTP1(ctx)
	var used atomic.Bool
	return caller{l, &http.Client{Transport: &http.Transport{
		DisableCompression: true, MaxConnsPerHost: 1,
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			if used.Swap(true) {
				return nil, errHungUp
			}
			return struct{ net.Conn }{conn}, nil
		},
	}}}, err
}

// post makes a call, and copies its answer. After a
// refusal of the call itself it rests a moment, to leave the flood's cores to
// the calls that get through.
func (c caller) post(ctx context.Context, k call, body io.Reader, answer io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, anyURL+k.path, body)
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", k.codec)
	c.counts.calls.Add(1)
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		wait.For(ctx, soon)
		return nil
	}
	c.counts.answered.Add(1)
	_, err = io.Copy(answer, io.LimitReader(response.Body, mostOfAnAnswer))
	return err
}

// mostOfAnAnswer ends a download that would otherwise last, so that another begins.
const mostOfAnAnswer = 64 << 20

func (c caller) call(ctx context.Context, k call) error {
	return c.post(ctx, k, bytes.NewReader(k.body), io.Discard)
}

// keepCalling has so many calls open at once, until one fails. The public port takes one at a time.
func (l *line) keepCalling(ctx context.Context, atOnce int, next func(context.Context, caller) error) error {
	c, err := l.connect(ctx)
	if err != nil {
		return err
	}
	if l.port == Public {
		atOnce = 1
	}
	calls, ctx := errgroup.WithContext(ctx)
	for range atOnce {
		calls.Go(func() (err error) {
			for err == nil {
				err = next(ctx, c)
			}
			return err
		})
	}
	return calls.Wait()
}

func submission(request []byte) call {
	return call{api.LedgerSubmitProcedure, "application/proto", request}
}

// sendGarbage sends one sort of junk for a while, and on its next connection another.
func (l *line) sendGarbage(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 10*l.blockTime())
	defer cancel()
	sort := (l.number%l.stride + l.earlier + l.replica) % (junkSorts + 1)
	if sort == junkSorts {
		return l.sendIdleRequests(ctx)
	}
	return l.keepCalling(ctx, 1, func(ctx context.Context, c caller) error {
		v, _ := l.view.Get()
		requests := l.junkRequests(sort, v)
		return c.call(ctx, submission(requests[rand.N(len(requests))]))
	})
}

// submitCopies sends the due moves in envelopes, as if seats still came by the public port.
func (l *line) submitCopies(ctx context.Context) error {
	return l.keepCalling(ctx, 1, func(ctx context.Context, c caller) error {
		v, changed := l.view.Get()
		for moves := range slices.Chunk(v.moves, largestRequest/(6<<10)) { // which fit unless they are proofs
			if err := c.submitTrue(ctx, l.sign(l.anySeat(), v, moves...)); err != nil {
				return err
			}
		}
		select {
		case <-changed:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	})
}

// submitStakes has the seats add a cent to their stakes, over and over. Each move is new
// and valid, so no follower can refuse it. The leader saves one of each seat in a
// block and answers the rest as busy, so a seat pays for few of them.
func (l *line) submitStakes(ctx context.Context) error {
	return l.keepCalling(ctx, 1, func(ctx context.Context, c caller) error {
		v, _ := l.view.Get()
		secret := l.anySeat()
		if len(l.seats) > 0 {
			secret = l.seats[rand.N(len(l.seats))].secret
		}
		return c.submitTrue(ctx, l.sign(secret, v, chain.Stake{Amount: 1}))
	})
}

// submitTrue records the envelope, unless its answer shows that none of it was taken.
func (c caller) submitTrue(ctx context.Context, envelope []byte) error {
	var body bytes.Buffer
	var answer api.SubmitResponse
	k := submission(request(envelope))
	err := c.post(ctx, k, bytes.NewReader(k.body), &body)
	if err != nil || proto.Unmarshal(body.Bytes(), &answer) != nil || len(answer.Receipts) == 0 ||
		slices.ContainsFunc(answer.Receipts, func(r *api.Receipt) bool { return r.Reason == chain.OK.String() }) {
		c.Record.Sent(envelope)
	}
	if slices.ContainsFunc(answer.Receipts, fromLeader) {
		c.counts.relayed.Add(1)
	}
	return err
}

// fromLeader reports whether a receipt is one that only the leader can give.
func fromLeader(r *api.Receipt) bool {
	return r.Reason == chain.OK.String() || r.Reason == chain.Busy.String()
}

// dearCalls have the longest answers that a replica gives, or those that cost it most for their length.
func (l *line) dearCalls() []call {
	v, _ := l.view.Get()
	calls := []call{
		streaming(api.LedgerFollowProcedure, &api.FollowRequest{From: 1 + rand.N(v.height+1)}),
		streaming(api.LedgerFollowProcedure, &api.FollowRequest{From: 1, GameOnly: true}),
		unary(api.LedgerGameProcedure, &api.GameRequest{}),
		{api.LedgerGameProcedure, "application/json", []byte(`{}`)},
	}
	for _, inbox := range []chain.Inbox{v.standing.Closed, v.standing.Open} {
		// No two of these are alike, so the replica can keep none of them ready.
		inbox.Messages -= rand.N(min(inbox.Messages, 16) + 1)
		if ids := parts.InboxIDs(inbox, rand.N(inbox.Messages+1)); len(ids) > 0 {
			calls = append(calls, partCall(ids[0]))
		}
	}
	return calls
}

func partCall(id parts.ID) call { return unary(api.PartsPartProcedure, api.NewPartRequest(id)) }

// download fetches states, and meanwhile blocks, inboxes and claims.
func (l *line) download(ctx context.Context) error {
	var fetching atomic.Bool // a connection carries one state at a time
	return l.keepCalling(ctx, 8, func(ctx context.Context, c caller) error {
		if rand.N(4) == 0 && !fetching.Swap(true) {
			defer fetching.Store(false)
			if fetched, err := c.downloadStates(ctx); fetched || err != nil {
				return err
			}
		}
		calls := l.dearCalls()
		// A stream that has caught up would cost the replica next to nothing.
		brief, cancel := context.WithTimeout(ctx, later)
		defer cancel()
		if err := c.call(brief, calls[rand.N(len(calls))]); brief.Err() == nil {
			return err
		}
		return ctx.Err()
	})
}

// partsPerVisit is the fewest parts that a caller asks for before it does anything else.
const partsPerVisit = 64

// ask makes a call and reads its answer, which stays empty if the replica refuses.
func (c caller) ask(ctx context.Context, k call, answer proto.Message) error {
	var body bytes.Buffer
	err := c.post(ctx, k, bytes.NewReader(k.body), &body)
	if proto.Unmarshal(body.Bytes(), answer) != nil {
		proto.Reset(answer)
	}
	return err
}

// downloadStates fetches every part of every state that the replica holds.
func (c caller) downloadStates(ctx context.Context) (fetched bool, err error) {
	var kept api.KeptStatesResponse
	err = c.ask(ctx, unary(api.PartsKeptStatesProcedure, new(api.KeptStatesRequest)), &kept)
	for _, state := range kept.States {
		ids := c.partsOf(ctx, state.Root)
		for i := 0; len(ids) > 0 && i < max(len(ids), partsPerVisit); i++ { // A small state is asked for many times over.
			if err := c.call(ctx, partCall(ids[i%len(ids)])); err != nil {
				return false, err
			}
			fetched = true
		}
	}
	return fetched, err
}

// partsOf is empty if the state's index cannot be had.
func (c caller) partsOf(ctx context.Context, state string) []parts.ID {
	var root chain.StateRoot
	var answer api.PartResponse
	if root.UnmarshalText([]byte(state)) != nil || c.ask(ctx, partCall(parts.IndexOf(root)), &answer) != nil {
		return nil
	}
	index, err := parts.DecodeIndex(root, answer.Packed)
	if err != nil {
		return nil
	}
	return index.IDs()
}

// falsePart is as much noise as a request may hold. The public port takes no uploads, so it is sent to
// the procedure that reads the most before it refuses.
func falsePart() call {
	return unary(api.LedgerSubmitProcedure, &api.SubmitRequest{Envelope: noise()[:largestRequest-1<<10]})
}

func (l *line) uploadFalseParts(ctx context.Context) error {
	k := falsePart()
	return l.keepCalling(ctx, 1, func(ctx context.Context, c caller) error {
		return c.post(ctx, k, bytes.NewReader(k.body), io.Discard)
	})
}

// stallUpload sends all but the last byte of a part, and waits for the replica to give up.
func (l *line) stallUpload(ctx context.Context) error {
	return l.keepCalling(ctx, 2, func(ctx context.Context, c caller) error {
		k := falsePart()
		body, w := io.Pipe()
		defer body.Close()
		defer context.AfterFunc(ctx, func() { _ = body.Close() })()
		go w.Write(k.body[:len(k.body)-1]) //nolint:errcheck // it fails only once the call has ended
		defer wait.For(ctx, soon)
		return c.post(ctx, k, body, io.Discard)
	})
}
