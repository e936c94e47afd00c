// Package nowait makes calls on sockets without telling Go's scheduler, which is safe because they never block.
//
// The scheduler answers each system call of an idle process by waking its monitor thread, which then naps in steps of 20 µs.
// That costs more than a small packet does. See journal/cost-of-a-withdrawal.md.
package nowait
