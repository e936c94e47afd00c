package client

import (
	"context"
	"fmt"
	"strings"
	"unicode"

	"connectrpc.com/connect"
)

// Anyone can run a watcher or a provider, and what it gives as an error is shown to the user.
// With a line break or a terminal's escape code, it could write that user a receipt of its own.

// fromStranger reads answers of at most a size, and keeps each error to one short, plain line.
func fromStranger(maxAnswer int) connect.ClientOption {
	tame := func(call connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			answer, err := call(ctx, request)
			if err != nil {
				return nil, strangersError{err}
			}
			return answer, nil
		}
	}
	return connect.WithClientOptions(connect.WithReadMaxBytes(maxAnswer), connect.WithInterceptors(connect.UnaryInterceptorFunc(tame)))
}

type strangersError struct{ cause error }

func (e strangersError) Unwrap() error { return e.cause }

func (e strangersError) Error() string {
	words := strings.FieldsFunc(e.cause.Error(), func(r rune) bool { return r == ' ' || !unicode.IsPrint(r) })
	return fmt.Sprintf("%.300s", strings.Join(words, " "))
}
