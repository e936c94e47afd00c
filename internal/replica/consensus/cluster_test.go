package consensus

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// cluster is real members on real sockets, with Pebble on a filesystem that
// loses unsynced writes. Each member reaches each other through a proxy.
type cluster struct {
	t         testing.TB
	timeout   time.Duration
	authority ed25519.PrivateKey
	members   map[ID]*member
	values    atomic.Uint64
	// delay is the time that bytes take one way.
	delay atomic.Int64

	mu    sync.Mutex
	saved []uint64 // values whose proposals succeeded
}

type member struct {
	credentials place.Credentials
	peers       map[ID]string
	disk        disk

	running atomic.Pointer[incarnation]
	// mute and deaf stop the bytes that leave and reach this member.
	mute, deaf atomic.Bool
	// breakAfter, unless it is 0, closes each connection that would bring this member more bytes.
	breakAfter atomic.Int64
	// full fails each write to the log's disk, and drag, if set, runs before it.
	full atomic.Bool
	drag atomic.Pointer[func()]
}

func (m *member) diskFault(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() != errorfs.OpIsWrite {
		return nil
	}
	if drag := m.drag.Load(); drag != nil {
		(*drag)()
	}
	if m.full.Load() {
		return syscall.ENOSPC
	}
	return nil
}

type disk struct {
	fs      *vfs.MemFS
	archive *archive
}

func emptyDisk() disk { return disk{vfs.NewCrashableMem(), &archive{saveEvery: 3}} }

func (d disk) afterCrash() disk {
	return disk{d.fs.CrashClone(vfs.CrashCloneCfg{}), d.archive.afterCrash()}
}

type incarnation struct {
	*Member
	archive *archive
	address string
	cancel  func()
	ended   func() error
}

// testPatience only keeps a broken test from hanging.
const testPatience = 60 * time.Second

func newCluster(t testing.TB, n int, timeout time.Duration) *cluster {
	needs.RealClock(t)
	authority, all, err := place.Found(n)
	must(t, err)
	c := &cluster{t: t, timeout: timeout, authority: authority, members: make(map[ID]*member)}
	for i, credentials := range all {
		c.members[ID(i+1)] = &member{credentials: credentials, peers: make(map[ID]string), disk: emptyDisk()}
		must(t, Format(c.members[ID(i+1)].disk.fs, "log"))
	}
	for _, from := range c.members {
		for id, to := range c.members {
			from.peers[id] = c.proxy(from, to)
		}
	}
	for id := range c.members {
		c.start(id)
		t.Cleanup(func() { c.cutPower(id) })
	}
	return c
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listen(t testing.TB) net.Listener {
	needs.RealClock(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	return listener
}

func (c *cluster) proxy(from, to *member) string {
	listener := listen(c.t)
	c.t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			address := "127.0.0.1:1"
			if r := to.running.Load(); r != nil {
				address = r.address
			}
			far, err := net.Dial("tcp", address)
			if err != nil {
				_ = near.Close()
				continue
			}
			go c.relay(far, near, from, to)
			go c.relay(near, far, to, from)
		}
	}()
	return listener.Addr().String()
}

// relay copies bytes, until it is cut. From then on it swallows them, like a
// link that never comes back for this connection.
func (c *cluster) relay(dst, src net.Conn, sender, receiver *member) {
	type chunk struct {
		bytes []byte
		due   time.Time
	}
	link := make(chan chunk, 256)
	defer close(link)
	go func() {
		defer dst.Close()
		for next := range link {
			time.Sleep(time.Until(next.due))
			_, _ = dst.Write(next.bytes)
		}
	}()
	buffer := make([]byte, 64<<10)
	for cut, carried := false, int64(0); ; {
		n, err := src.Read(buffer)
		carried += int64(n)
		if most := receiver.breakAfter.Load(); err != nil || most > 0 && carried > most {
			return
		}
		if cut = cut || sender.mute.Load() || receiver.deaf.Load(); !cut {
			link <- chunk{slices.Clone(buffer[:n]), time.Now().Add(time.Duration(c.delay.Load()))}
		}
	}
}

