package client

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// query asks until it gets an answer that is no older than any seen before.
func query[Request any, Answer interface{ GetHeight() uint64 }](
	ctx context.Context, c *Client, method func(api.LedgerClient, context.Context, Request) (Answer, error), request Request,
) (Answer, error) {
	var answer Answer
	err := c.retry(ctx, c.pace()/4, asking(c, method, request, func(a Answer, _ replica) { answer = a }))
	return answer, err
}

// asking returns a call that hands take an answer, if that is no older than any seen so far.
func asking[Request any, Answer interface{ GetHeight() uint64 }](
	c *Client, method func(api.LedgerClient, context.Context, Request) (Answer, error), request Request, take func(Answer, replica),
) func(context.Context, replica) error {
	restores, floor := c.restoresSoFar(), c.Height()
	return func(ctx context.Context, r replica) error {
		var a Answer
		err := r.desks.holding(ctx, func() (err error) {
			a, err = method(r.LedgerClient, ctx, request)
			return err
		})
		if err != nil {
			return err
		}
		if err := checkAsset(request, a); err != nil {
			return err
		}
		if a.GetHeight() < floor {
			return c.whyBehind(ctx, r, restores, floor)
		}
		c.saw(a.GetHeight())
		take(a, r)
		return nil
	}
}

// Status describes the chain: its id, constants, head and totals.
func (c *Client) Status(ctx context.Context) (*api.StatusResponse, error) {
	// The chain is checked first, since the height of another would have the client refuse every true answer.
	ofOwnChain := func(replica api.LedgerClient, ctx context.Context, request *api.StatusRequest) (*api.StatusResponse, error) {
		status, err := replica.Status(ctx, request)
		if err != nil {
			return nil, err
		}
		return status, c.chain.meet("the replica", status.ChainID())
	}
	status, err := query(ctx, c, ofOwnChain, &api.StatusRequest{})
	if constants := status.GetConstants(); constants != nil {
		c.heard(constants.BlockTimeNs / uint64(time.Millisecond))
		c.moveFee.Store(new(constants.MoveFee))
	}
	return status, err
}

// Replica asks the replica in use how it is. Unlike every other call it is
// tried only once; use Pin to choose whom to ask.
func (c *Client) Replica(ctx context.Context) (*api.ReplicaResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, onlyTryPatience)
	defer cancel()
	return c.replicas[c.current().replica].Replica(ctx, &api.ReplicaRequest{})
}

// Account reads an account. The answer's Account is nil if there is none.
func (c *Client) Account(ctx context.Context, key chain.Key) (*api.AccountResponse, error) {
	return query(ctx, c, api.LedgerClient.Account, &api.AccountRequest{By: &api.AccountRequest_Key{Key: key.String()}})
}

// AccountAt is Account for the account with the given index.
func (c *Client) AccountAt(ctx context.Context, index chain.Account) (*api.AccountResponse, error) {
	return query(ctx, c, api.LedgerClient.Account, &api.AccountRequest{By: &api.AccountRequest_Index{Index: uint32(index)}})
}

// Seats lists the validators.
func (c *Client) Seats(ctx context.Context) (*api.SeatsResponse, error) {
	return query(ctx, c, api.LedgerClient.Seats, &api.SeatsRequest{})
}

// Epoch reads an epoch; 0 means the one whose inbox is open. The answer's
// Epoch is nil if it has not yet opened.
func (c *Client) Epoch(ctx context.Context, number uint64) (*api.EpochResponse, error) {
	return query(ctx, c, api.LedgerClient.Epoch, &api.EpochRequest{Number: number})
}

// Game reads the game. The answer's Game is nil if none is being played.
func (c *Client) Game(ctx context.Context) (*api.GameResponse, error) {
	return query(ctx, c, api.LedgerClient.Game, &api.GameRequest{})
}

