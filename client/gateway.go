package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"connectrpc.com/connect"
)

// ErrGateway means that something other than a replica turned a call away at every address, such as a gateway that wants
// credentials or has no route. It is not the ledger's refusal, and says nothing of whether an earlier try was saved.
var ErrGateway = errors.New("that is not a replica's answer; check the address, and any gateway in front of it")

// pastGateways turns a lasting refusal that is not a replica's into ErrGateway. Connect would give it a code like any of the ledger's.
type pastGateways struct{ next connect.HTTPClient }

// Do implements connect.HTTPClient.
func (g pastGateways) Do(request *http.Request) (*http.Response, error) {
	response, err := g.next.Do(request)
	if err != nil || !lasting(response.StatusCode) {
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

// lasting reports whether a status blames the request, so that sending it again will not help.
func lasting(status int) bool {
	const cancelled = 499
	switch status {
	case http.StatusRequestTimeout, http.StatusTooEarly, http.StatusTooManyRequests, cancelled:
		return false
	}
	return status/100 == 4
}
