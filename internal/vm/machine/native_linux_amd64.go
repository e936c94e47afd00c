package machine

import (
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

const (
	// flatSize is how much is mapped for a translated guest. Each address is checked, and then also
	// cut to this size, so that even a wrong check reaches nothing of the host's.
	flatSize = 1 << 31
	// belowFlat is the room for the context, under the guest's address 0. It is the size of a huge page.
	belowFlat = 2 << 20

	mostTranslated = 1 << 20 // instructions; each can take 130 bytes
	stepsPerEntry  = 1 << 12 // Translated code cannot be preempted, and cannot grow its log.
)

// hostContext is all that translated code uses besides the guest's memory, the log and the table of blocks.
type hostContext struct {
	left, end    uint64 // It may run so many more steps, which would bring the log to this many.
	inboxBytes   uint64 // So much of the inbox is in place.
	log          uintptr
	entry, table uintptr
	zero         uint64
	registers    trace.Registers
}

// native is a guest as x86-64 code, with its memory and inbox laid out flat.
type native struct {
	text, mapped []byte
	blocks       []uintptr // by address/4; zero unless a block starts there
}

//go:noescape
func enter(text, memory *byte)

// Translate makes s run the guest as x86-64 code from now on. That costs a copy of the guest's
// memory. If it fails, as on a system that forbids executable memory, s goes on interpreting.
func (s *PreExecutor) Translate() error {
	if len(s.cpu.code.instructions) > mostTranslated {
		return errors.New("the guest has too much code to translate")
	}
	if crashed.Load() {
		return errors.New("translated code has crashed before")
	}
	n := new(native)
	if err := n.load(translate(&s.cpu.code)); err != nil {
		n.close()
		return fmt.Errorf("mapping a translation: %w", err)
	}
	s.memory.moveTo((*[Tiles]Tile)(unsafe.Pointer(&n.mapped[belowFlat])))
	s.native = n
	return nil
}

// load maps the text, which is never writable and executable at once, and the guest's memory.
func (n *native) load(text []byte, blocks []uintptr) (err error) {
	const access, private = unix.PROT_READ | unix.PROT_WRITE, unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_NORESERVE
	if n.text, err = unix.Mmap(-1, 0, len(text), access, private); err != nil {
		return err
	}
	copy(n.text, text)
	if err := unix.Mprotect(n.text, unix.PROT_READ|unix.PROT_EXEC); err != nil {
		return err
	}
	for i := range blocks {
		if blocks[i] != 0 {
			blocks[i] += uintptr(unsafe.Pointer(&n.text[0]))
		}
	}
	n.blocks = blocks
	if n.mapped, err = unix.Mmap(-1, 0, belowFlat+flatSize, access, private); err != nil {
		return err
	}
	_ = unix.Madvise(n.mapped[belowFlat:], unix.MADV_HUGEPAGE) // Only the speed depends on it.
	return nil
}

// close may be called twice.
func (n *native) close() {
	_, _ = unix.Munmap(n.text), unix.Munmap(n.mapped) // They fail only for what was never mapped.
	*n = native{}
}

// run executes whole blocks, but no step past the end'th. It reports false if it could not execute any step.
func (n *native) run(s *PreExecutor, log *Log, end uint64) bool {
	c := s.cpu
	if int(c.pc/4) >= len(n.blocks) || n.blocks[c.pc/4] == 0 {
		return false
	}
	x := (*hostContext)(unsafe.Pointer(&n.mapped[belowFlat-unsafe.Sizeof(hostContext{})]))
	for ; s.copied < min(len(s.messages), abi.MaxMessages); s.copied++ {
		copy(n.mapped[belowFlat+abi.Inbox+s.copied*abi.MessageSize:], s.messages[s.copied][:])
	}
	x.inboxBytes = uint64(s.copied) * abi.MessageSize
	steps := min(end-c.steps, stepsPerEntry)
	log.Accesses = slices.Grow(log.Accesses, accessesPerStep*stepsPerEntry)
	first := uintptr(unsafe.Pointer(unsafe.SliceData(log.Accesses)))
	x.left, x.end, x.registers = steps, c.steps+steps, c.registers()
	x.log = first + uintptr(len(log.Accesses))*unsafe.Sizeof(Access{})
	x.entry, x.table = n.blocks[c.pc/4], uintptr(unsafe.Pointer(&n.blocks[0]))

	if n.faults() {
		log.Accesses, c.halted = append(log.Accesses, Access{}), true // No step loads the word 0, so no Verifier agrees.
		return true
	}

	log.Accesses = log.Accesses[:(x.log-first)/unsafe.Sizeof(Access{})]
	c.setRegisters(&x.registers)
	c.steps += steps - x.left
	return x.left < steps
}

// faults enters the code, and reports whether the processor stopped it at a bad address or a division.
// The code never touches the stack, so the runtime takes such a fault for one of enter's own.
func (n *native) faults() (faulted bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() { faulted = recover() != nil }()
	enter(&n.text[0], &n.mapped[belowFlat])
	return false
}
