package applied

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
)

var _ consensus.Fencer = (*Chain)(nil)

// NeedsFence implements consensus.Fencer.
func (a *Chain) NeedsFence() bool { return a.Archive.Encoding() > chain.FirstEncoding }
