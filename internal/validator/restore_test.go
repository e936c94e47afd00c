package validator_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// age confirms and pays some epochs. It returns the states from the genesis on,
// and the options of the validator that did it, which is stopped.
func (w *world) age(epochs int) ([]*machine.State, validator.Options) {
	states, o := []*machine.State{w.state}, w.options()
	p := w.start(o)
	for range epochs {
		w.closeEpoch(p)
		w.win(p)
		states = append(states, w.state)
	}
	w.must(p.Settle(w.ctx))
	w.holds(o.DataDir, fmt.Sprint("history-", epochs+1), fmt.Sprint("state-", epochs))
	w.must(p.Stop())
	return states, o
}

// replicasWith starts five replicas that hold the states after some epochs.
func (w *world) replicasWith(states []*machine.State, epochs ...uint64) (all []*partstoretest.Replica, clients []api.StatesClient) {
	var kept []partstore.State
	for _, n := range epochs {
		kept = append(kept, partstore.State{Epoch: n, Root: states[n].Root(), Recorded: true})
	}
	for range 5 {
		r := partstoretest.Start(w)
		r.Keep(kept)
		for _, n := range epochs {
			partstoretest.Fill(w, r.Store, states[n])
		}
		all, clients = append(all, r), append(clients, r.Dial())
	}
	return all, clients
}

func TestReplaysOnlyWhatTheReplicasLack(t *testing.T) {
	const age = 7
	wipe := func(w *world, dir string) { w.must(os.RemoveAll(dir)) }
	flip := func(w *world, dir string) {
		damage(w, dir, func(b []byte) []byte {
			if len(b) > 0 {
				b[len(b)/2] ^= 1
			}
			return b
		})
	}
	for name, c := range map[string]struct {
		spoil      func(*world, string)
		held       []uint64
		hung, gone int
		replayed   uint32
	}{
		"wiped":                  {spoil: wipe, held: []uint64{6, 7}},
		"a flipped bit":          {spoil: flip, held: []uint64{6, 7}},
		"two replicas hang":      {spoil: wipe, held: []uint64{6, 7}, hung: 2},
		"not yet uploaded":       {spoil: wipe, held: []uint64{5, 6}, gone: 2, replayed: 1},
		"not uploaded, two hang": {spoil: wipe, held: []uint64{5, 6}, hung: 2, replayed: 1},
		"only the oldest":        {spoil: wipe, held: []uint64{3}, replayed: 4},
		"only the genesis":       {spoil: wipe, replayed: age},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			states, o := w.age(age)
			replicas, clients := w.replicasWith(states, c.held...)
			for _, r := range replicas[:c.hung] {
				r.Hang.Store(true)
			}
			for _, r := range replicas[:c.gone] {
				r.Stop()
			}
			w.closeEpoch()
			w.lieEverywhere()
			c.spoil(w, o.DataDir)
			o.States = clients
			p := w.start(o)
			w.win(p)
			if got := p.Status().ReplayedEpochs; got != c.replayed {
				t.Errorf("it replayed %d epochs, want %d", got, c.replayed)
			}
		})
	}
}

func TestDownloadsOnlyThePartsThatItsOldStateLacks(t *testing.T) {
	w := newWorld(t)
	states, o := w.age(1)
	w.confirm()
	replicas, clients := w.replicasWith(append(states, w.state), 2)
	o.States, o.Secret = clients[:1], nil
	w.must(w.start(o).Settle(w.ctx))

	old, _ := partstoretest.Parts(states[1])
	ids, data := partstoretest.Parts(w.state)
	var changed, same int
	for _, id := range ids {
		if slices.Contains(old, id) {
			same += len(partclient.Pack(id, data[id]))
		} else {
			changed += len(partclient.Pack(id, data[id]))
		}
	}
	if sent := int(replicas[0].Sent.Load()); sent < changed || sent >= changed+same {
		t.Errorf("%d bytes changed and %d did not, and the replica sent %d", changed, same, sent)
	}
}

