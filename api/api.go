// Package api is the bridge's protobuf schema and the code generated from it.
// Daemons serve it with ConnectRPC, so gRPC-Web and curl with JSON both work; see
// docs/api.md. Go programs should call it through package client.
//
// The functions here translate between the schema, which is meant to be read
// by people, and the types of package chain.
package api

//go:generate go tool -modfile=../tools/go.mod buf generate

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// NewConstants is c in the schema's form.
func NewConstants(c chain.Constants) *Constants {
	return &Constants{
		BlockTimeNs: uint64(c.BlockTime), BlockMoves: c.BlockMoves, LaneMoves: c.LaneMoves, LaneBytes: c.LaneBytes,
		EpochBlocks: c.EpochBlocks, TraceBits: uint32(c.TraceBits), BlockSteps: c.BlockSteps, ReservedWithdrawals: c.ReservedWithdrawals,
		Seats: c.Seats, ClaimQuota: c.ClaimQuota,
		Window: c.Window, TicksPerMove: c.TicksPerMove, CensorshipBudget: c.CensorshipBudget, AbsenceBudget: c.AbsenceBudget,
		Bond: c.Bond, MoveFee: c.MoveFee, AccountFee: c.AccountFee,
		UnbondBlocks: c.UnbondBlocks, MoveLifetime: c.MoveLifetime, SplitLevels: uint32(c.SplitLevels),
		DormantTicks: c.DormantTicks, CloseBlocks: c.CloseBlocks, CarrySteps: c.CarrySteps, RecordEpochs: c.RecordEpochs, PipelineTicks: c.PipelineTicks,
		Rules: c.Rules, LapseTicks: c.LapseTicks, BlockFuel: c.BlockFuel, VoteTicks: c.VoteTicks,
	}
}

// Chain is the inverse of NewConstants.
func (c *Constants) Chain() chain.Constants {
	return chain.Constants{
		BlockTime: chain.Duration(c.BlockTimeNs), BlockMoves: c.BlockMoves, LaneMoves: c.LaneMoves, LaneBytes: c.LaneBytes,
		EpochBlocks: c.EpochBlocks, TraceBits: int(c.TraceBits), BlockSteps: c.BlockSteps, ReservedWithdrawals: c.ReservedWithdrawals,
		Seats: c.Seats, ClaimQuota: c.ClaimQuota,
		Window: c.Window, TicksPerMove: c.TicksPerMove, CensorshipBudget: c.CensorshipBudget, AbsenceBudget: c.AbsenceBudget,
		Bond: c.Bond, MoveFee: c.MoveFee, AccountFee: c.AccountFee,
		UnbondBlocks: c.UnbondBlocks, MoveLifetime: c.MoveLifetime, SplitLevels: int(c.SplitLevels),
		DormantTicks: c.DormantTicks, CloseBlocks: c.CloseBlocks, CarrySteps: c.CarrySteps, RecordEpochs: c.RecordEpochs, PipelineTicks: c.PipelineTicks,
		Rules: c.Rules, LapseTicks: c.LapseTicks, BlockFuel: c.BlockFuel, VoteTicks: c.VoteTicks,
	}
}

// NewReceipt is r in the schema's form.
func NewReceipt(r chain.Receipt) *Receipt {
	return &Receipt{Id: r.ID.String(), Reason: r.Reason.String(), Height: r.Height, Salt: r.Salt}
}

// Chain is the inverse of NewReceipt.
func (r *Receipt) Chain() (chain.Receipt, error) {
	c := chain.Receipt{Height: r.Height, Salt: r.Salt}
	err := errors.Join(c.ID.UnmarshalText([]byte(r.Id)), c.Reason.UnmarshalText([]byte(r.Reason)))
	return c, err
}

// Chain is the answer's receipts. If the envelope was refused whole, the error is a chain.Reason.
func (r *SubmitResponse) Chain() (receipts []chain.Receipt, err error) {
	if r.Refusal != "" {
		var reason chain.Reason
		if err := reason.UnmarshalText([]byte(r.Refusal)); err != nil {
			return nil, fmt.Errorf("reading a refusal: %w", err)
		}
		return nil, reason
	}
	receipts = make([]chain.Receipt, len(r.Receipts))
	for i, receipt := range r.Receipts {
		receipts[i], err = receipt.Chain()
		if err != nil {
			return nil, fmt.Errorf("reading a receipt: %w", err)
		}
	}
	return receipts, nil
}

