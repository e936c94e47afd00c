package daemon

import (
	"context"
	"errors"

	"connectrpc.com/connect"
)

// stopping has a call that the daemon cut short fail with unavailable, so that its caller asks elsewhere.
// A caller that cancelled the call itself reads no answer.
type stopping struct{}

func (stopping) recode(err error) error {
	if errors.Is(err, context.Canceled) && connect.CodeOf(err) == connect.CodeUnknown {
		return connect.NewError(connect.CodeUnavailable, errors.New("the server cut the call short, as it does when it stops"))
	}
	return err
}

func (s stopping) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, r connect.AnyRequest) (connect.AnyResponse, error) {
		answer, err := next(ctx, r)
		return answer, s.recode(err)
	}
}

func (s stopping) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		return s.recode(next(ctx, stream))
	}
}

func (stopping) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
