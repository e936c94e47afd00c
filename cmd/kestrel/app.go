package main

import (
	"context"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type appCmd struct {
	New    appNewCmd    `cmd:"" help:"Write the C, Rust or Go source of a small application, to start from."`
	Build  appBuildCmd  `cmd:"" help:"Compile C, Rust or Go into an image that can be deployed."`
	Deploy appDeployCmd `cmd:"" help:"Deploy an image on a chain whose guest is the kernel, and print the application's id."`
	Room   appRoomCmd   `cmd:"" help:"Buy more storage for an application. Anyone may, and it is never given back."`
	Show   appShowCmd   `cmd:"" help:"Say who deployed an application, and how much room it has."`
	Events appEventsCmd `cmd:"" help:"List the events that an application has emitted, oldest first."`
}

// roomFeeFlag gives a command that buys cells its limit on their price.
type roomFeeFlag struct {
	MaxRoomFee *limit `env:"-" placeholder:"DOLLARS" help:"The most to pay for cells, or 0 to buy none. By default, a quarter more than they cost now."`
}

// room also tells the wallet of a limit of 0, which the move cannot tell from none.
func (f roomFeeFlag) room(w *wallet.Wallet, cells uint64) chain.Room {
	if f.MaxRoomFee == nil {
		return chain.Room{Cells: cells}
	}
	w.NoRoomFee = *f.MaxRoomFee == 0
	return chain.Room{Cells: cells, MaxFee: uint64(*f.MaxRoomFee)}
}

type appDeployCmd struct {
	Image []byte `arg:"" type:"filecontent" placeholder:"FILE.app" help:"What kestrel app build wrote."`
	Cells uint64 `default:"256" env:"-" help:"Room for its storage, in cells of 32 bytes. It also pays for the cells of its image."`
	roomFeeFlag
	feeFlag
	signFlags
}

func (c *appDeployCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	move := chain.Deploy{Image: string(c.Image), Room: c.room(w, c.Cells)}
	if err := chain.CheckFields(move); err != nil {
		return err
	}
	w.FeeFromKestrel = c.FeeFromKestrel
	return w.Deploy(ctx, move)
}

type appRoomCmd struct {
	App   chain.AppID `arg:"" help:"The application's id."`
	Cells uint64      `arg:"" help:"How many more cells of 32 bytes it may use."`
	roomFeeFlag
	feeFlag
	signFlags
}

func (c *appRoomCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	move := chain.BuyRoom{App: c.App, Room: c.room(w, c.Cells)}
	if err := chain.CheckFields(move); err != nil {
		return err
	}
	w.FeeFromKestrel = c.FeeFromKestrel
	return w.Send(ctx, move)
}

type appShowCmd struct {
	App chain.AppID `arg:"" help:"The application's id."`
	walletFlags
}

func (c *appShowCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	return w.ShowApplication(ctx, c.App)
}

type appEventsCmd struct {
	App    chain.AppID `arg:"" help:"The application's id."`
	After  string      `env:"-" placeholder:"CURSOR" help:"Go on from this cursor, which an earlier list gave."`
	Follow bool        `env:"-" help:"Go on listing new events."`
	walletFlags
}

func (c *appEventsCmd) Run(ctx context.Context, w *wallet.Wallet) error {
	return w.Events(ctx, c.App, c.After, c.Follow)
}
