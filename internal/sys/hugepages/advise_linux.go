package hugepages

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// advised is the part of the heap for which huge pages have been asked.
var advised struct {
	sync.Mutex
	start, end uintptr
}

// advise asks the kernel for huge pages under whatever the heap has grown by. A kernel that refuses costs only speed.
func advise() {
	advised.Lock()
	defer advised.Unlock()
	self, err := procfs.Self()
	if err != nil {
		return
	}
	maps, _ := self.ProcMaps() // After an error there are none.
	start, end := heapAround(maps, uintptr(unsafe.Pointer(unsafe.SliceData(maps))))
	from := start
	if start == advised.start {
		from = advised.end
	}
	if advised.start, advised.end = start, end; from < end {
		// The first is for pages that are yet to be touched, and the second for those in use.
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, end-from, unix.MADV_HUGEPAGE)
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, end-from, unix.MADV_COLLAPSE)
	}
}

// heapAround is the unbroken run of writable, anonymous mappings that holds an address. The runtime grows its heap at the end of such a run.
func heapAround(maps []*procfs.ProcMap, address uintptr) (start, end uintptr) {
	maps = slices.DeleteFunc(slices.Clone(maps), func(m *procfs.ProcMap) bool { return !m.Perms.Write || m.Inode != 0 })
	for _, m := range maps {
		if m.StartAddr != end {
			if start <= address && address < end {
				break
			}
			start = m.StartAddr
		}
		end = m.EndAddr
	}
	if address < start || address >= end {
		return 0, 0
	}
	return start, end
}
