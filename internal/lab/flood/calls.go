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

// dearCalls have the longest answers of the Ledger service.
func (l *line) dearCalls() []call {
	v, _ := l.view.Get()
	inbox := unary(api.LedgerInboxProcedure, &api.InboxRequest{Epoch: 1 + rand.N(v.epoch)})
	return []call{
		streaming(api.LedgerFollowProcedure, &api.FollowRequest{From: 1 + rand.N(v.height+1)}),
		streaming(api.LedgerFollowProcedure, &api.FollowRequest{From: 1, GameOnly: true}),
		unary(api.LedgerGameProcedure, &api.GameRequest{Graph: true}),
		inbox,
		{inbox.path, "application/json", []byte(`{"epoch":1}`)},
	}
}

// download fetches states, and meanwhile blocks, inboxes and graphs.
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

// holdings is empty if the replica refuses to say.
func (c caller) holdings(ctx context.Context) ([]*api.Holding, error) {
	var body bytes.Buffer
	var answer api.HoldingsResponse
	if err := c.post(ctx, unary(api.StatesHoldingsProcedure, new(api.HoldingsRequest)), http.NoBody, &body); err != nil {
		return nil, err
	}
	err := proto.Unmarshal(body.Bytes(), &answer)
	return answer.States, err
}

// partsPerCall is the most that Download and Upload take.
const partsPerCall = 64

// downloadStates fetches every part of every state that the replica holds.
func (c caller) downloadStates(ctx context.Context) (fetched bool, err error) {
	states, err := c.holdings(ctx)
	for _, state := range states {
		ids := c.partsOf(ctx, state.Root)
		for some := range slices.Chunk(ids, partsPerCall) {
			// A small state is asked for many times over.
			some = slices.Repeat(some, partsPerCall/len(some))
			if err := c.call(ctx, streaming(api.StatesDownloadProcedure, &api.DownloadRequest{Ids: some})); err != nil {
				return false, err
			}
			fetched = true
		}
	}
	return fetched, err
}

// partsOf is empty if the state's index cannot be had.
func (c caller) partsOf(ctx context.Context, state string) (ids []*api.PartID) {
	const envelope = 5 // before each message of a stream
	k := streaming(api.StatesDownloadProcedure, &api.DownloadRequest{Ids: []*api.PartID{{Hash: state, Index: true}}})
	var body bytes.Buffer
	var root chain.StateRoot
	var part api.Part
	if c.post(ctx, k, bytes.NewReader(k.body), &body) != nil || body.Len() < envelope || root.UnmarshalText([]byte(state)) != nil {
		return nil
	}
	head := body.Next(envelope)
	if proto.Unmarshal(body.Next(int(head[2])<<16|int(head[3])<<8|int(head[4])), &part) != nil {
		return nil
	}
	if index, err := parts.DecodeIndex(root, part.Data); err == nil {
		for _, id := range index.IDs() {
			ids = append(ids, &api.PartID{Hash: id.Hash.String()})
		}
	}
	return ids
}

// falseParts are an upload of parts that the replica lacks, if it lacks any, so
// that it has to hash them, and would make the true ones wait if it could.
func (c caller) falseParts(ctx context.Context) (call, error) {
	states, err := c.holdings(ctx)
	var ids []*api.PartID
	for _, state := range states {
		ids = append(ids, state.Wanted...)
	}
	ids = append(ids, &api.PartID{Hash: randomSpan().String()})
	data := parts.Encode((*[parts.Span]byte)(noise()))
	return streaming(api.StatesUploadProcedure, &api.Part{Id: ids[rand.N(max(len(ids)-1, 1))], Data: data}), err
}

func (l *line) uploadFalseParts(ctx context.Context) error {
	return l.keepCalling(ctx, 1, func(ctx context.Context, c caller) error {
		k, err := c.falseParts(ctx)
		if err != nil {
			return err
		}
		copies := make([]io.Reader, partsPerCall)
		for i := range copies {
			copies[i] = bytes.NewReader(k.body)
		}
		return c.post(ctx, k, io.MultiReader(copies...), io.Discard)
	})
}

// stallUpload sends all but the last byte of a part, and waits for the replica to give up.
func (l *line) stallUpload(ctx context.Context) error {
	return l.keepCalling(ctx, 2, func(ctx context.Context, c caller) error {
		k, err := c.falseParts(ctx)
		if err != nil {
			return err
		}
		body, w := io.Pipe()
		defer body.Close()
		defer context.AfterFunc(ctx, func() { _ = body.Close() })()
		go w.Write(k.body[:len(k.body)-1]) //nolint:errcheck // it fails only once the call has ended
		defer wait.For(ctx, soon)
		return c.post(ctx, k, body, io.Discard)
	})
}
