package blackhole

import (
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// madeVariable tells the program that Isolate starts which process made which namespace. A child inherits it, but has another id.
const madeVariable = "BLACKHOLE_NAMESPACE"

func identity() string {
	namespace, _ := os.Readlink("/proc/thread-self/ns/net")
	return fmt.Sprint(os.Getpid(), " ", namespace)
}

func isolated() bool { return os.Getenv(madeVariable) == identity() }

// Isolate moves this process to a new network namespace, which has only loopback. Only a thread can move, so one does, and then
// starts the program afresh with the same arguments. Isolate returns nil when that program calls it.
func Isolate() error {
	if isolated() {
		return nil
	}
	failed := make(chan error)
	go func() {
		runtime.LockOSThread() // If it fails, the thread ends with the goroutine, and the namespace with it.
		failed <- restartInNewNamespace()
	}()
	return <-failed
}

func restartInNewNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("dropping packets needs root, to make a network namespace: %w", err)
	}
	if err := raiseLoopback(); err != nil {
		return fmt.Errorf("raising loopback in a new network namespace: %w", err)
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.Setenv(madeVariable, identity()); err != nil {
		return err
	}
	return unix.Exec(program, os.Args, os.Environ())
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
