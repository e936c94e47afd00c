package scenarios_test

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/process"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// dial connects the thief's own seat to a true replica.
func (x *target) dial(purpose seatwire.Purpose) *seatwire.Conn {
	for caller := x.caller(0); ; time.Sleep(100 * time.Millisecond) {
		if conn, err := caller.Call(x.ctx, x.seatPorts[0], purpose); err == nil || x.ctx.Err() != nil {
			return must(conn, err)
		}
	}
}

// falseReplica gives seat 1 the heads of a replaced key, and the true replicas' parts. It hands on each backing that has an endorsement.
func (x *target) falseReplica(stolen place.Credentials, told *wait.Latest[seatwire.Head], signed chan<- seatwire.Backing) string {
	host, victim := seatwire.NewHost(x.genesis.ID(), stolen, seatwire.Timing{}), chain.KeyOf(attack.Secret(1, 1))
	host.Seat([]seatwire.Seat{{Owner: victim, Playing: victim}})
	var mu sync.Mutex
	source := x.dial(seatwire.Fetch)
	fetch := func(want seatwire.Want) seatwire.Message {
		mu.Lock()
		defer mu.Unlock()
		for ; x.ctx.Err() == nil; source = x.dial(seatwire.Fetch) {
			_ = source.Send(want) // The read sees any failure.
			if part, err := source.Receive(0); err == nil {
				return part
			}
		}
		return seatwire.Part{}
	}
	return x.listen(func(raw net.Conn) {
		packet := make([]byte, seatwire.MaxFirstPacket)
		size, _ := raw.Read(packet)
		mu.Lock()
		guest, reply, refusal := host.Admit(packet[:size], time.Now())
		mu.Unlock()
		if _, err := raw.Write(reply); err != nil || refusal != nil {
			return
		}
		conn := seatwire.NewConn(raw, guest.Cipher)
		head, _ := told.Get()
		go func() {
			for guest.Purpose == seatwire.Play && conn.Send(sparring.Signed(head, x.genesis.ID(), stolen)) == nil && wait.For(x.ctx, 50*time.Millisecond) {
				head.Height++
			}
		}()
		for m, err := conn.Receive(0); err == nil; m, err = conn.Receive(0) {
			if want, ok := m.(seatwire.Want); ok && want.Kind == parts.OfInbox {
				_ = conn.Send(x.paddedInbox(parts.ID(want)))
			} else if ok {
				_ = conn.Send(fetch(want))
			} else if b, ok := m.(seatwire.Backing); ok && b.Endorsement.Epoch != 0 {
				signed <- b
			}
		}
	})
}

// paddedInbox takes a part from whichever epoch has its root, followed by zeros, which leave that root as it is.
func (x *target) paddedInbox(id parts.ID) seatwire.Part {
	var inbox parts.Inbox
	head := x.height()
	for b, err := range x.ledger.Follow(x.ctx, 1) {
		if err != nil || b.Height == head || inbox.RootAt(inbox.Len()) == id.Hash {
			break
		}
		if b.Outcome.FirstMessage == 0 {
			inbox = parts.Inbox{}
		}
		for _, m := range b.Outcome.Messages {
			inbox.Append(m.Chunk())
		}
	}
	for inbox.Len() < id.Messages {
		inbox.Append(chain.Hash{})
	}
	proof, messages, _ := inbox.Part(id)
	return partclient.Pack(id, slices.Concat(proof, messages))
}

// seatProcess prepares a validator for one of the devnet's seats.
func (x *target) seatProcess(number int, ports ...string) process.Options {
	key := filepath.Join(x.TempDir(), "key")
	if err := client.WriteKey(key, attack.Secret(1, number)); err != nil {
		x.Fatal(err)
	}
	return process.Options{Argv: validator(x.T, x.dir, key, "127.0.0.1:"+strconv.Itoa(x.port+200+number), ports...).Args, Log: key + ".log"}
}

