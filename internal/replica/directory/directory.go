// Package directory tells a node that joins where the replicas are, and gives it the genesis.
// It answers from memory, so that a stranger's call costs the peers nothing, and one that has died is still listed.
package directory

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/peerport"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Service implements api.DirectoryHandler.
type Service struct {
	chain    chain.ID
	genesis  string
	replicas []atomic.Pointer[api.ReplicaAddresses]
}

// New makes the service of a replica, which at first knows only its own addresses.
func New(id chain.ID, genesisDir string, own place.Certificate, addresses *api.ReplicaAddresses) *Service {
	d := &Service{id, genesisDir, make([]atomic.Pointer[api.ReplicaAddresses], own.Replicas)}
	d.replicas[own.Place-1].Store(addresses)
	return d
}

// Handler serves on the public port and on the peers'.
func (d *Service) Handler() (path string, handler http.Handler) {
	const maxRequest = 1 << 10
	return api.NewDirectoryHandler(d, daemon.RPCOptions(maxRequest))
}

// Run learns each peer's addresses, and notices within a minute when they change.
func (d *Service) Run(ctx context.Context, peers peerport.Peers) error {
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
func (d *Service) Addresses(context.Context, *api.AddressesRequest) (*api.AddressesResponse, error) {
	answer := &api.AddressesResponse{Chain: d.chain.String()}
	for i := range d.replicas {
		answer.Replicas = append(answer.Replicas, cmp.Or(d.replicas[i].Load(), new(api.ReplicaAddresses)))
	}
	return answer, nil
}

// GenesisFile implements api.DirectoryHandler.
func (d *Service) GenesisFile(_ context.Context, request *api.GenesisFileRequest) (*api.GenesisFileResponse, error) {
	data, err := genesisdir.ReadPiece(d.genesis, request.Name, request.Offset)
	switch {
	case errors.Is(err, genesisdir.ErrNoSuchPiece):
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	case err != nil:
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("this replica cannot read its %s; ask another", request.Name))
	}
	return &api.GenesisFileResponse{Data: data}, nil
}
