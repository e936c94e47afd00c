package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// read calls look with a ledger that holds every block committed before the
// call, and returns once the archive holds them too. No block is applied
// during look, so it must not wait for the disk.
func (r *Replica) read(ctx context.Context, look func(*ledger.Ledger)) error {
	if err := r.barrier(ctx); err != nil {
		return err
	}
	return r.reach(ctx, r.applied.Look(look))
}

// reach waits for a block that is known to be committed. It gives up like a barrier, since the
// replica may be cut off before it hears of that block, or its disk may hang.
func (r *Replica) reach(ctx context.Context, height uint64) error {
	ctx, cancel := context.WithTimeout(ctx, r.callTimeout())
	defer cancel()
	if r.applied.Reach(ctx, height) != nil {
		return connect.NewError(connect.CodeUnavailable, errors.New("the replica has fallen behind its leader, or its disk hangs"))
	}
	return nil
}

func parseID(field, text string) (id chain.MoveID, err error) {
	if id.UnmarshalText([]byte(text)) != nil {
		err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s must be 64 hexadecimal digits", field))
	}
	return id, err
}

func parseKey(address string) (key chain.Key, err error) {
	err = key.UnmarshalText([]byte(address))
	if err != nil {
		err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("key is %w", err))
	}
	return key, err
}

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

// Status implements api.LedgerHandler.
func (r *Replica) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
	answer := &api.StatusResponse{Chain: r.chain.String(), Name: r.name, Trial: r.trial}
	err := r.read(ctx, func(l *ledger.Ledger) {
		answer.Height = l.Height()
		if answer.Height > 0 {
			answer.Head, answer.Time = l.Head().Hash().String(), timestamppb.New(time.UnixMilli(l.Head().Time))
		}
		answer.OpenEpoch, answer.ConfirmedEpoch, answer.Accounts = l.OpenEpoch(), l.ConfirmedEpoch(), uint32(l.Accounts())
		answer.RecordedEpoch, answer.AccountPrice = l.RecordedEpoch(), l.Constants().AccountPrice(l.Accounts())
		describeTerms(l, answer)
		now := r.forecast(l)
		answer.Alarm, answer.Forecast = now.alarm(), now.outlook(now.open, answer.Height+1, 0).describe()
		totals := l.Totals()
		answer.Escrow, answer.Fees, answer.Burnt = totals.Escrow, totals.Fees, totals.Burnt
		for n := l.PaidEpoch() + 1; n <= l.ConfirmedEpoch(); n++ {
			if e, _ := l.Epoch(n); e.PagesLeft > 0 {
				answer.UnpaidEpochs = append(answer.UnpaidEpochs, n)
			}
		}
	})
	if err == nil {
		answer.ReferenceBlocks, err = r.referenceBlocks(ctx)
	}
	return answer, err
}

// Account implements api.LedgerHandler.
func (r *Replica) Account(ctx context.Context, request *api.AccountRequest) (*api.AccountResponse, error) {
	_, byIndex := request.By.(*api.AccountRequest_Index)
	key, err := parseKey(request.GetKey())
	if err != nil && !byIndex {
		return nil, err
	}
	answer := new(api.AccountResponse)
	return answer, r.read(ctx, func(l *ledger.Ledger) {
		answer.Height = l.Height()
		if byIndex {
			if int(request.GetIndex()) >= l.Accounts() {
				return
			}
			key = l.AccountAt(chain.Account(request.GetIndex())).Key
		}
		if a, ok := l.Account(key); ok {
			answer.Account = &api.Account{Key: key.String(), Index: uint32(a.Index), Balance: a.Balance, FreeWithdrawal: !a.Withdrew, Exposure: l.Exposure(a.Index)}
			unbonding := l.Unbonding(a.Index)
			answer.Account.Unbonding, answer.Account.UnbondingDue = unbonding.Amount, unbonding.Due
		}
		if seat, ok := l.Seat(key); ok {
			answer.Account.Seat = describeSeat(l, seat)
		}
	})
}

// Seats implements api.LedgerHandler.
func (r *Replica) Seats(ctx context.Context, _ *api.SeatsRequest) (*api.SeatsResponse, error) {
	answer := new(api.SeatsResponse)
	return answer, r.read(ctx, func(l *ledger.Ledger) {
		answer.Height = l.Height()
		for _, seat := range l.Seats() {
			answer.Seats = append(answer.Seats, describeSeat(l, seat))
		}
	})
}

func describeSeat(l *ledger.Ledger, s ledger.Seat) *api.Seat {
	locked := s.Claims * l.Played().Bond
	return &api.Seat{Key: s.Key.String(), PlayingKey: s.Playing.String(), Index: uint32(s.Account), Stake: s.Free + locked, Locked: locked, Claims: s.Claims, SilentTicks: s.Silent}
}

// Epoch implements api.LedgerHandler.
func (r *Replica) Epoch(ctx context.Context, request *api.EpochRequest) (*api.EpochResponse, error) {
	answer, pruned := new(api.EpochResponse), false
	err := r.read(ctx, func(l *ledger.Ledger) {
		answer.Height = l.Height()
		var e ledger.Epoch
		if e, pruned = l.Recall(cmp.Or(request.Number, l.OpenEpoch())); e.Number == 0 {
			return
		}
		epoch := describeEpoch(l, e)
		if e.ClosedAt > 0 && e.PaidAt == 0 {
			now, page := r.forecast(l), uint32(0)
			if len(epoch.UnpaidPages) > 0 {
				page = epoch.UnpaidPages[0]
			}
			epoch.Forecast = now.outlook(e, e.ClosedAt, page).describe()
		}
		answer.Epoch = epoch
	})
	if err != nil || !pruned {
		return answer, err
	}
	e, err := r.applied.Epoch(request.Number)
	r.applied.Look(func(l *ledger.Ledger) { answer.Epoch = describeEpoch(l, e) })
	return answer, err
}

func describeEpoch(l *ledger.Ledger, e ledger.Epoch) *api.Epoch {
	epoch := &api.Epoch{
		Number: e.Number, Opened: e.OpenedAt, Closed: e.ClosedAt, Confirmed: e.ConfirmedAt, Paid: e.PaidAt, Recorded: e.RecordedAt,
		Messages: e.Messages, Withdrawals: e.Withdrawals, Claims: e.Claims,
	}
	if e.PagesLeft > 0 {
		epoch.UnpaidPages = l.UnpaidPages(e.Number)
	}
	if e.ClosedAt > 0 {
		epoch.Start, epoch.Inbox = e.Start.String(), e.Inbox.String()
	}
	if e.ConfirmedAt > 0 {
		epoch.Span, epoch.End, epoch.Claimant = e.Span.String(), e.End.String(), e.Claimant.String()
	}
	describeTermsOf(l, epoch)
	return epoch
}
