package client

import (
	"context"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
)

// ReadApp is Read for one of the kernel's applications. The answer also says how much money and room that has.
func (w *Watcher) ReadApp(ctx context.Context, id chain.ID, app chain.AppID, offset, length uint32) (*api.ReadResponse, error) {
	return w.rpc.Read(ctx, &api.ReadRequest{Chain: id.String(), App: app.String(), Offset: offset, Length: length})
}

// Try runs a call on the watcher's copy of the newest state, and changes nothing. A call with no Allowance gets
// the most that any may have, and its Room is ignored. Each text in the answer is one plain line, and safe to show.
func (w *Watcher) Try(ctx context.Context, id chain.ID, from chain.Account, call chain.Call) (*api.TryResponse, error) {
	request := &api.TryRequest{
		Chain: id.String(), App: call.App.String(), From: uint32(from),
		Limit: call.Limit, Argument: call.Argument, Data: []byte(call.Data), Allowance: call.Allowance,
		Asset: assetField(call.InAsset.Asset), LimitUnits: call.InAsset.Units,
	}
	if call.HasPayee() {
		request.Payee, request.PayeeAsset = call.Payee.Key.String(), assetField(call.Payee.Asset)
	}
	answer, err := w.rpc.Try(ctx, request)
	if err != nil {
		return nil, err
	}
	tameTexts(answer)
	return answer, nil
}

// UsualAllowance is for a call to an application of which no trial says more.
const UsualAllowance = 2 * chain.UnitFuel

// leastMargin pays for a store to one more cell of storage, and for some instructions around it.
const leastMargin = 2048

// AllowanceAfter is an allowance for a call that has been tried, on a chain with some constants. Other calls may come
// first, so it adds a quarter, or 2,048 if that is more. It is safe to raise, but a block's fuel goes by allowances.
func AllowanceAfter(trial *api.TryResponse, c chain.Constants) uint32 {
	if outOfFuel, _ := api.Rejection(abi.OutOfFuel); trial.Rejection == outOfFuel {
		return uint32(min(UsualAllowance, c.BlockSteps)) // No allowance is enough, so a high one would be wasted.
	}
	needed := min(trial.Allowance, c.BlockSteps) + abi.BasicAllowance
	return uint32(min(needed+max(needed/4, leastMargin), c.BlockSteps))
}
