package setup

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/watcher"
)

// Newcomer is a watcher or a validator that joins a running chain.
type Newcomer struct {
	Chain  chain.ID
	Listen string
	CA     []byte // vouches for the replicas' public ports, unless the system's roots do
	// Ask puts Addresses to another replica, as the node would reach it. Only a watcher needs it.
	Ask func(ctx context.Context, address string) (*api.AddressesResponse, error)

	// Playing is a validator's playing key, and nil for a watcher.
	Playing ed25519.PrivateKey
	// Owner holds a validator's seat.
	Owner chain.Key
	// TwinDir, if set, lies beside the node's own. It is the directory of the seat's second validator, which listens at TwinListen.
	TwinDir, TwinListen string
	// SeatPorts, if set, replaces what the replica says.
	SeatPorts []string
}

// Command is the one that runs the node.
func (n Newcomer) Command() string {
	if n.Playing == nil {
		return "watcher"
	}
	return "validator"
}

// Join writes a new node's directory from what one replica says. The directory appears whole or not at all.
func Join(ctx context.Context, dir string, replica api.DirectoryClient, n Newcomer) error {
	dir = filepath.Clean(dir)
	for _, fresh := range []string{dir, n.TwinDir} {
		if _, err := os.Lstat(fresh); !errors.Is(err, fs.ErrNotExist) {
			return errors.Join(err, fmt.Errorf("%s is taken; name a new directory with --out", fresh))
		}
	}
	list, err := persist(ctx, replica.Addresses, &api.AddressesRequest{})
	if err != nil {
		return fmt.Errorf("asking for the replicas' addresses: %w", err)
	}
	if list.Chain != n.Chain.String() {
		return fmt.Errorf("that replica is of chain %q, and not of %s", list.Chain, n.Chain)
	}
	if err := os.MkdirAll(filepath.Dir(dir), 0o755); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(dir), ".joining")
	if err != nil {
		return err
	}
	defer os.RemoveAll(draft)
	node := Listing{Name: "node", Command: n.Command()}
	genesisDir := filepath.Join(draft, node.Name, GenesisDir)
	if n.Playing != nil {
		genesisDir = filepath.Join(draft, GenesisDir) // A validator keeps none.
	}
	g, err := genesisdir.Fetch(genesisDir, n.Chain, n.Playing == nil, func(name string, offset uint64) ([]byte, error) {
		answer, err := persist(ctx, replica.GenesisFile, &api.GenesisFileRequest{Name: name, Offset: offset})
		return answer.GetData(), err
	})
	if err != nil {
		return fmt.Errorf("fetching the genesis from that replica: %w", err)
	}
	w := writer{dir: draft, genesis: g}
	if n.Playing == nil {
		w.joinAsWatcher(node, n, list.Replicas)
	} else {
		w.joinAsValidator(node, n, list.Replicas)
	}
	twin := Listing{Name: "twin", Command: n.Command()}
	if second := n; n.TwinDir != "" {
		second.Listen = n.TwinListen
		w.joinAsValidator(twin, second, list.Replicas)
	}
	if w.err != nil {
		return w.err
	}
	if n.Playing == nil {
		if err := n.reachMost(ctx, list.Replicas); err != nil {
			return err
		}
	}
	if err := os.Rename(filepath.Join(draft, node.Name), dir); err != nil || n.TwinDir == "" {
		return err
	}
	return os.Rename(filepath.Join(draft, twin.Name), n.TwinDir)
}

// reachMost fails unless most of the addresses lead to the chain. A replica announces what its settings say, and it may have moved since.
func (n Newcomer) reachMost(ctx context.Context, replicas []*api.ReplicaAddresses) error {
	failures := make([]error, len(replicas))
	var asking sync.WaitGroup
	for i, r := range replicas {
		asking.Go(func() {
			if r.Api == "" {
				failures[i] = fmt.Errorf("replica %d has announced none", i+1)
			} else if answer, err := persist(ctx, n.Ask, r.Api); err != nil {
				failures[i] = fmt.Errorf("%s: %w", r.Api, err)
			} else if answer.Chain != n.Chain.String() {
				failures[i] = fmt.Errorf("%s is of another chain", r.Api)
			}
		})
	}
	asking.Wait()
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); 2*len(failures) >= len(replicas) {
		return fmt.Errorf("most of the addresses that the replicas announce do not answer; if they have moved, their operators must correct wallet_replicas:\n%w", errors.Join(failures...))
	}
	return nil
}

func (w *writer) joinAsWatcher(node Listing, n Newcomer, replicas []*api.ReplicaAddresses) {
	config := watcher.Config{Listen: n.Listen, Watching: watcher.Watching{Genesis: GenesisDir, DataDir: DataDir}}
	for _, i := range rand.Perm(len(replicas)) { // which spreads the load
		if replicas[i].Api != "" {
			config.Replicas = append(config.Replicas, replicas[i].Api)
			w.note(client.RefusePlainText(client.URL(replicas[i].Api)))
		}
	}
	if 2*len(config.Replicas) <= len(replicas) {
		w.note(fmt.Errorf("that replica knows the addresses of only %d of the %d; try again in a few seconds, or ask another", len(config.Replicas), len(replicas)))
	}
	if n.CA != nil {
		config.CA = CAFile
		w.writeFile(node.Name, CAFile, certificatesIn(n.CA), 0o644)
	}
	w.writeDaemon(node, config)
}

// joinAsValidator needs every address, since each that a validator lacks is one path fewer for an attacker to cut.
func (w *writer) joinAsValidator(node Listing, n Newcomer, replicas []*api.ReplicaAddresses) {
	config := validator.Config{
		Key: filepath.Base(node.KeyFile()), Owner: n.Owner.String(), Chain: n.Chain.String(), Authority: w.genesis.Authority.String(),
		DataDir: DataDir, Listen: n.Listen, SeatPorts: n.SeatPorts,
	}
	for i := 0; i < len(replicas) && n.SeatPorts == nil; i++ {
		config.SeatPorts = append(config.SeatPorts, replicas[i].SeatPort)
		if replicas[i].SeatPort == "" {
			w.note(fmt.Errorf("that replica has not heard from replica %d; try again in a few seconds, ask another, or list them all with --seat-ports", i+1))
		}
	}
	if len(config.SeatPorts) != len(replicas) {
		w.note(fmt.Errorf("--seat-ports has %d addresses, and the chain has %d replicas", len(config.SeatPorts), len(replicas)))
	}
	w.writeDaemon(node, config)
	if w.err == nil {
		w.note(client.WriteKey(filepath.Join(w.dir, node.KeyFile()), n.Playing))
	}
}

// persist repeats a call a few times while the replica is busy or cannot be reached.
func persist[Request, Answer any](ctx context.Context, call func(context.Context, Request) (Answer, error), request Request) (answer Answer, err error) {
	for try := range 5 {
		wait.For(ctx, time.Duration(try)*300*time.Millisecond)
		limited, cancel := context.WithTimeout(ctx, 30*time.Second)
		answer, err = call(limited, request)
		cancel()
		if code := connect.CodeOf(err); code != connect.CodeUnavailable && code != connect.CodeResourceExhausted {
			break
		}
	}
	return answer, err
}
