// Package query answers the calls of the ledger's API that only read. Each passes a read barrier first.
package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/replica/lineage"
	"github.com/kestrel-bridge/kestrel/internal/replica/references"
	"github.com/kestrel-bridge/kestrel/internal/replica/replaced"
	"github.com/kestrel-bridge/kestrel/internal/replica/solvency"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// Service is those calls of api.LedgerHandler. Set all its exported fields before the first.
type Service struct {
	// These follow from the genesis.
	Chain     chain.ID
	Name      string
	Trial     bool
	Constants chain.Constants
	BlockTime time.Duration

	Applied    *applied.Chain
	Lineage    *lineage.Keeper
	Reads      *barrier.Reader
	References *references.Index
	Replaced   *replaced.Index
	Solvency   *solvency.Auditor
	// Endorsers lists the seats that have signed the oldest pending epoch. Stall says why no tick can be made, or is nil.
	Endorsers func() (epoch uint64, owners []chain.Key)
	Stall     func() error
	DisksFull func() bool // See forecast.Observed.
	Rationed  func() bool // It reports whether the disks are so short that users are rationed.
	// Validators counts, by owner, those that are connected to this replica.
	Validators func() map[chain.Key]int
	// Witnessing describes the witnesses of a ledger whose lock is held.
	Witnessing func(*ledger.Ledger) *api.Witnessing

	streams   atomic.Int64
	cohorts   cohorts
	game      describedGames
	endorsers atomic.Pointer[forecast.Endorsers]
	limit     atomic.Pointer[limitAt]
}

// Streams counts the open calls of Follow.
func (q *Service) Streams() int64 { return q.streams.Load() }

func (q *Service) forecast(l *ledger.Ledger) forecast.View {
	return forecast.Of(l, forecast.Observed{Withheld: q.Applied.Withheld.Load(), WhyWithheld: q.Stall(), DisksFull: q.DisksFull(), Endorsers: q.endorsers.Load()})
}

// CheckBatch refuses a list that is too long for one call.
func CheckBatch(field string, length int) error {
	if length > api.MaxBatch {
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("there are %d %s, and one call takes at most %d", length, field, api.MaxBatch))
	}
	return nil
}

func parseID(field, text string) (id chain.MoveID, err error) {
	if id.UnmarshalText([]byte(text)) != nil {
		err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s must be 64 hexadecimal digits", field))
	}
	return id, err
}

// ParseKey reads a request's key.
func ParseKey(address string) (key chain.Key, err error) {
	err = key.UnmarshalText([]byte(address))
	if err != nil {
		err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("key is %w", err))
	}
	return key, err
}

// Status implements api.LedgerHandler.
func (q *Service) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusResponse, error) {
	answer := &api.StatusResponse{Chain: q.Chain.String(), Name: q.Name, Trial: q.Trial}
	err := q.Reads.Read(ctx, func(l *ledger.Ledger) {
		answer.Height, answer.Era, answer.Cursor = l.Height(), q.Applied.Era, "0"
		if answer.Height > 0 {
			answer.Cursor = api.BlockTag{Time: uint64(l.Head().Time), Era: answer.Era}.Cursor(api.Position{Height: answer.Height, Index: api.EndOfBlock})
			answer.Head, answer.Time = l.Head().Hash().String(), timestamppb.New(time.UnixMilli(l.Head().Time))
		}
		answer.OpenEpoch, answer.ConfirmedEpoch, answer.Accounts = l.OpenEpoch(), l.ConfirmedEpoch(), uint32(l.Accounts())
		answer.RecordedEpoch, answer.AccountPrice = l.RecordedEpoch(), l.Constants().AccountPrice(l.Accounts())
		describeTerms(l, answer)
		answer.IssuerNotices = issuerNotices(l)
		answer.Witnessing = q.Witnessing(l)
		answer.Applications, answer.CellsSold, answer.Assets = l.Applications(), l.CellsSold(), uint32(l.Assets()-1)
		now := q.forecast(l)
		answer.Alarm, answer.Forecast = now.Alarm(), now.OfNewWithdrawal().Describe()
		q.describeSolvency(l, answer)
		totals := l.Totals()
		answer.Escrow, answer.Fees, answer.Burnt = totals.Escrow, totals.Fees, totals.Burnt
		answer.Debts, answer.UnpaidEpochs = l.DebtSum(), unpaidEpochs(l)
	})
	if err == nil {
		answer.Forecast.Limit = q.Limit()
		answer.ReferenceBlocks, err = q.References.Remembered(ctx)
	}
	return answer, err
}

// Seats implements api.LedgerHandler.
func (q *Service) Seats(ctx context.Context, _ *api.SeatsRequest) (*api.SeatsResponse, error) {
	answer := new(api.SeatsResponse)
	return answer, q.Reads.Read(ctx, func(l *ledger.Ledger) {
		answer.Height, answer.ConfirmedEpoch = l.Height(), l.ConfirmedEpoch()
		connected := q.Validators()
		for _, seat := range l.Seats() {
			described := describeSeat(l, seat)
			described.Validators = new(uint32(connected[seat.Key]))
			answer.Seats = append(answer.Seats, described)
		}
	})
}

