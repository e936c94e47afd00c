package machine

import (
	"syscall"
	"unsafe"
)

func adviseHugePages(tiles []Tile) {
	// It is only advice, and a kernel that refuses it is merely slower.
	_ = syscall.Madvise(unsafe.Slice(&tiles[0][0], len(tiles)*TileSize), syscall.MADV_HUGEPAGE)
}
