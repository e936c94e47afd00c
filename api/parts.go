package api

import (
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// NewPartRequest asks for a part.
func NewPartRequest(id parts.ID) *PartRequest {
	return &PartRequest{Kind: PartKind(id.Kind), Hash: id.Hash.String(), Epoch: id.Epoch, Messages: id.Messages, First: id.First}
}

// ID is the inverse of NewPartRequest.
func (r *PartRequest) ID() (parts.ID, error) {
	id := parts.ID{Kind: parts.Kind(r.Kind), Epoch: r.Epoch, Messages: r.Messages, First: r.First}
	if err := id.Hash.UnmarshalText([]byte(r.Hash)); err != nil {
		return parts.ID{}, fmt.Errorf("reading a part's hash: %w", err)
	}
	if PartKind(id.Kind) != r.Kind || !id.Valid() {
		return parts.ID{}, errors.New("no part has that name; only an inbox has an epoch and messages, and first is less than messages")
	}
	return id, nil
}
