// Command kestrel is the whole bridge in one binary: its nodes, its users'
// commands, and the tools that test it.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// commands lists every command. Each has a file of its own and a method
// Run(context.Context) error; the context ends on SIGINT or SIGTERM.
type commands struct {
	// Using the bridge.
	Key      keyCmd      `cmd:"" help:"Make or read a key file."`
	Balance  balanceCmd  `cmd:"" help:"Show what an account holds, on the ledger and in Kestrel."`
	Pay      payCmd      `cmd:"" help:"Pay someone on the ledger, opening their account if they have none."`
	Deposit  depositCmd  `cmd:"" help:"Move money from the ledger into Kestrel."`
	Transfer transferCmd `cmd:"" help:"Pay someone within Kestrel."`
	Withdraw withdrawCmd `cmd:"" help:"Move money from Kestrel to the ledger."`
	Status   statusCmd   `cmd:"" help:"Show the chain, a move, or an account's withdrawals."`
	Payments paymentsCmd `cmd:"" help:"List what an account has been paid on the ledger, oldest first."`
	Bond     bondCmd     `cmd:"" help:"Stake money, and so take a validator's seat."`
	Unbond   unbondCmd   `cmd:"" help:"Take stake back."`
	PayPage  payPageCmd  `cmd:"" help:"Pay a page of withdrawals by hand, if no validator has."`

	// Running it.
	Demo      demoCmd      `cmd:"" help:"Watch a withdrawal get paid, through a dispute and a crash."`
	Devnet    devnetCmd    `cmd:"" help:"Run a whole bridge on this machine, until interrupted."`
	Init      initCmd      `cmd:"" help:"Write the genesis, keys and certificates for nodes on separate machines."`
	Replica   replicaCmd   `cmd:"" aliases:"ledger" help:"Run a replica of the ledger."`
	Validator validatorCmd `cmd:"" help:"Run a validator or, without a key, a watcher."`
	Provider  providerCmd  `cmd:"" help:"Run a provider, which buys withdrawals so that their owners are paid at once."`

	// Testing it.
	Drill  drillCmd  `cmd:"" help:"Play a scenario of load, attacks and faults against a real cluster, and check every promise."`
	Load   loadCmd   `cmd:"" help:"Send users' traffic to a cluster, and record it."`
	Attack attackCmd `cmd:"" help:"Play dishonest validators against a cluster."`
	Flood  floodCmd  `cmd:"" help:"Flood both ports of a cluster's replicas."`
	Check  checkCmd  `cmd:"" help:"Judge a record against the promises."`
	Bench  benchCmd  `cmd:"" help:"Measure the costly parts."`
	Sim    simCmd    `cmd:"" help:"Play random disputes in memory, and check each against the bounds."`

	// Looking inside.
	Game    gameCmd    `cmd:"" help:"Show an epoch's game, live or finished, and how validators are doing in it."`
	Params  paramsCmd  `cmd:"" help:"Derive the bounds and the bond from the constants."`
	Machine machineCmd `cmd:"" help:"Try a program on the machine."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli := kong.Parse(&commands{}, append(moneyTypes(),
		kong.Name("kestrel"),
		kong.Description("The withdrawal bridge for Kestrel."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.DefaultEnvars("KESTREL"),
		daemon.OwnVariables(),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	cli.FatalIfErrorf(cli.Run())
}
