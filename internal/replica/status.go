package replica

import (
	"context"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// Replica implements api.LedgerHandler.
func (r *Replica) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	view, _ := r.member.View()
	answer := &api.ReplicaResponse{
		Height: r.applied.Height(), Id: uint64(r.member.ID()), Leader: uint64(view.Leader), Term: view.Term,
		Replicas: uint32(r.replicas), GateOpen: view.Open, Serving: true, Version: daemon.Version(), KnownRules: chain.KnownRules,
		Chain: r.chain.String(), BlockTimeMs: uint64(r.blockTime.Milliseconds()), Waiting: uint64(r.waiting.Load()),
	}
	answer.Disk = r.disk()
	status := r.member.Status()
	for _, peer := range status.Peers {
		if !peer.Connected {
			answer.Unreached = append(answer.Unreached, uint64(peer.ID))
		}
	}
	for _, c := range status.Roster {
		answer.Holders = append(answer.Holders, &api.Holder{Replica: uint64(c.Place), Generation: c.Generation, Key: c.Key.String()})
	}
	if err := r.ready(); err != nil {
		answer.Serving, answer.Why = false, err.Error()
	}
	return answer, nil
}
