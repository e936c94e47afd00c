package applied

import "github.com/kestrel-bridge/kestrel/chain"

const BlockCost, CacheBlocks = blockCost, cacheBlocks

var NewBlockCache = newBlockCache

func (a *Chain) ReplayCost() int64 { return a.replayCost.Load() }

func (c *BlockCache) Load(height uint64, f Form) ([]byte, error) { return c.load(height, f) }
func (c *BlockCache) Holds(height uint64) bool                   { return c.find(height) != nil }
func (c *BlockCache) Evict(height uint64)                        { c.applied.blocks.Remove(height) }

func (c *BlockCache) Decoded(height uint64) (*chain.Block, error) {
	encoded, err := c.load(height, Whole)
	if err != nil {
		return nil, err
	}
	return chain.DecodeBlock(encoded)
}