// Tally is Game for a caller that knows the end states of the pending epochs, from the oldest on, and needs no list of the claims.
func (c *Client) Tally(ctx context.Context, end chain.StateRoot, later ...chain.StateRoot) (*api.GameResponse, error) {
	request := &api.GameRequest{End: end.String()}
	for _, end := range later {
		request.LaterEnds = append(request.LaterEnds, end.String())
	}
	return query(ctx, c, api.LedgerClient.Game, request)
}

// Move finds a saved move of any kind. The answer's Move is nil if no committed
// block holds it. Once blocks have been pruned, it fails with ErrPruned instead; see FindOrder.
func (c *Client) Move(ctx context.Context, id chain.MoveID) (*api.MoveResponse, error) {
	return query(ctx, c, api.LedgerClient.Move, &api.MoveRequest{Id: id.String()})
}

// FindOrder is Move for a caller that has the order, and fails with ErrPruned only if that
// is older than the replicas' retention. If the answer's Move is nil, it is safe to order
// another in its place only if the answer's Height has also reached the order's expiry.
func (c *Client) FindOrder(ctx context.Context, o Order) (*api.MoveResponse, error) {
	// The replicas of another chain would say that no block holds it.
	if err := c.chain.meet("the order", o.Chain); err != nil {
		return nil, err
	}
	return query(ctx, c, api.LedgerClient.Move, &api.MoveRequest{Id: o.ID().String(), Expiry: o.Expiry})
}

// Withdrawal says how far a withdrawal has come. The answer's Withdrawal is
// nil if no committed block holds one with this id. As with Move, pruning makes that ErrPruned.
func (c *Client) Withdrawal(ctx context.Context, id chain.MoveID) (*api.WithdrawalResponse, error) {
	return query(ctx, c, api.LedgerClient.Withdrawal, &api.WithdrawalRequest{Id: id.String()})
}

// Withdrawals lists at most limit of those in dollars that an account sent, newest first.
// To go on, pass the id of the last as before; the zero id starts at the newest.
func (c *Client) Withdrawals(ctx context.Context, key chain.Key, before chain.MoveID, limit uint32) (*api.WithdrawalsResponse, error) {
	return c.WithdrawalsOf(ctx, chain.Holder{Key: key}, before, limit)
}

// WithdrawalsOf is Withdrawals for any asset.
func (c *Client) WithdrawalsOf(ctx context.Context, h chain.Holder, before chain.MoveID, limit uint32) (*api.WithdrawalsResponse, error) {
	request := &api.WithdrawalsRequest{Key: h.Key.String(), Asset: assetField(h.Asset), Limit: limit}
	if before != (chain.MoveID{}) {
		request.Before = before.String()
	}
	return list(ctx, c, api.LedgerClient.Withdrawals, request, func(a *api.WithdrawalsResponse) bool { return !a.More })
}

// Feed lists a page of all that has touched an account. To go on, pass the answer's Cursor.
// It lacks the verdicts on deposits and transfers, so whoever credits those calls Watcher.Feed.
func (c *Client) Feed(ctx context.Context, request *api.FeedRequest) (*api.FeedResponse, error) {
	if _, err := proto.Marshal(request); err != nil { // Such a call would be taken for a replica's failure, and made again for ever.
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	page, err := list(ctx, c, api.LedgerClient.Feed, request, func(a *api.FeedResponse) bool {
		if request.GetNewestFirst() {
			return !a.More
		}
		return request.GetCursor() == ""
	})
	return page, c.noteUndone(err)
}

// Debts says what the escrow owes and cannot yet pay, and to whom.
func (c *Client) Debts(ctx context.Context) (*api.DebtsResponse, error) {
	return c.DebtsOf(ctx, chain.AssetID{})
}

// DebtsOf is Debts for the escrow of any asset.
func (c *Client) DebtsOf(ctx context.Context, asset chain.AssetID) (*api.DebtsResponse, error) {
	return query(ctx, c, api.LedgerClient.Debts, &api.DebtsRequest{Asset: assetField(asset)})
}

// Rates says what to bid for a place in the next block.
func (c *Client) Rates(ctx context.Context) (*api.RatesResponse, error) {
	return query(ctx, c, api.LedgerClient.Rates, &api.RatesRequest{})
}