// NewQuote is q in the schema's form.
func NewQuote(q chain.Quote) *Quote {
	return &Quote{
		Provider: q.Provider.String(), Seller: uint32(q.Seller), Price: q.Price, Height: q.Height, Block: q.Block.String(),
		Expiry: q.Expiry, Cover: q.Cover, Floor: q.Floor, Signature: q.Signature[:],
	}
}

// Chain is the inverse of NewQuote and NewQuoteIn. It does not check the signature, which covers the asset.
func (q *Quote) Chain() (chain.Quote, error) {
	c := chain.Quote{Seller: chain.Account(q.Seller), Price: q.Price, Height: q.Height, Expiry: q.Expiry, Cover: q.Cover, Floor: q.Floor}
	if q.AssetId != "" {
		c.Price, c.Cover, c.Floor = q.PriceUnits, q.CoverUnits, q.FloorUnits
	}
	copy(c.Signature[:], q.Signature)
	err := errors.Join(c.Provider.UnmarshalText([]byte(q.Provider)), c.Block.UnmarshalText([]byte(q.Block)))
	return c, err
}

// Close is how the epoch closed. It fails if the epoch is still open.
func (e *Epoch) Close() (chain.Close, error) {
	c := chain.Close{Epoch: e.Number, Messages: e.Messages, Withdrawals: e.Withdrawals}
	err := errors.Join(c.Start.UnmarshalText([]byte(e.Start)), c.Inbox.UnmarshalText([]byte(e.Inbox)))
	return c, err
}

// NewTally sums up a game's claims for someone who expects it to end in a state.
func NewTally(claims []*Claim, end string) *Tally {
	t := new(Tally)
	for _, claim := range claims {
		rival := claim.Total
		if claim.End == end && !claim.Refuted {
			// Of two claims at most one is true, even if both end in the true state.
			rival, t.Total = min(claim.Total, t.Total), max(claim.Total, t.Total)
			if !t.Claimed {
				t.Claimed = true
				continue
			}
		}
		t.Rivals++
		t.RivalTotal = max(t.RivalTotal, rival)
	}
	return t
}

// Word is the stage as people say it, such as "saved".
func (s Stage) Word() string { return strings.ToLower(strings.TrimPrefix(s.String(), "STAGE_")) }

// Final reports whether a withdrawal at this stage is settled.
func (s Stage) Final() bool { return s == Stage_STAGE_PAID || s == Stage_STAGE_REJECTED }

// Rejection is the word for a status other than abi.Accepted, and its reason.
func Rejection(status uint32) (word, reason string) {
	switch status {
	case abi.Unanswered:
		return "unanswered", "its program stopped before it had answered, which is a fault in that program"
	case abi.Overdraft:
		return "overdraft", "the account held less than the amount"
	case abi.Overflow:
		return "overflow", "the recipient would hold more than an account can"
	case abi.OutOfFuel:
		return "out_of_fuel", "the application needed more than the call's allowance"
	case abi.Fault:
		return "fault", "the application broke a rule of the kernel's"
	case abi.NoRoom:
		return "no_room", "the application's storage needed more cells than have been bought for it"
	case abi.OverLimit:
		return "over_limit", "the application asked for more money than the call's limit"
	}
	return "invalid", "it was not a valid request"
}

// A watcher adds one of these to the status of a message that was not accepted, and yet moved money. Only a deposit can be refunded.
const (
	StatusRefunded = 0xa0
	StatusLost     = 0xb0
)

// NewVerdict is the guest's status for a message, in the schema's form.
func NewVerdict(status uint32, epoch uint64, confirmed bool) *VerdictResponse {
	v := &VerdictResponse{Accepted: status == abi.Accepted, Confirmed: confirmed, Why: "Kestrel accepted it."}
	fate := "No money moved."
	switch {
	case status >= StatusRefunded && status <= StatusRefunded+abi.Invalid:
		v.Refunded, status, fate = true, status-StatusRefunded, "The deposit goes back to its sender's ledger balance when its epoch is paid."
	case status >= StatusLost && status <= StatusLost+abi.Invalid:
		v.Lost, status, fate = true, status-StatusLost, "Money has moved all the same, and is not given back: it stays in the escrow, unless a watcher's feed shows it elsewhere. Tell the chain's operator."
	}
	if !v.Accepted {
		word, reason := Rejection(status)
		v.Rejection, v.Why = word, "Kestrel rejected it: "+reason+". "+fate
	}
	if confirmed {
		v.Why += fmt.Sprintf(" Its epoch, %d, is confirmed.", epoch)
	} else {
		v.Why += fmt.Sprintf(" That is a watcher's word, and unconfirmed until epoch %d is confirmed.", epoch)
	}
	return v
}

