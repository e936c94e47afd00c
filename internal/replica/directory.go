package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// directory tells a node that joins where the replicas are, and gives it the genesis.
// It answers from memory, so that a stranger's call costs the peers nothing, and one that has died is still listed.
type directory struct {
	chain    chain.ID
	genesis  string
	replicas []atomic.Pointer[api.ReplicaAddresses]
}

func newDirectory(cfg Config, id chain.ID, own consensus.ID) *directory {
	d := &directory{id, cfg.Genesis, make([]atomic.Pointer[api.ReplicaAddresses], len(cfg.Peers))}
	d.replicas[own-1].Store(ownAddresses(cfg, int(own-1)))
	return d
}

// ownAddresses names a port that listens on every interface by the host at which seats, or else peers, reach the replica.
func ownAddresses(cfg Config, index int) *api.ReplicaAddresses {
	seatPort := withHostOf(cmp.Or(cfg.SeatAddress, cfg.SeatListen), cfg.Peers[index])
	if len(cfg.WalletReplicas) == len(cfg.Peers) { // These are right behind a proxy too.
		return &api.ReplicaAddresses{Api: cfg.WalletReplicas[index], SeatPort: seatPort}
	}
	scheme := "https://"
	if cfg.TLSCert == "" {
		scheme = "http://"
	}
	return &api.ReplicaAddresses{Api: scheme + withHostOf(cfg.Listen, seatPort), SeatPort: seatPort}
}

func withHostOf(address, other string) string {
	host, port, _ := net.SplitHostPort(address)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(other)
	}
	return net.JoinHostPort(host, port)
}

func (d *directory) handler() (path string, handler http.Handler) {
	const maxRequest = 1 << 10
	return api.NewDirectoryHandler(d, daemon.RPCOptions(maxRequest))
}

// keepAddresses learns each peer's addresses, and notices within a minute when they change.
func (r *Replica) keepAddresses(ctx context.Context) error {
	d, peers := r.listing, r.member.Peers()
	var asking sync.WaitGroup
	for _, id := range peers.IDs {
		asking.Go(func() {
			peer := api.NewDirectoryClient(peers.Client, id.URL())
			for pause := time.Duration(0); ctx.Err() == nil; wait.For(ctx, pause) {
				call, cancel := context.WithTimeout(ctx, 10*time.Second)
				answer, _ := peer.Addresses(call, &api.AddressesRequest{})
				cancel()
				pause = min(2*pause+time.Second/4, 5*time.Second)
				if len(answer.GetReplicas()) == len(d.replicas) {
					d.replicas[id-1].Store(answer.Replicas[id-1])
					pause = time.Minute
				}
			}
		})
	}
	asking.Wait()
	return nil
}

// Addresses implements api.DirectoryHandler.
func (d *directory) Addresses(context.Context, *api.AddressesRequest) (*api.AddressesResponse, error) {
	answer := &api.AddressesResponse{Chain: d.chain.String()}
	for i := range d.replicas {
		answer.Replicas = append(answer.Replicas, cmp.Or(d.replicas[i].Load(), new(api.ReplicaAddresses)))
	}
	return answer, nil
}

// GenesisFile implements api.DirectoryHandler.
func (d *directory) GenesisFile(_ context.Context, request *api.GenesisFileRequest) (*api.GenesisFileResponse, error) {
	data, err := genesisdir.ReadPiece(d.genesis, request.Name, request.Offset)
	switch {
	case errors.Is(err, genesisdir.ErrNoSuchPiece):
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("this replica cannot read its %s; ask another", request.Name))
	}
	return &api.GenesisFileResponse{Data: data}, nil
}