func TestSuppliesEveryReplicaWheneverItLacksAPart(t *testing.T) {
	w := newWorld(t)
	replicas, clients := w.replicasWith(nil)
	replicas[0].Hang.Store(true)
	o := w.options()
	o.States = clients
	p := w.start(o)
	w.closeEpoch(p)
	w.win(p)
	for _, r := range replicas {
		r.Keep([]partstore.State{{Epoch: 1, Root: w.state.Root(), Recorded: true}})
	}
	for _, r := range replicas[1:] {
		w.eventually("the upload", r.Whole)
	}

	r, index := replicas[1], parts.IndexOf(w.state.Root())
	w.must(r.Disk.Remove(partstoretest.Dir + "/index-" + index.Hash.String()))
	if _, ok := r.Get(index); ok {
		t.Fatal("the replica still has the index")
	}
	w.eventually("the second upload", r.Whole)
}

// countedDownloads counts the times that a part is asked for.
type countedDownloads struct {
	api.StatesClient
	part  parts.ID
	asked *atomic.Int32
}

func (c countedDownloads) Download(ctx context.Context, r *api.DownloadRequest) (*connect.ServerStreamForClient[api.Part], error) {
	for _, name := range r.Ids {
		if id, _ := name.Parse(); id == c.part {
			c.asked.Add(1)
		}
	}
	return c.StatesClient.Download(ctx, r)
}

// The estimate of a rebuild allows for the download of one state, and not of two.
func TestDownloadsNothingOfAStateThatOtherSeatsHaveAlmostUploaded(t *testing.T) {
	w := newWorld(t)
	states, _ := w.age(2)
	replicas, clients := w.replicasWith(states, 1)
	old, _ := partstoretest.Parts(states[1])
	ids, data := partstoretest.Parts(states[2])
	ids = slices.DeleteFunc(ids, func(id parts.ID) bool { return slices.Contains(old, id) })
	var asked atomic.Int32
	for i, r := range replicas {
		r.Keep([]partstore.State{{Epoch: 1, Root: states[1].Root(), Recorded: true}, {Epoch: 2, Root: states[2].Root()}})
		for _, id := range ids[:len(ids)-1] {
			w.must(r.Put(id, data[id]))
		}
		clients[i] = countedDownloads{clients[i], ids[1], &asked}
	}
	w.closeEpoch()
	w.lieEverywhere()
	o := w.options()
	o.States = clients
	if w.win(w.start(o)); asked.Load() > 0 {
		t.Error("it asked for a part of the state that was not recorded")
	}
}

func TestADamagedGenesisEndsNoDefence(t *testing.T) {
	for name, age := range map[string]int{"in the first game": 0, "on an older chain": 6} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			states := []*machine.State{w.state}
			for range age {
				w.confirm()
				states = append(states, w.state)
			}
			o := w.options()
			_, o.States = w.replicasWith(states, uint64(age))
			o.Balances = func() ([]uint64, error) { return nil, errors.New("a bit has flipped") }
			w.closeEpoch()
			w.lieEverywhere()
			if span := w.truth.Span(0, bits); w.decide(w.start(o)).Span != span {
				t.Fatal("a lie was confirmed")
			}
		})
	}
}

// signalledInbox says when an epoch's inbox is asked for.
type signalledInbox struct {
	validator.Ledger
	epoch uint64
	asked func()
}

func (l signalledInbox) Inbox(ctx context.Context, epoch uint64, first uint32) ([]chain.Message, error) {
	if epoch == l.epoch {
		l.asked()
	}
	return l.Ledger.Inbox(ctx, epoch, first)
}

// heldReplay holds up the line of the log that ends a replay.
type heldReplay struct{ until context.Context }

func (h heldReplay) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("from=replay")) {
		<-h.until.Done()
	}
	return len(line), nil
}

func TestDownloadsTheDisputedInboxDuringAReplay(t *testing.T) {
	w := newWorld(t)
	w.age(1)
	w.closeEpoch()
	w.lieEverywhere()
	until, asked := context.WithCancel(w.ctx)
	defer asked()
	o := w.options()
	o.Ledger, o.Log = signalledInbox{w.Ledger, 2, asked}, slog.New(slog.NewTextHandler(heldReplay{until}, nil))
	w.win(w.start(o))
}
