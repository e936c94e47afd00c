package wallet

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// A watcher may lie, and an application may be greedy. So a dry run alone can make a call cost only so much.
const (
	mostEstimatedAllowance = 64 * chain.UnitFuel
	mostEstimatedRoomFee   = 1_00
)

// Estimate says which parts of a call its sender has left to a dry run.
type Estimate struct{ Allowance, Room bool }

// estimated fills those in. Neither changes the move's id, so it is still made once.
// A dry run that fails does not stop the call, because that is only a watcher's word.
func (w *Wallet) estimated(ctx context.Context, status *api.StatusResponse, call chain.Call, e Estimate) (chain.Call, error) {
	if call.App.IsZero() || !e.Allowance && !e.Room {
		return call, nil
	}
	if status.Constants.Chain().Kernel() {
		if _, err := w.application(ctx, call.App); err != nil {
			return call, err
		}
	}
	trial, err := w.try(ctx, status, call)
	if err != nil {
		if e.Allowance {
			call.Allowance = uint32(min(client.UsualAllowance, status.Constants.GetBlockSteps()))
			w.note("The call could not be tried first, so it gets an allowance of %d: %v.", call.Allowance, err)
		}
		return call, nil
	}
	if e.Room && trial.CellsToBuy > 0 {
		call.Room = chain.Room{Cells: trial.CellsToBuy, MaxFee: call.Room.MaxFee}
		if call.Room.MaxFee == 0 && !w.NoRoomFee {
			call.Room.MaxFee = min(chain.RoomOf(client.LimitRoomFee(call, status)).MaxFee, mostEstimatedRoomFee)
		}
	}
	if e.Allowance {
		if call.Allowance = client.AllowanceAfter(trial, status.Constants.Chain()); call.Allowance > mostEstimatedAllowance {
			return call, fmt.Errorf("a watcher says that this call needs much fuel, which takes %d fees; to pay those, add --allowance %d",
				chain.Units(call), call.Allowance)
		}
	}
	return call, nil
}

// try asks as the wallet's account. A key that has none asks as the next account to be opened, which has nothing.
func (w *Wallet) try(ctx context.Context, status *api.StatusResponse, call chain.Call) (*api.TryResponse, error) {
	holder, err := askOf(ctx, w, w.Ledger.Account, w.Key())
	if err != nil {
		return nil, err
	}
	from := chain.Account(min(status.Accounts, abi.MaxAccounts-1))
	if holder.Account != nil {
		from = chain.Account(holder.Account.Index)
	}
	try := func(ctx context.Context, watcher *client.Watcher) (*api.TryResponse, error) {
		return watcher.Try(ctx, status.ChainID(), from, call)
	}
	return patiently(ctx, w, func() (*api.TryResponse, error) { return askWatchers(ctx, w, try) })
}

// TryCall reports what a call would do, on one watcher's word. It sends nothing, and fails if the call would.
func (w *Wallet) TryCall(ctx context.Context, call chain.Call, as Notation) error {
	if call.App.IsZero() {
		return errors.New("only a call to one of the kernel's applications can be tried; name it with --app")
	}
	status, err := w.status(ctx)
	if err != nil {
		return err
	}
	trial, err := w.try(ctx, status, call)
	if err != nil {
		return err
	}
	var failure error
	text := fmt.Sprintf("After block %d, Kestrel would accept it, with an allowance of %d or more.\n", trial.Height, trial.Allowance)
	if !trial.Accepted {
		word, reason := api.Rejection((&api.VerdictResponse{Rejection: trial.Rejection}).GuestStatus())
		text = fmt.Sprintf("After block %d, Kestrel would reject it: %s.\n", trial.Height, reason)
		failure = fmt.Errorf("the call would be rejected: %s", word)
	}
	text += describeOutcome(trial.Rejection, trial.Result, trial.Report, as) + describeEffects(trial)
	return errors.Join(w.report(trial, text), failure)
}

func describeEffects(trial *api.TryResponse) (text string) {
	for _, p := range trial.Payments {
		verb, amount := "get", p.ReceivedValue()
		if sent := p.SentValue(); sent.Units > 0 {
			verb, amount = "pay", sent
		}
		text += fmt.Sprintf("Account %d would %s %s.\n", p.Account, verb, amount)
	}
	if trial.MorePayments {
		text += "More accounts would be paid.\n"
	}
	if trial.Cells > 0 {
		text += fmt.Sprintf("It would take %d cells of storage, of which %d must be bought.\n", trial.Cells, trial.CellsToBuy)
	}
	return text
}

// describeOutcome has a line for each thing that a call answered. The rejection is empty if it was accepted, and the report nil for a raw guest.
func describeOutcome(rejection string, result []byte, report *api.CallReport, as Notation) (text string) {
	switch {
	case len(result) > 0 && rejection == "":
		text = "Result: " + as.show(result) + "\n"
	case len(result) > 0:
		text = "The application says: " + Notation("text").show(result) + "\n"
	}
	for _, event := range report.GetEvents() {
		text += "Event: " + strings.Trim(fmt.Sprint(event.Words), "[]") + "\n"
	}
	switch outOfFuel, _ := api.Rejection(abi.OutOfFuel); {
	case report.GetFault() != "":
		text += fmt.Sprintf("It faulted at %#x: %s.\n", report.Pc, report.Fault)
	case rejection == outOfFuel && report.GetPc() != 0:
		text += fmt.Sprintf("Its fuel ran out at %#x.\n", report.Pc)
	}
	return text
}
