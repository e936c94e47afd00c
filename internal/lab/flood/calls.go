package flood

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// caller makes calls over one connection to the public port, which takes one at a time.
type caller struct {
	*line
	conn    net.Conn
	answers *bufio.Reader
}

// keepCalling connects, and then does one thing after another until one fails.
func (l *line) keepCalling(ctx context.Context, next func(caller) error) error {
	conn, err := l.connect(ctx)
	for c := (caller{l, conn, bufio.NewReader(conn)}); err == nil; {
		err = next(c)
	}
	return err
}

// post makes a call, and copies its answer. After a refusal of the call itself
// it rests a moment, to leave the flood's cores to the calls that get through.
func (c caller) post(ctx context.Context, k call, answer io.Writer) error {
	c.counts.calls.Add(1)
	if _, err := c.conn.Write(k.http1()); err != nil {
		return err
	}
	served, err := c.read(answer)
	if served {
		c.counts.answered.Add(1)
	} else if err == nil {
		wait.For(ctx, soon)
	}
	return err
}

// read copies the next answer, unless it is a refusal.
func (c caller) read(answer io.Writer) (served bool, err error) {
	response, err := http.ReadResponse(c.answers, nil) //nolint:bodyclose // It is read to its end, or else the connection is dropped.
	if err != nil {
		return false, err
	}
	served = response.StatusCode == http.StatusOK
	if !served {
		answer = io.Discard
	}
	_, err = io.Copy(answer, response.Body)
	return served, err
}

// pipeline sends a call so many times at once, and then reads the answers.
func (c caller) pipeline(k call, times int) error {
	c.counts.calls.Add(int64(times))
	go c.conn.Write(bytes.Repeat(k.http1(), times)) //nolint:errcheck // if it fails, so does a read
	for range times {
		if _, err := c.read(io.Discard); err != nil {
			return err
		}
		c.counts.answered.Add(1)
	}
	return nil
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
	return l.keepCalling(ctx, func(c caller) error {
		v, _ := l.view.Get()
		requests := l.junkRequests(sort, v)
		return c.post(ctx, submission(requests[rand.N(len(requests))]), io.Discard)
	})
}

// submitCopies sends the due moves in envelopes, as if seats still came by the public port.
func (l *line) submitCopies(ctx context.Context) error {
	return l.keepCalling(ctx, func(c caller) error {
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
	return l.keepCalling(ctx, func(c caller) error {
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
	var answer api.SubmitResponse
	err := c.ask(ctx, submission(request(envelope)), &answer)
	if err != nil || len(answer.Receipts) == 0 ||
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

// download fetches states, blocks, inboxes and claims.
func (l *line) download(ctx context.Context) error {
	return l.keepCalling(ctx, func(c caller) error {
		if rand.N(4) == 0 {
			if fetched, err := c.downloadStates(ctx); fetched || err != nil {
				return err
			}
		}
		calls := l.dearCalls()
		// A stream that has caught up would cost the replica next to nothing.
		defer time.AfterFunc(later, func() { c.conn.Close() }).Stop()
		return c.post(ctx, calls[rand.N(len(calls))], io.Discard)
	})
}

// partsPerVisit is the fewest parts that a caller asks for before it does anything else.
const partsPerVisit = 64

// ask makes a call and reads its answer, which stays empty if the replica refuses.
func (c caller) ask(ctx context.Context, k call, answer proto.Message) error {
	var body bytes.Buffer
	err := c.post(ctx, k, &body)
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
			if err := c.post(ctx, partCall(ids[i%len(ids)]), io.Discard); err != nil {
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
	return l.keepCalling(ctx, func(c caller) error { return c.post(ctx, k, io.Discard) })
}

// stallUpload sends all but the last byte of a part, and waits for the replica to give up. It does not say how long the part is.
func (l *line) stallUpload(ctx context.Context) error {
	k := falsePart()
	const format = "POST %s HTTP/1.1\r\nHost: x\r\nContent-Type: %s\r\nTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n"
	request := fmt.Appendf(nil, format, k.path, k.codec, len(k.body)-1, k.body[:len(k.body)-1])
	conn, err := l.connect(ctx)
	if err != nil {
		return err
	}
	l.counts.calls.Add(1)
	return sendAndHold(conn, request)
}
