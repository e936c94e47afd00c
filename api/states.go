package api

import (
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// MaxParts is the most parts that one call of the service States may name.
const MaxParts = 64

// MaxPartMessage holds any message of the service States, even in JSON.
const MaxPartMessage = parts.MaxSize*4/3 + 1<<10

// NewPartID is id in the schema's form.
func NewPartID(id parts.ID) *PartID {
	return &PartID{Hash: id.Hash.String(), Index: id.Kind == parts.OfIndex}
}

// Parse is the inverse of NewPartID.
func (p *PartID) Parse() (parts.ID, error) {
	var id parts.ID
	if p.GetIndex() {
		id.Kind = parts.OfIndex
	}
	err := id.Hash.UnmarshalText([]byte(p.GetHash()))
	return id, err
}
