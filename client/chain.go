package client

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
)

// ErrOtherChain means that every replica is of another chain than the client's, or that an order is.
var ErrOtherChain = errors.New("the chains differ")

// WithChain names a chain in every call, so that no node of another answers. Without it,
// or with the zero id, a Client keeps to the first chain that it meets in a status or an order.
//
// It protects the first call too, which a foreign node could otherwise answer. The gain was not measured. It is off by default
// because only the caller knows the id, so use it whenever you do. It costs a header of 81 bytes. See
// journal/bugs/bug-18-other-chain.md.
func WithChain(id chain.ID) Option { return func(l *link) { l.chain = &ownChain{given: id} } }

// WithChainOf is WithChain for the chain that a Client keeps to, from whenever it knows that.
//
// It is off by default for the same reason. Use it to dial a watcher or a provider beside that Client.
func WithChainOf(c *Client) Option { return func(l *link) { l.chain = c.chain } }

// KnowsChain reports whether the client was made WithChain.
func (c *Client) KnowsChain() bool { return c.chain.given != chain.ID{} }

// ownChain is the chain that a client keeps to. Once it is known it never changes.
type ownChain struct {
	given chain.ID
	met   atomic.Pointer[chain.ID] // It counts only if none was given.
}

// id is zero until the chain is known.
func (o *ownChain) id() chain.ID {
	if met := o.met.Load(); met != nil {
		return *met
	}
	return o.given
}

// meet fails if something, such as "the replica", is of another chain. If none is known yet, it is this one from now on.
func (o *ownChain) meet(what string, id chain.ID) error {
	var none chain.ID
	if o.given == none {
		if id == none {
			return nil
		}
		o.met.CompareAndSwap(nil, &id)
	}
	switch own := o.id(); {
	case own == id:
		return nil
	case o.given == none:
		return fmt.Errorf("%w: two chains have been named, first %s, and now %s by %s", ErrOtherChain, own, id, what)
	default:
		return fmt.Errorf("%w: %s is of chain %s, and not of %s", ErrOtherChain, what, id, own)
	}
}

// ofOtherChain reports whether a call failed because its replica is of another chain.
func ofOtherChain(err error) bool {
	return errors.Is(err, ErrOtherChain) || connect.CodeOf(err) == connect.CodeFailedPrecondition
}

// refusal explains a call that every replica has refused for being of another chain.
func (o *ownChain) refusal(err error) error {
	if errors.Is(err, ErrOtherChain) {
		return err
	}
	if o.met.Load() != nil {
		return fmt.Errorf("%w: two chains have been named, first %s, and now a replica says: %w", ErrOtherChain, o.id(), err)
	}
	return fmt.Errorf("%w: %w", ErrOtherChain, err)
}

// naming adds the chain's id to each request.
type naming struct {
	next  connect.HTTPClient
	chain *ownChain
}

// Do implements connect.HTTPClient.
func (n naming) Do(request *http.Request) (*http.Response, error) {
	if id := n.chain.id(); id != (chain.ID{}) {
		request.Header.Set(api.ChainHeader, id.String())
	}
	return n.next.Do(request)
}
