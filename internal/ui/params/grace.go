package params

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
)

// DescribeShortGrace says what a short grace costs, and how to have the usual one. The constants must be valid.
func DescribeShortGrace(c chain.Constants) string {
	usual := c.WithUsualGrace()
	return fmt.Sprintf("vote_ticks is only %d, so a seat that stays much slower than that earns no stipend, and lapses in the end; the usual vote_ticks of %d needs a window of %d",
		c.VoteTicks, usual.VoteTicks, usual.Window)
}
