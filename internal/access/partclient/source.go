package partclient

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// callPatience frees one of a replica's calls, in case its connection has died
// without a word. No download waits for that unless every replica's has.
const callPatience = 30 * time.Second

// Over returns a downloader that asks the replicas' public ports, or their peers'.
func Over(replicas []api.PartsClient) *Downloader {
	sources := make([]Source, len(replicas))
	for i, replica := range replicas {
		sources[i] = overHTTP{replica}
	}
	return New(sources...)
}

type overHTTP struct{ replica api.PartsClient }

// Part lets a call finish although another replica was quicker. To cancel a call
// of HTTP/1.1 is to close its connection, and a new one costs more than a part.
func (s overHTTP) Part(ctx context.Context, id parts.ID) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callPatience)
	defer cancel()
	answer, err := s.replica.Part(ctx, api.NewPartRequest(id))
	switch {
	case connect.CodeOf(err) == connect.CodeNotFound:
		return nil, ErrLacking
	case err != nil:
		return nil, fmt.Errorf("asking for %s: %w", id, err)
	}
	return answer.Packed, nil
}
