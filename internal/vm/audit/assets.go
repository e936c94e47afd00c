package audit

import (
	"encoding/binary"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// Sums has a sum for each asset, by its number. Those past its end are 0, and each stops where Add does.
type Sums []uint64

// Of is one asset's sum.
func (s Sums) Of(asset chain.AssetNumber) uint64 {
	if int(asset) < len(s) {
		return s[asset]
	}
	return 0
}

// Cents is that of dollars.
func (s Sums) Cents() uint64 { return s.Of(0) }

// Add changes s in place, so no copy may share it.
func (s *Sums) Add(asset chain.AssetNumber, units uint64) {
	if lacking := int(asset) + 1 - len(*s); lacking > 0 {
		*s = append(*s, make(Sums, lacking)...)
	}
	(*s)[asset] = Add((*s)[asset], units)
}

// Plus returns new sums.
func (s Sums) Plus(others ...Sums) Sums {
	s = slices.Clone(s)
	for _, other := range others {
		for asset, units := range other {
			s.Add(chain.AssetNumber(asset), units)
		}
	}
	return s
}

// Less returns new sums, which stop at 0.
func (s Sums) Less(other Sums) Sums {
	s = slices.Clone(s)
	for asset := range min(len(s), len(other)) {
		s[asset] -= min(s[asset], other[asset])
	}
	return s
}

// Assets gives each account's asset.
type Assets func(chain.Account) chain.AssetNumber

// AssetsIn reads them from a memory. Only the kernel has purses, and any other guest keeps something else where it has its table.
func AssetsIn(m machine.Memory, kernel bool) Assets {
	var entry [2]byte
	return func(account chain.Account) chain.AssetNumber {
		if !kernel || account >= abi.MaxAccounts {
			return 0
		}
		m.Read(abi.AssetOf+2*uint64(account), entry[:])
		return AssetAt(entry[:], 0)
	}
}

// AssetAt reads the i'th entry of a stretch of the kernel's table of assets.
func AssetAt(table []byte, i int) chain.AssetNumber {
	return chain.AssetNumber(binary.LittleEndian.Uint16(table[2*i:]) % abi.MaxAssets)
}

// TileAccounts is how many balances a tile holds. Their assets take a quarter of a tile.
const TileAccounts = machine.TileSize / 8

// AssetsOfTile is the address of the assets of the accounts in the i'th tile of balances.
func AssetsOfTile(i int) uint64 { return abi.AssetOf + 2*TileAccounts*uint64(i) }
