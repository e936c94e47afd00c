package signer

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// The test runs again on a terminal of its own, where a signer turns the echo off, and starts a program that never ends.
func TestASignerThatIsEndedAtATerminalLeavesNothingBehind(t *testing.T) { // bug 5280
	const inside = "KESTREL_TEST_ON_A_TERMINAL"
	if os.Getenv(inside) == "" {
		again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=5m")
		again.Env, again.Stdin = append(os.Environ(), inside+"=1"), newTerminal(t)
		again.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
		if said, err := again.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, said)
		}
		return
	}
	said, stderr, err := os.Pipe()
	must(t, err)
	interrupt := make(chan struct{})
	c := running(`stty -echo </dev/tty; sh -c 'sleep 600 & echo >&2; wait'; true`)
	c.Stderr, c.Interrupt = stderr, interrupt
	go func() {
		_, _ = said.Read(make([]byte, 1)) // Whatever it gives, the signer must be ended.
		close(interrupt)
	}()
	if _, err := Sign(c, message); err == nil {
		t.Fatal("it has signed")
	}
	if settings, err := unix.IoctlGetTermios(0, unix.TCGETS); err != nil || settings.Lflag&unix.ECHO == 0 {
		t.Fatalf("the echo is off: %v", err)
	}
	must(t, stderr.Close())
	_, err = io.ReadAll(said) // This returns only once no process holds the pipe.
	must(t, err)
}

func newTerminal(t *testing.T) *os.File {
	control, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	must(t, err)
	t.Cleanup(func() { control.Close() })
	must(t, unix.IoctlSetPointerInt(int(control.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetUint32(int(control.Fd()), unix.TIOCGPTN)
	must(t, err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	must(t, err)
	t.Cleanup(func() { terminal.Close() })
	return terminal
}