func describeSeat(l *ledger.Ledger, s ledger.Seat) *api.Seat {
	locked := s.Claims * l.Played().Bond
	seat := &api.Seat{
		Key: s.Key.String(), PlayingKey: s.Playing.String(), Index: uint32(s.Account), Stake: s.Free + locked, Locked: locked, Claims: s.Claims,
		SilentTicks: s.Silent, Resigned: s.Resigned,
	}
	if l.Played().Voting() {
		bucket, t := l.Played().WaitBucket(), l.Timeliness()(s)
		seat.Tokens, seat.FullTokens, seat.SafeTokens, seat.Joining = t.Tokens, bucket.Tokens(0), bucket.SafeTokens(), s.Joining
		seat.SpentTokens, seat.VotedEpoch, seat.OwedTicks = seat.FullTokens-t.Tokens, t.Voted, t.OwedTicks
		seat.Awaited, seat.OwedBlocks, seat.SafeOwedBlocks, seat.AbsentTicks = t.Awaited, t.OwedBlocks, l.Played().SafeOwedBlocks(), s.Absent
	}
	return seat
}

// Epoch implements api.LedgerHandler.
func (q *Service) Epoch(ctx context.Context, request *api.EpochRequest) (*api.EpochResponse, error) {
	answer, pruned := new(api.EpochResponse), false
	err := q.Reads.Read(ctx, func(l *ledger.Ledger) {
		answer.Height = l.Height()
		var e ledger.Epoch
		if e, pruned = l.Recall(cmp.Or(request.Number, l.OpenEpoch())); e.Number == 0 {
			return
		}
		epoch := q.describeEpoch(l, e)
		if e.ClosedAt > 0 && e.PaidAt == 0 {
			now, page := q.forecast(l), uint32(0)
			if len(epoch.UnpaidPages) > 0 {
				page = epoch.UnpaidPages[0]
			}
			epoch.Forecast = now.Outlook(e, e.ClosedAt, page).Describe()
		}
		answer.Epoch = epoch
	})
	if err != nil || !pruned {
		return answer, err
	}
	e, err := q.Applied.Epoch(request.Number)
	q.Applied.Look(func(l *ledger.Ledger) { answer.Epoch = q.describeEpoch(l, e) })
	return answer, err
}

func (q *Service) describeEpoch(l *ledger.Ledger, e ledger.Epoch) *api.Epoch {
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
		epoch.End = e.End.String()
	}
	if e.ConfirmedAt > 0 && !e.Settled() {
		epoch.Span, epoch.Claimant = e.Span.String(), e.Claimant.String()
	}
	if e.Number > 0 && l.NextEpochInDebt(e.Number) == e.Number {
		epoch.Paid, epoch.Forecast = 0, q.forecast(l).InAnyDebt().OfDebts().Describe()
	}
	describeTermsOf(l, epoch)
	return epoch
}

func parseReference(text string) (reference chain.ReferenceHash, err error) {
	if reference.UnmarshalText([]byte(text)) != nil {
		err = connect.NewError(connect.CodeInvalidArgument, errors.New("reference must be the hash of the payment's name, in 32 hexadecimal digits"))
	}
	return reference, err
}

// describeTerms tells of the open epoch's terms, and of any that are coming.
func describeTerms(l *ledger.Ledger, status *api.StatusResponse) {
	t, amended := l.Terms(), l.Amended()
	status.Constants, status.DisputeBound = api.NewConstants(t.Constants), t.Constants.Bounds().DisputeBound
	status.TrustedGuest = guest.KeepsMoney(t.Guest)
	status.Program, status.Amendments = api.NewProgram(t.Program), api.NewAmendments(amended)
	if next := l.PendingTerms(); next != nil {
		status.Amendments.Notice, status.Amendments.Changes = phrase.Notice(amended, t.Constants.BlockTime), phrase.Changes(t, next)
		if least := l.NoticeAfterResume(); least < amended.NoticeLeft {
			status.Amendments.Notice += " An outage has begun its notice again. If the witnesses vouch that nothing was lost, it has only " + phrase.Blocks(least, t.Constants.BlockTime) + "."
		}
	}
}

func describeTermsOf(l *ledger.Ledger, e *api.Epoch) {
	t := l.TermsOf(e.Number)
	e.Constants, e.Program = api.NewConstants(t.Constants), api.NewProgram(t.Program)
	e.Installs = len(t.Image) > 0 && l.EnactmentOf(e.Number).Since == e.Number
}

// Run asks the hearing from time to time, so that no user's call waits for it.
func (q *Service) Run(ctx context.Context) error {
	for heard := (forecast.Endorsers{}); ctx.Err() == nil; wait.For(ctx, q.BlockTime/2) {
		if epoch, owners := q.Endorsers(); epoch > 0 {
			heard.Signed = map[uint64][]chain.Key{epoch - 1: heard.Signed[epoch-1], epoch: owners}
		}
		if absent := q.Applied.Absent.Load(); absent != nil {
			heard.Absent = *absent
		}
		q.endorsers.Store(new(heard))
	}
	return nil
}