// NewRefund describes the refund of a deposit whose record had some status.
func NewRefund(status uint32, at *Moment) *Refund {
	word, reason := Rejection(status)
	return &Refund{At: at, Rejection: word, Why: "Kestrel rejected it: " + reason + ". The deposit is back in its sender's ledger balance."}
}

// Verdict is what a refund shows of its deposit.
func (r *Refund) Verdict() *VerdictResponse {
	return &VerdictResponse{Rejection: r.Rejection, Confirmed: true, Refunded: true, Why: r.Why}
}

// GuestStatus is the status that NewVerdict was given. A rejection that has no known word counts as abi.Invalid.
func (v *VerdictResponse) GuestStatus() uint32 {
	if v.GetAccepted() {
		return abi.Accepted
	}
	var fate uint32
	if v.GetRefunded() {
		fate = StatusRefunded
	} else if v.GetLost() {
		fate = StatusLost
	}
	for _, status := range []uint32{abi.Unanswered, abi.Overdraft, abi.Overflow, abi.OutOfFuel, abi.Fault, abi.NoRoom, abi.OverLimit} {
		if word, _ := Rejection(status); word == v.GetRejection() {
			return fate + status
		}
	}
	return fate + abi.Invalid
}

// Word is the kind as people say it, such as "payout".
func (k EventKind) Word() string {
	return strings.ToLower(strings.TrimPrefix(k.String(), "EVENT_KIND_"))
}

// Settles reports whether the event is a withdrawal's sale or payout or a deposit's refund, and not the move itself.
func (e *Event) Settles() bool {
	return e.Kind == EventKind_EVENT_KIND_SALE || e.Kind == EventKind_EVENT_KIND_PAYOUT || e.Kind == EventKind_EVENT_KIND_REFUND
}

// AsksWholeStake reports whether the move is an unstake whose amount is no sum of money, but stands for all of the stake.
func (m *Move) AsksWholeStake() bool {
	return m.GetKind() == chain.KindUnstake.String() && m.GetAmount() == chain.WholeStake
}

// Sum is the cents that the move names, or 0 if it names none. Value answers for any asset.
func (m *Move) Sum() uint64 {
	if m.AsksWholeStake() {
		return 0
	}
	return m.GetAmount()
}

// Unjudged reports whether the event is a message to Kestrel, and lacks its verdict.
func (e *Event) Unjudged() bool {
	return e.GetMove().GetMessage() != nil && e.Verdict == nil && !e.Settles()
}

// Judge gives an event of an account's feed its verdict, and counts what that moved within Kestrel.
func (e *Event) Judge(account chain.Key, verdict *VerdictResponse) {
	e.Verdict = verdict
	if !verdict.Accepted {
		return
	}
	transfer := e.Kind == EventKind_EVENT_KIND_TRANSFER
	if e.Move.To == account.String() && (transfer || e.Kind == EventKind_EVENT_KIND_DEPOSIT) {
		e.SetReceived(e.Move.Value().Units)
	}
	if e.Move.Sender == account.String() && (transfer || e.Kind == EventKind_EVENT_KIND_WITHDRAWAL) {
		e.SetSent(e.Move.Value().Units)
	}
}

// Place is the message without its move, for a caller that asks the ledger about that itself. It spares a watcher the same question.
func (m *MessageID) Place() *MessageID {
	return &MessageID{Chain: m.GetChain(), Epoch: m.GetEpoch(), Number: m.GetNumber()}
}

// WithdrawalHeartbeat is the longest that a sound replica leaves a call of FollowWithdrawal without a message.
const WithdrawalHeartbeat = 5 * time.Second

// Differs reports whether w holds news for someone who has seen old, which may be nil.
func (w *Withdrawal) Differs(old *Withdrawal) bool {
	const putBack = 20 // blocks, as when a seat fails to sign and a whole window must pass
	return w.Stage != old.GetStage() || w.Overdue != old.GetOverdue() || w.Delayed != old.GetDelayed() || (w.Expected == nil) != (old.GetExpected() == nil) ||
		(w.Owed == nil) != (old.GetOwed() == nil) || w.Expected.GetHeight() > old.GetExpected().GetHeight()+putBack
}

// ChainID is the chain's id. It is zero if the answer is malformed.
func (s *StatusResponse) ChainID() (id chain.ID) {
	_ = id.UnmarshalText([]byte(s.GetChain())) // whoever is given a zero id refuses it
	return id
}
