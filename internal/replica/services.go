package replica

import (
	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/replica/attest"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/intake"
	"github.com/kestrel-bridge/kestrel/internal/replica/leader"
	"github.com/kestrel-bridge/kestrel/internal/replica/query"
	"github.com/kestrel-bridge/kestrel/internal/replica/references"
	"github.com/kestrel-bridge/kestrel/internal/replica/solvency"
)

func (r *Replica) openReadSide() {
	r.reads = barrier.New(r.member, r.applied, r.blockTime, r.log)
	r.references = &references.Index{Applied: r.applied, Constants: r.constants, Replicas: r.replicas, Patience: r.reads.CallTimeout()}
	r.queries = &query.Service{
		Chain: r.chain, Name: r.name, Trial: r.trial, Constants: r.constants, BlockTime: r.blockTime,
		Applied: r.applied, Reads: r.reads, References: r.references, Endorsers: r.seats.Endorsers, Validators: r.seats.Validators, Stall: r.stalled, DisksFull: r.room.RefusingWithdrawals,
		Rationed:   r.room.Rationing,
		Witnessing: r.witnesses.Status,
		Solvency:   &solvency.Auditor{Applied: r.applied, ReadPart: r.supply.ReadPart, Log: r.log},
	}
	r.receipts = attest.New(attest.Config{
		Chain: r.chain, Trial: r.trial, Manifest: r.manifest, Replicas: r.replicas, Member: r.member,
		Applied: r.applied, Reads: r.reads, References: r.references, Queries: r.queries, ReadPart: r.supply.ReadPart,
	})
}

func (r *Replica) openIntake() {
	r.intake = &intake.Service{
		Chain: r.chain, Constants: r.constants, Applied: r.applied, Reads: r.reads, References: r.references, Room: r.room, Member: r.member,
		Limit: r.queries.Limit, Refused: r.metrics.refused, AnswerSeconds: r.metrics.answerSeconds, Log: r.log,
		Leader: leader.Config{
			BlockTime: r.blockTime, Applied: r.applied, Member: r.member, Seats: r.seats, Witnesses: r.witnesses,
			HeldByMajority: r.supply.HeldByMajority, Metrics: r.metrics.leader, Log: r.log,
		},
	}
}

// ledgerAPI puts api.LedgerHandler together from the services that answer its calls.
func (r *Replica) ledgerAPI() api.LedgerHandler {
	type (
		status   = Replica
		moves    = intake.Service
		queries  = query.Service
		receipts = attest.Service
	)
	return struct {
		*status
		*moves
		*queries
		*receipts
	}{r, r.intake, r.queries, r.receipts}
}
