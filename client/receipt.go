package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/receipt"
)

// ErrNothingToAttest means that no block holds the move and it is not known to have expired, or that there is no such account.
// It is the replicas' unsigned word, and proves nothing.
var ErrNothingToAttest = errors.New("the replicas have nothing to sign")

// Receipt has a majority of the replicas sign that a move was saved, paid or rejected. The client needs a majority's addresses.
// The result has passed receipt.Verify.
func (c *Client) Receipt(ctx context.Context, id chain.MoveID) (*api.SignedReceipt, error) {
	return c.gather(ctx, &api.AttestRequest{About: &api.AttestRequest_Id{Id: id.String()}}, "id", id.String())
}

// OrderReceipt is Receipt for a caller who has the order, and so can also be shown that it has expired.
func (c *Client) OrderReceipt(ctx context.Context, o Order) (*api.SignedReceipt, error) {
	if err := c.chain.meet("the order", o.Chain); err != nil {
		return nil, err
	}
	unsigned := chain.Envelope{Chain: o.Chain, Sender: o.Sender, Expiry: o.Expiry, Salt: o.Salt, Reference: o.Reference, Moves: []chain.Move{o.Move}}
	return c.gather(ctx, &api.AttestRequest{About: &api.AttestRequest_Envelope{Envelope: unsigned.Encode()}}, "id", o.ID().String())
}

// BalanceReceipt is Receipt for an account's balance in Kestrel after the newest recorded epoch, with its Merkle proof.
func (c *Client) BalanceReceipt(ctx context.Context, key chain.Key) (*api.SignedReceipt, error) {
	return c.gather(ctx, &api.AttestRequest{About: &api.AttestRequest_Account{Account: key.String()}}, "account", key.String())
}

// attestation is the latest that one replica has said.
type attestation struct {
	from   int
	signed *api.SignedReceipt
	err    error
}

// settled reports whether the replica has answered, and asking again at once would not help.
func (a attestation) settled() bool {
	return errors.Is(a.err, ErrNothingToAttest) || isPruned(a.err) || final(a.err) || ofOtherChain(a.err) || errors.Is(a.err, ErrGateway)
}

// gather asks each replica again and again, since the fact may move on between two answers.
// It ends when a majority has signed one statement, whose field of some name has the wanted value.
func (c *Client) gather(ctx context.Context, request *api.AttestRequest, name, want string) (*api.SignedReceipt, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	id := status.ChainID()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heard := make(chan attestation)
	for i := range c.replicas {
		go func() {
			for again := true; again; again = wait.For(ctx, c.pace()/2) {
				signed, err := c.attest(ctx, i, request, id)
				if err == nil && signed.Statement[name] != want {
					signed, err = nil, errors.New("it has signed something else than was asked for")
				}
				select {
				case heard <- attestation{i, signed, err}:
				case <-ctx.Done():
				}
			}
		}()
	}
	latest, failure := make([]attestation, len(c.replicas)), errors.New("no replica has answered")
	for {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("no majority of the replicas has signed: %w; %v", ctx.Err(), failure) //nolint:errorlint // Only the context's error is the cause.
		case a := <-heard:
			latest[a.from] = a
			if a.err != nil {
				if !over(ctx) {
					failure = fmt.Errorf("%s: %w", c.replicas[a.from].addr, a.err)
				}
				if isPruned(a.err) {
					failure = explainPruned(a.err, 0)
				}
				if settled := len(slices.DeleteFunc(slices.Clone(latest), func(a attestation) bool { return !a.settled() })); settled > len(latest)/2 {
					return nil, failure
				}
				continue
			}
			joined := join(a.signed, latest)
			if failure = receipt.Verify(joined, id); failure == nil {
				return joined, nil
			}
			if replicas := a.signed.Signatures[0].Signer.Replicas; len(latest) <= int(replicas/2) {
				return nil, fmt.Errorf("%w; name at least %d of the %d replicas", failure, replicas/2+1, replicas)
			}
		}
	}
}

// attest asks one replica once, and checks its signature.
func (c *Client) attest(ctx context.Context, replica int, request *api.AttestRequest, id chain.ID) (*api.SignedReceipt, error) {
	ctx, cancel := context.WithTimeout(ctx, lostAfter)
	defer cancel()
	answer, err := c.replicas[replica].Attest(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(answer.Receipt.GetSignatures()) != 1 {
		return nil, fmt.Errorf("%w as of block %d", ErrNothingToAttest, answer.Height)
	}
	if err := receipt.Verify(answer.Receipt, id); err != nil && !errors.Is(err, receipt.ErrTooFew) {
		return nil, err
	}
	return answer.Receipt, nil
}

// join gives a receipt every signature of its statement, and all that any replica knows of replaced keys.
func join(one *api.SignedReceipt, all []attestation) *api.SignedReceipt {
	joined := &api.SignedReceipt{Statement: one.Statement, Proof: one.Proof, Manifest: one.Manifest}
	for _, a := range all {
		if maps.Equal(a.signed.GetStatement(), one.Statement) {
			joined.Signatures = append(joined.Signatures, a.signed.Signatures...)
		}
		for _, c := range a.signed.GetRoster() {
			if !slices.ContainsFunc(joined.Roster, func(known *api.Certificate) bool { return proto.Equal(known, c) }) {
				joined.Roster = append(joined.Roster, c)
			}
		}
	}
	return joined
}
