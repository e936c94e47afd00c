package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"

	"connectrpc.com/connect"
)

// statusCancelled is the HTTP status of a call that the server has cut short.
const statusCancelled = 499

// unanswered gives the code unavailable to every call that the node did not answer, so that no caller need know another.
// Connect would call a reset connection canceled, and an answer that breaks off unknown. A call that its own caller ends keeps its code.
type unanswered struct{ next connect.HTTPClient }

// Do implements connect.HTTPClient.
func (u unanswered) Do(request *http.Request) (*http.Response, error) {
	response, err := u.next.Do(request)
	if err != nil {
		return nil, asUnavailable(request.Context(), err)
	}
	if response.StatusCode == statusCancelled {
		_ = response.Body.Close()
		return nil, asUnavailable(request.Context(), errors.New("the node cut the call short"))
	}
	response.Body = breakingBody{response.Body, request}
	return response, nil
}

// breakingBody is an answer that may break off.
type breakingBody struct {
	io.ReadCloser
	request *http.Request
}

func (b breakingBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if err != nil && !errors.Is(err, io.EOF) {
		err = asUnavailable(b.request.Context(), err)
	}
	return n, err
}

func asUnavailable(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return err
	}
	if withURL, ok := errors.AsType[*url.Error](err); ok {
		err = withURL.Err
	}
	if errors.Is(err, io.EOF) { // Connect would take that for the proper end of an answer.
		err = io.ErrUnexpectedEOF
	}
	return connect.NewError(connect.CodeUnavailable, err)
}
