package partclient

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// uploadPatience bounds one round of Supply. What was stored by then stays stored.
const uploadPatience = 30 * time.Second

// Shelf gives the encoding of a part, or nil if it does not have it.
type Shelf func(parts.ID) []byte

// Supply asks a replica what it lacks, and uploads up to api.MaxParts of the
// parts that the source has. It returns how many the replica stored.
func Supply(ctx context.Context, replica api.StatesClient, source Shelf) (stored int, err error) {
	ctx, cancel := context.WithTimeout(ctx, uploadPatience)
	defer cancel()
	holdings, err := replica.Holdings(ctx, &api.HoldingsRequest{})
	if err != nil {
		return 0, fmt.Errorf("asking what it lacks: %w", err)
	}
	batch := wantedFrom(source, holdings.States)
	if len(batch) == 0 {
		return 0, nil
	}
	stream, err := replica.Upload(ctx)
	if err != nil {
		return 0, fmt.Errorf("starting an upload: %w", err)
	}
	for _, part := range batch {
		if stream.Send(part) != nil {
			break // the replica has ended the call, and its answer says why
		}
	}
	answer, err := stream.CloseAndReceive()
	if err != nil {
		return 0, fmt.Errorf("uploading: %w", err)
	}
	return int(answer.Stored), nil
}

// wantedFrom serves the newest state first, since that is the one that a
// validator would need, and recording it stands in for recording the others.
func wantedFrom(source Shelf, states []*api.Holding) (batch []*api.Part) {
	for i := len(states) - 1; i >= 0 && len(batch) == 0; i-- {
		for _, name := range states[i].Wanted[:min(len(states[i].Wanted), api.MaxParts)] {
			if id, err := name.Parse(); err == nil {
				if data := source(id); data != nil {
					batch = append(batch, &api.Part{Id: name, Data: data})
				}
			}
		}
	}
	return batch
}
