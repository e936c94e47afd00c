package validator_test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore/partstoretest"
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
	w.confirmUnpaid()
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
