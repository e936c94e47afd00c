package blackhole

import (
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestNoFirewallIsSetInANamespaceThatIsNotItsOwn(t *testing.T) {
	t.Setenv("PATH", "") // Even if the guard fails, no firewall is touched.
	t.Setenv(madeVariable, "1 net:[1]")
	if host, err := NewHost(0, []string{"127.0.0.1:1"}, nil); host != nil || err == nil {
		t.Fatalf("got %v, %v", host, err)
	}
}

// The test runs itself as a child, since Isolate replaces the process.
func TestAHostLosesEveryPacketUntilItIsRestored(t *testing.T) {
	const childVariable = "BLACKHOLE_TEST_CHILD"
	if os.Getenv(childVariable) == "" {
		needs.Root(t)
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	if err := Isolate(); err != nil {
		t.Fatal(err)
	}
	const hosts, strangers = "127.0.0.1:1001", "127.0.0.1:1002"
	host := must(NewHost(0, []string{hosts}, nil))
	hostsPort, strangersPort := must(net.Listen("tcp", hosts)), must(net.Listen("tcp", strangers))
	connect := func(to net.Listener) [2]net.Conn {
		return [2]net.Conn{must(net.Dial("tcp", to.Addr().String())), must(to.Accept())}
	}
	bystanders, accepted := connect(strangersPort), connect(hostsPort)
	if err := syscall.Setgid(int(host.Group)); err != nil {
		t.Fatal(err)
	}
	dialled := connect(strangersPort)
	ends := append(accepted[:], dialled[:]...)
	arrives := func(at net.Conn, within time.Duration) bool {
		_ = at.SetReadDeadline(time.Now().Add(within))
		_, err := io.ReadFull(at, make([]byte, 1))
		return err == nil
	}

	if err := host.Drop(); err != nil {
		t.Fatal(err)
	}
	for _, end := range append(ends[:4:4], bystanders[0]) {
		must(end.Write([]byte{1}))
	}
	if !arrives(bystanders[1], 5*time.Minute) {
		t.Error("a packet between two others was lost")
	}
	for i, end := range ends {
		if arrives(end, 50*time.Millisecond) {
			t.Errorf("a packet reached end %d", i)
		}
	}

	if err := host.Restore(); err != nil {
		t.Fatal(err)
	}
	for i, end := range ends {
		if !arrives(end, 5*time.Minute) {
			t.Errorf("nothing reached end %d afterwards", i)
		}
	}
}
