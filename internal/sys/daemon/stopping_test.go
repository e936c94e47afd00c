package daemon

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/emptypb"
)

func TestACallThatAStopCutsShortIsUnavailable(t *testing.T) { // bug 2802
	const path = "/test.Service/Call"
	unary := connect.NewUnaryHandler(path, func(ctx context.Context, _ *connect.Request[emptypb.Empty]) (*connect.Response[emptypb.Empty], error) {
		return nil, stopDuring(ctx)
	}, RPCOptions(MaxRequest))
	stream := connect.NewServerStreamHandler(path, func(ctx context.Context, _ *connect.Request[emptypb.Empty], _ *connect.ServerStream[emptypb.Empty]) error {
		return stopDuring(ctx)
	}, RPCOptions(MaxRequest))
	for _, c := range []struct {
		handler    http.Handler
		kind, body string
	}{{unary, "application/json", "{}"}, {stream, "application/connect+json", "\x00\x00\x00\x00\x02{}"}} {
		ctx, stop := context.WithCancel(t.Context())
		request := httptest.NewRequestWithContext(context.WithValue(ctx, stopKey{}, stop), http.MethodPost, path, strings.NewReader(c.body))
		request.Header.Set("Content-Type", c.kind)
		answer := httptest.NewRecorder()
		if c.handler.ServeHTTP(answer, request); !strings.Contains(answer.Body.String(), `"unavailable"`) {
			t.Errorf("%s: the answer is %q", c.kind, answer.Body)
		}
	}
}

type stopKey struct{}

func stopDuring(ctx context.Context) error {
	if stop, ok := ctx.Value(stopKey{}).(context.CancelFunc); ok {
		stop()
	}
	return ctx.Err()
}
