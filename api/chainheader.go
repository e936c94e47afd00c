package api

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/chain"
)

// ChainHeader is the HTTP header in which a caller may name its chain. One wrong address
// would otherwise be enough to have another chain's money taken for that of its own.
const ChainHeader = "Kestrel-Chain"

// OnlyFor makes a service refuse the calls that name another chain, with the code
// failed_precondition. A call that names none is served.
func OnlyFor(id chain.ID) connect.HandlerOption { return connect.WithInterceptors(onlyFor{id}) }

type onlyFor struct{ id chain.ID }

func (o onlyFor) check(header http.Header) error {
	text := header.Get(ChainHeader)
	if text == "" {
		return nil
	}
	var named chain.ID
	if err := named.UnmarshalText([]byte(text)); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the header %s does not hold a chain's id", ChainHeader))
	}
	if named != o.id {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("it serves another chain, %s, and not %s", o.id, named))
	}
	return nil
}

func (o onlyFor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, r connect.AnyRequest) (connect.AnyResponse, error) {
		// The ledger's status names its chain by itself, and is how a caller finds out which that is.
		if err := o.check(r.Header()); err != nil && r.Spec().Procedure != LedgerStatusProcedure {
			return nil, err
		}
		return next(ctx, r)
	}
}

func (o onlyFor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		if err := o.check(stream.RequestHeader()); err != nil {
			return err
		}
		return next(ctx, stream)
	}
}

func (onlyFor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
