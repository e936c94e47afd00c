package cluster

import (
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// DevnetConstants are shrunk so that a withdrawal that waits out the window is paid in about half a minute.
func DevnetConstants() chain.Constants {
	c := chain.Reference()
	c.BlockTime, c.EpochBlocks, c.TraceBits = chain.Duration(250*time.Millisecond), 20, 24
	c.Window, c.CensorshipBudget, c.AbsenceBudget = 100, 10, 35
	c.UnbondBlocks, c.Rules = 40, chain.KnownRules
	return c
}

// WithRoomForTheKernel gives DevnetConstants a longer history, since two windows of calls must fit in one. It gives a devnet about 230 swaps a second.
func WithRoomForTheKernel(c chain.Constants) chain.Constants {
	c.TraceBits, c.BlockMoves = 28, 4096 // The largest image takes 2,732 slots.
	return c
}

// DevnetLayout puts five replicas on loopback from a port up, the validators
// from 200 ports higher, the providers from 400 higher, a watcher 500 higher, and three witnesses 600 higher.
func DevnetLayout(port, validators, providers int) setup.Layout {
	row := func(first, n int) (addrs []string) {
		for i := range n {
			addrs = append(addrs, fmt.Sprintf("127.0.0.1:%d", first+i))
		}
		return addrs
	}
	return setup.Layout{
		Replicas: row(port, 5), Validators: row(port+2*setup.PeerOffset, validators),
		Providers: row(port+4*setup.PeerOffset, providers), Watchers: row(port+5*setup.PeerOffset, 1),
		Witnesses: row(port+setup.WitnessOffset, 3),
	}
}
