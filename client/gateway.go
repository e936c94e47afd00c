package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// ErrGateway means that something other than a replica turned a call away at every address, such as a gateway that wants
// credentials or has no route, a portal, or a host whose certificate is not trusted.
// It is not the ledger's refusal, and says nothing of whether an earlier try was saved.
var ErrGateway = errors.New("that is not a replica's answer; check the address, and any gateway in front of it")

// pastGateways turns a lasting refusal that is not a replica's into ErrGateway. Connect would give it a code like any of the ledger's.
type pastGateways struct{ next connect.HTTPClient }

// Do implements connect.HTTPClient.
func (g pastGateways) Do(request *http.Request) (*http.Response, error) {
	response, err := g.next.Do(request)
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted || errors.Is(err, errRedirect) {
		return nil, fmt.Errorf("%w: %w", errors.Unwrap(err), ErrGateway) // Connect would keep only what is inside a url.Error.
	}
	if err != nil || !lasting(response) {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, 64<<10))
	if err != nil {
		return nil, err
	}
	var said struct{ Code string }
	_ = json.Unmarshal(body, &said) // Any other body has no code.
	switch said.Code {
	case connect.CodeInvalidArgument.String(), connect.CodeOutOfRange.String(), connect.CodeFailedPrecondition.String():
		again := *response
		again.Body = io.NopCloser(bytes.NewReader(body))
		return &again, nil
	}
	return nil, fmt.Errorf("HTTP %d: %w", response.StatusCode, ErrGateway)
}

// lasting reports whether a response is a failure that sending the request again will not help. testdata/errors.json has the cases.
func lasting(response *http.Response) bool {
	switch response.StatusCode {
	case http.StatusOK: // A portal answers so too, with a page of its own.
		return !strings.Contains(response.Header.Get("Content-Type"), "proto")
	case http.StatusNotImplemented, http.StatusNetworkAuthenticationRequired:
		return true
	case http.StatusRequestTimeout, http.StatusTooEarly, http.StatusTooManyRequests, statusCancelled:
		return false
	}
	return response.StatusCode < http.StatusInternalServerError
}

var errRedirect = errors.New("the call was redirected to where no replica can be")

// checkRedirect follows a few redirects that keep the call as it is. A portal's turns it into the request for a page.
func checkRedirect(next *http.Request, earlier []*http.Request) error {
	if err := RefusePlainText(next.URL.String()); err != nil {
		return fmt.Errorf("%w: %w", errRedirect, err)
	}
	if next.Method != earlier[0].Method || len(earlier) >= 10 {
		return errRedirect
	}
	return nil
}

// maxRequest is the most bytes that a node reads of a request.
const maxRequest = 96 << 10

var errTooLarge = fmt.Errorf("a request holds at most %d KiB", maxRequest>>10)

// withinLimit ends a call that no replica would read. Their refusal cannot be told from a gateway's limit on calls, which passes.
func withinLimit(call connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if m, ok := request.Any().(proto.Message); ok && proto.Size(m) > maxRequest {
			return nil, connect.NewError(connect.CodeInvalidArgument, errTooLarge)
		}
		return call(ctx, request)
	}
}
