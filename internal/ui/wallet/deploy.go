package wallet

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

// Deploy is Send for a deployment. The move's id is the application's. The kernel accepts all that the ledger does, so no watcher is asked.
func (w *Wallet) Deploy(ctx context.Context, move chain.Deploy) error {
	return w.send(ctx, move, w.atTheGoingRate, func(receipt chain.Receipt) error {
		return w.report(receipt, fmt.Sprintf("Application %s is deployed, in block %d, with room for %d cells.\nCall it with: kestrel call --app %[1]s\n",
			receipt.ID, receipt.Height, move.Storage()))
	})
}

// ShowApplication reports what the ledger knows of an application.
func (w *Wallet) ShowApplication(ctx context.Context, id chain.AppID) error {
	app, err := w.application(ctx, id)
	if err != nil {
		return err
	}
	return w.report(app, fmt.Sprintf("Application %s is number %d.\n%s deployed it in block %d.\nIts storage has room for %d cells.\n",
		app.Id, app.Number, app.Deployer, app.Deployed, app.Room))
}

func (w *Wallet) application(ctx context.Context, id chain.AppID) (*api.Application, error) {
	answer, err := askOf(ctx, w, w.Ledger.Application, id)
	if err == nil && answer.Application == nil {
		err = fmt.Errorf("no application %s is deployed on this chain, as of block %d", id, answer.Height)
	}
	return answer.GetApplication(), err
}

// checkForKernel says what the ledger would, but with the numbers, before anything is signed.
func checkForKernel(move chain.Move, status *api.StatusResponse) error {
	c, left := status.Constants.Chain(), abi.HeapCells-min(status.CellsSold, abi.HeapCells)
	unnamed := move.Kind() == chain.KindCall && chain.AppOf(move).IsZero()
	switch {
	case !move.Kind().Fuelled(), unnamed && !c.Kernel():
		return nil
	case !c.Kernel():
		return chain.NoKernel
	case unnamed:
		return errors.New("this chain's guest is the kernel, so a call needs --app, with the id that kestrel app deploy printed")
	case move.Kind() == chain.KindCall && chain.Steps(move) > c.BlockSteps:
		return fmt.Errorf("%w: on this chain a call may have an allowance of %d", chain.Oversized, c.BlockSteps)
	case chain.Slots(move) > c.BlockMoves || chain.Steps(move) > c.BlockSteps:
		most := min(c.BlockMoves, c.BlockSteps/abi.BasicAllowance) - 1
		return fmt.Errorf("%w: the image has %d pieces of %d bytes, and this chain's blocks take %d", chain.Oversized, chain.Slots(move)-1, abi.DataSize, most)
	case chain.CellsOf(move) > left:
		return fmt.Errorf("%w: it has %d", chain.HeapFull, left)
	}
	return nil
}

// limitRoomFee says how much the job's move may pay for the cells that it buys.
func (w *Wallet) limitRoomFee(j *job) error {
	if !w.NoRoomFee {
		j.move = client.LimitRoomFee(j.move, j.status)
	}
	if price, limit := client.RoomPrice(j.move, j.status), chain.RoomOf(j.move).MaxFee; price > limit {
		return fmt.Errorf("its %d cells cost %s, and --max-room-fee allows %s", chain.CellsOf(j.move), phrase.Dollars(price), phrase.Dollars(limit))
	}
	return checkForKernel(j.move, j.status)
}

// roomTerms is the sentence about a move's cells, if it buys any.
func roomTerms(j *job) string {
	if chain.CellsOf(j.move) == 0 {
		return ""
	}
	return fmt.Sprintf(". It buys %d cells for good, which now cost %s more, and it will pay at most %s for them",
		chain.CellsOf(j.move), phrase.Dollars(client.RoomPrice(j.move, j.status)), phrase.Dollars(chain.RoomOf(j.move).MaxFee))
}
