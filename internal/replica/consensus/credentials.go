package consensus

import "github.com/kestrel-bridge/kestrel/internal/access/place"

// Credentials are those with which the member was opened.
func (m *Member) Credentials() place.Credentials { return m.transport.own }