func (c *cluster) start(id ID) {
	m, listener := c.members[id], listen(c.t)
	node, err := Open(Config{
		Credentials: m.credentials, Peers: m.peers, Listener: listener, Dir: "log",
		FS: errorfs.Wrap(m.disk.fs, errorfs.InjectorFunc(m.diskFault)),
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.WriteString(w, fmt.Sprint("replica-", id)+r.URL.Path)
		}),
		ElectionTimeout: c.timeout, RetainEntries: 8,
		Logger: c.logger().With("replica", id),
	}, m.disk.archive)
	must(c.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- node.Run(ctx) }()
	m.running.Store(&incarnation{node, m.disk.archive, listener.Addr().String(), cancel, sync.OnceValue(func() error { return <-ended })})
}

func (c *cluster) logger() *slog.Logger {
	if _, quiet := c.t.(*testing.B); quiet {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(c.t.Output(), nil))
}

// cutPower stops members at one moment, and drops what they had not synced.
func (c *cluster) cutPower(ids ...ID) {
	var stopping []*incarnation
	for _, id := range ids {
		if r := c.members[id].running.Swap(nil); r != nil {
			r.cancel()
			<-r.life.Done()
			c.members[id].disk = c.members[id].disk.afterCrash()
			stopping = append(stopping, r)
		}
	}
	for _, r := range stopping {
		if err := r.ended(); err != nil {
			c.t.Errorf("replica %d: %v", r.ID(), err)
		}
	}
}

func (c *cluster) node(id ID) *incarnation { return c.members[id].running.Load() }

func (c *cluster) eventually(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(testPatience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for id := range c.members {
				if r := c.node(id); r != nil {
					c.t.Logf("%+v", r.Status())
				}
			}
			c.t.Fatalf("still not true: %s", what)
		}
	}
}

// leading is the member that leads in the highest term, if any does.
func (c *cluster) leading() (leader *incarnation, term uint64) {
	for id := range c.members {
		if r := c.node(id); r != nil {
			if v, _ := r.View(); v.Leading && v.Term > term {
				leader, term = r, v.Term
			}
		}
	}
	return leader, term
}

// tryWrite proposes one new value, and returns the leader that committed it.
func (c *cluster) tryWrite(size int) ID {
	leader, term := c.leading()
	value := c.values.Add(1)
	if leader == nil || leader.Propose(c.t.Context(), term, entryFor(value, size)) != nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.saved = append(c.saved, value)
	return leader.ID()
}

func (c *cluster) write(count, size int) (leader ID) {
	c.t.Helper()
	for range count {
		c.eventually("a write succeeds", func() bool { leader = c.tryWrite(size); return leader != 0 })
	}
	return leader
}

// tryRead passes a barrier, and checks that every value saved before it is there.
func (c *cluster) tryRead(r *incarnation, patience time.Duration) error {
	c.mu.Lock()
	saved := slices.Clip(c.saved)
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	if err := r.Barrier(ctx); err != nil {
		return err
	}
	count := make(map[uint64]int)
	for _, record := range r.archive.all() {
		count[record.Value]++
	}
	for _, value := range saved {
		if count[value] != 1 {
			c.t.Errorf("replica %d shows the saved value %d %d times", r.ID(), value, count[value])
			break
		}
	}
	return nil
}

// checkAll waits until every running member answers, and compares them.
func (c *cluster) checkAll() {
	c.t.Helper()
	var longest []record
	for id := range c.members {
		r := c.node(id)
		if r == nil {
			continue
		}
		c.eventually("every replica answers", func() bool {
			err := c.tryRead(r, time.Second)
			if errors.Is(err, ErrStopped) {
				c.t.Fatalf("replica %d: %v", id, r.ended())
			}
			return err == nil
		})
		records := r.archive.all()
		if n := min(len(records), len(longest)); !slices.Equal(records[:n], longest[:n]) {
			c.t.Fatalf("replica %d disagrees with another", id)
		} else if n < len(records) {
			longest = records
		}
	}
}

// others is every member but one, in order.
func (c *cluster) others(but ID) (ids []ID) {
	for id := ID(1); int(id) <= len(c.members); id++ {
		if id != but {
			ids = append(ids, id)
		}
	}
	return ids
}