// The thief has a replaced replica key, and a seat. He has a validator endorse whatever it will, and offers those signatures as his own.
// The validator then comes to the true replicas with the disk that his heads have filled.
func TestNoEndorsementThatFalseHeadsDrawConfirmsALie(t *testing.T) {
	needs.Time(t)
	x := newTarget(t, "--preset=continuous", "--set=rules=4", "--dishonest=2", "--providers=0", "--set=window=200", "--set=dormant_ticks=1000") // Later editions have votes, and no endorsements.
	stolen, secret := x.replaceKey(3, "--preset=continuous"), must(client.ReadKey(x.Key))
	for must(x.ledger.Status(x.ctx)).OpenEpoch < 3 {
		must(x.ledger.Send(x.ctx, secret, chain.Withdraw{To: chain.KeyOf(secret), Amount: x.height()}))
	}
	pendingSince := x.height()
	listening, stop := context.WithCancel(x.ctx)
	own := seat.New(seat.Config{
		Secret: attack.Secret(1, 0), Chain: x.genesis.ID(), Authority: x.genesis.Authority, Ports: x.seatPorts,
		Oracle: func(context.Context, seatwire.Question) seatwire.Answer { return nil },
	})
	go own.Run(listening)
	var news seat.News
	for len(news.Newest.Settlement.Pending) < 2 && wait.For(x.ctx, 50*time.Millisecond) {
		news, _ = own.News()
	}
	stop()

	var told wait.Latest[seatwire.Head]
	signed := make(chan seatwire.Backing, 1<<10)
	victim := x.seatProcess(1, seat.NoPort, seat.NoPort, x.falseReplica(stolen, &told, signed), seat.NoPort, seat.NoPort)
	var drawn []seatwire.Backing
	for _, lie := range []struct {
		name  string
		signs bool
		tell  func(first, second *seatwire.Epoch)
	}{
		{"the truth", true, func(_, _ *seatwire.Epoch) {}},
		{"more messages", true, func(e, _ *seatwire.Epoch) { e.Inbox.Messages++ }},
		{"fewer messages", false, func(e, _ *seatwire.Epoch) { e.Inbox.Messages-- }},
		{"no messages", false, func(e, _ *seatwire.Epoch) { e.Inbox.Messages = 0 }},
		{"another start", false, func(e, _ *seatwire.Epoch) { e.Start[0]++ }},
		{"the next inbox", true, func(e, next *seatwire.Epoch) { e.Inbox.Messages, e.Inbox.Root = next.Inbox.Messages, next.Inbox.Root }},
		{"an empty inbox", true, func(e, _ *seatwire.Epoch) { e.Inbox.Messages, e.Inbox.Root = 0, new(parts.Inbox).RootAt(0) }},
	} {
		head := news.Newest
		head.Replica, head.Roster, head.Settlement.Pending = stolen.Place, nil, slices.Clone(head.Settlement.Pending)
		lie.tell(&head.Settlement.Pending[0], &head.Settlement.Pending[1])
		told.Set(head)
		v, patience := must(process.Start(victim)), time.After(3*time.Second)
		if lie.signs {
			patience = time.After(20 * time.Second)
		}
		select {
		case b := <-signed:
			drawn = append(drawn, b)
			t.Logf("told %s, it endorsed %x", lie.name, b.Epochs[0].Span[:4])
		case <-patience:
			if t.Logf("told %s, it endorsed nothing", lie.name); lie.signs {
				t.Errorf("it said:\n%s", must(os.ReadFile(victim.Log)))
			}
		}
		v.Kill()
	}
	if t.Failed() {
		return
	}
	first := news.Newest.Settlement.Pending[0]
	statement := func(epoch uint64, span chain.Span) chain.Endorsement {
		return chain.Endorsement{Chain: x.genesis.ID(), Epoch: epoch, Terms: chain.Hash(x.genesis.ID()), Start: first.Start, Inbox: first.Inbox.Root, Span: span}
	}
	truth := drawn[0].Epochs[0].Span
	replays := []chain.Signature{statement(2, truth).Sign(attack.Secret(1, 0)), statement(1, chain.Span{1}).Sign(attack.Secret(1, 0))}
	for _, b := range drawn {
		replays = append(replays, b.Endorsement.Signature)
		if span := b.Epochs[0].Span; span != truth && statement(1, span).Verify(chain.KeyOf(attack.Secret(1, 1)), b.Endorsement.Signature) {
			t.Errorf("the ledger would take its endorsement of the lie %x", span[:4])
		}
	}

	// The change of key was an outage, after which the ledger takes no agreement for a window, whatever its signatures.
	var ticks uint64
	for b, err := range x.ledger.Follow(x.ctx, pendingSince) {
		if must(b, err).Tick {
			ticks++
		}
		if ticks > x.genesis.Constants.Window+1 {
			break
		}
	}
	victim.Argv[len(victim.Argv)-1] = strings.Join(x.seatPorts, ",")
	defer must(process.Start(victim)).Kill()
	line := x.dial(seatwire.Play)
	go func() { _, _ = io.Copy(io.Discard, line.Conn) }()
	var claimed uint64
	for b, err := range x.ledger.Follow(x.ctx, 1) {
		if claimed = must(b, err).Height; len(b.Outcome.Game.Claims) > 0 {
			break
		}
	}
	for _, signature := range replays {
		if err := line.Send(seatwire.Backing{Epochs: drawn[0].Epochs, Endorsement: seatwire.Endorsement{Epoch: 1, Signature: signature}}); err != nil {
			t.Fatal(err)
		}
		x.awaitBlocks(4)
	}
	if must(x.ledger.Status(x.ctx)).ConfirmedEpoch != 0 {
		t.Fatal("a replayed signature confirmed the epoch")
	}
	if err := line.Send(seatwire.Backing{Epochs: drawn[0].Epochs, Endorsement: seatwire.Endorsement{Epoch: 1, Signature: statement(1, truth).Sign(attack.Secret(1, 0))}}); err != nil {
		t.Fatal(err)
	}
	for b, err := range x.ledger.Follow(x.ctx, 1) {
		if c := must(b, err).Outcome.Confirmed; c != nil {
			if c.Span != truth {
				t.Error("a lie was confirmed")
			}
			if b.Height+1 >= claimed+x.genesis.Constants.Window {
				t.Error("the true signature confirmed nothing before the window ended, so the others' failure shows nothing")
			}
			break
		}
	}
}
