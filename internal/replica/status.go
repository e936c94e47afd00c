package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/echo"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// Replica implements api.LedgerHandler.
func (r *Replica) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	view, _ := r.member.View()
	answer := &api.ReplicaResponse{
		Height: r.applied.Height(), Id: uint64(r.member.ID()), Leader: uint64(view.Leader), Term: view.Term,
		Replicas: uint32(r.replicas), GateOpen: view.Open, Serving: true, Version: daemon.Version(), KnownRules: chain.KnownRules,
		Chain: r.chain.String(), BlockTimeMs: uint64(r.blockTime.Milliseconds()), Waiting: uint64(r.intake.Waiting()),
	}
	answer.Disk, answer.NoSeats = r.disk(), r.seats.Counts.Playing.Load() == 0
	answer.AwaitsSeats = r.seats.AwaitsSeats()
	status := r.member.Status()
	for _, peer := range status.Peers {
		if !peer.Connected {
			answer.Unreached = append(answer.Unreached, uint64(peer.ID))
		}
	}
	for _, c := range status.Roster {
		answer.Holders = append(answer.Holders, &api.Holder{Replica: uint64(c.Place), Generation: c.Generation, Key: c.Key.String()})
	}
	if probes := r.seats.Probes; probes != nil {
		if halt := probes.Verdict().Halt(); halt != nil {
			answer.CannotTick = halt.Error()
		}
	}
	if err := r.intake.Ready(); err != nil {
		answer.Serving, answer.Why = false, err.Error()
	} else {
		answer.Unpaid = r.queries.Stoppage().Why
	}
	return answer, nil
}

// readyForTicks is ready, and also fails while the replicas stop the ticks. The replica still answers its clients then, but whoever
// asks whether all is well must hear of it. Other stoppages do not count: no replica can mend them, and withdrawals must still be saved.
func (r *Replica) readyForTicks() error {
	if err := r.intake.Ready(); err != nil {
		return err
	}
	stall := r.queries.Stoppage().NoTicks
	switch {
	case stall == nil:
		return nil
	case errors.Is(stall, echo.ErrNoBeacon):
		return fmt.Errorf("it serves, but no block can be a tick while any seat is silent, and withdrawals then wait: %w", stall)
	}
	return fmt.Errorf("it serves, but no block can be a tick, so withdrawals wait: %w", stall)
}

// keepNotingStalls notes when the probes allow no tick.
func (r *Replica) keepNotingStalls(ctx context.Context) error {
	probes := r.seats.Probes
	var stall echo.Stall
	for probes != nil && wait.For(ctx, 100*time.Millisecond) {
		r.stall.Store(new(stall.Look(time.Now(), probes.Verdict(), probes.AnotherIsPrompt())))
	}
	return nil
}

func (r *Replica) stalled() error {
	if why := r.stall.Load(); why != nil {
		return *why
	}
	return nil
}
