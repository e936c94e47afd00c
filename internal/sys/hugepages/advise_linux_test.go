package hugepages

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestOnlyTheRunOfMappingsThatHoldsTheHeapIsAdvised(t *testing.T) {
	writable, reserved := &procfs.ProcMapPermissions{Write: true}, new(procfs.ProcMapPermissions)
	maps := []*procfs.ProcMap{
		{StartAddr: 10, EndAddr: 20, Perms: writable, Inode: 7},
		{StartAddr: 20, EndAddr: 30, Perms: writable},
		{StartAddr: 30, EndAddr: 40, Perms: writable},
		{StartAddr: 40, EndAddr: 50, Perms: reserved},
		{StartAddr: 50, EndAddr: 60, Perms: writable},
	}
	for address, want := range map[uintptr][2]uintptr{15: {}, 20: {20, 40}, 39: {20, 40}, 45: {}, 55: {50, 60}, 60: {}} {
		if start, end := heapAround(maps, address); [2]uintptr{start, end} != want {
			t.Errorf("around %d it finds %d to %d, not %v", address, start, end, want)
		}
	}
}
