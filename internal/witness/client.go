package witness

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
)

// patience is how long one exchange may take. It is short, so that a witness which comes back is soon called again.
const patience = 4 * time.Second

// Client is a replica's line to one witness.
type Client struct {
	id      chain.ID
	own     place.Credentials
	witness Member
	http    *http.Client
}

// NewClient connects only once it is used.
func NewClient(machine env.Env, id chain.ID, own place.Credentials, witness Member) *Client {
	return &Client{id, own, witness, &http.Client{
		Transport:     &http.Transport{DialContext: machine.Dial},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// Close drops the connection.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Exchange gives the witness an order, unless that is nil, and returns what it then holds. That shows whether it has obeyed.
func (c *Client) Exchange(ctx context.Context, order *Order) (Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	challenge, body := Nonce(), wire.Writer{messageVersion}
	body.B32(challenge)
	var sealed []byte
	if order != nil {
		sealed = order.seal(c.own, c.id)
	}
	body.Bytes(sealed)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.witness.Address+path, bytes.NewReader(body))
	if err != nil {
		return Answer{}, err
	}
	request.Header["Idempotency-Key"] = nil // It is then sent again if the witness had closed an idle connection.
	response, err := c.http.Do(request)
	if err != nil {
		return Answer{}, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxMessage))
	if err != nil {
		return Answer{}, err
	}
	if response.StatusCode != http.StatusOK {
		return Answer{}, fmt.Errorf("it answers %d: %.200q", response.StatusCode, bytes.TrimSpace(data))
	}
	answer, err := unsealAnswer(data, challenge, c.witness.Key, c.id)
	if err != nil {
		return Answer{}, fmt.Errorf("reading its answer: %w", err)
	}
	return answer, nil
}

// Nonce is a value that nobody has drawn before, or can guess.
func Nonce() (n chain.Hash) {
	_, _ = rand.Read(n[:]) // It cannot fail.
	return n
}
