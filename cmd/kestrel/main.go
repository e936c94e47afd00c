// Command kestrel is the whole bridge in one binary: its daemons, its users'
// commands, and the tools that test it.
package main

import (
	"context"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
)

// commands lists every command. Each has a file of its own and a method
// Run(context.Context) error; the context ends on SIGINT or SIGTERM.
type commands struct {
	Version kong.VersionFlag `env:"-" help:"Print the version of this build."`

	Key      keyCmd      `cmd:"" group:"users" help:"Make or read a key file."`
	Balance  balanceCmd  `cmd:"" group:"users" help:"Show what an account holds, on the ledger and in Kestrel."`
	Pay      payCmd      `cmd:"" group:"users" help:"Pay someone on the ledger, opening their account if they have none."`
	Deposit  depositCmd  `cmd:"" group:"users" help:"Move money from the ledger into Kestrel."`
	Transfer transferCmd `cmd:"" group:"users" help:"Pay someone within Kestrel."`
	Withdraw withdrawCmd `cmd:"" group:"users" help:"Move money from Kestrel to the ledger."`
	Payout   payoutCmd   `cmd:"" group:"users" help:"Withdraw to each row of a CSV file, once within the ledger's memory."`
	Call     callCmd     `cmd:"" group:"users" help:"Call the chain's application, and show its result."`
	Read     readCmd     `cmd:"" group:"users" help:"Show a part of the application's own state."`
	App      appCmd      `cmd:"" group:"users" help:"Write, build and deploy an application."`
	Asset    assetCmd    `cmd:"" group:"users" help:"Show the other assets than dollars, mint and burn one, or have the council list one."`
	Status   statusCmd   `cmd:"" group:"users" help:"Show the chain, a move, or an account's withdrawals."`
	Feed     feedCmd     `cmd:"" group:"users" help:"List all that has touched an account, oldest first."`
	Receipt  receiptCmd  `cmd:"" group:"users" help:"Write a file in which the replicas sign that a move was saved, paid or expired, or a balance."`
	Verify   verifyCmd   `cmd:"" group:"users" help:"Check a receipt, with no network."`
	Game     gameCmd     `cmd:"" group:"users" help:"Show an epoch's game, live or finished, and how validators are doing in it."`

	Init        initCmd        `cmd:"" group:"operators" help:"Write the genesis, keys and certificates for daemons on separate machines."`
	Replica     replicaCmd     `cmd:"" group:"operators" aliases:"ledger" help:"Run a replica of the ledger."`
	Beacon      beaconCmd      `cmd:"" group:"operators" help:"Echo replicas' probes from another site, so that they see a flood of their uplink."`
	Witness     witnessCmd     `cmd:"" group:"operators" help:"Keep the ledger's newest head at another site, so that payouts resume at once after a power cut."`
	Witnesses   witnessesCmd   `cmd:"" group:"operators" help:"Name the witnesses, reissue one, or vouch in their place, as the chain's authority."`
	Found       foundCmd       `cmd:"" group:"operators" help:"Let the replicas make the chain's first block, as its authority."`
	Recover     recoverCmd     `cmd:"" group:"operators" help:"Let the ledger go on after most of its disks were lost, as its authority."`
	Amend       amendCmd       `cmd:"" group:"operators" help:"Change the constants, the guest or the council of a running chain, after a notice."`
	Debts       debtsCmd       `cmd:"" group:"operators" help:"Show what the escrow owes and cannot yet pay, and to whom."`
	SafeToStop  safeToStopCmd  `cmd:"" group:"operators" help:"Say whether the ledger can do without a replica and its disk."`
	Backup      backupCmd      `cmd:"" group:"operators" help:"Bring a backup of a replica up to date, and check it."`
	Certify     certifyCmd     `cmd:"" group:"operators" help:"Give a replica's place to a key, as the chain's authority."`
	Generations generationsCmd `cmd:"" group:"operators" help:"Show which key holds each replica's place, and who knows it."`
	Join        joinCmd        `cmd:"" group:"operators" help:"Set up a watcher or a validator for a running chain."`
	Validator   validatorCmd   `cmd:"" group:"operators" help:"Run a validator, which claims and defends each epoch's result."`
	Watcher     watcherCmd     `cmd:"" group:"operators" help:"Run a watcher, which tells users their balances in Kestrel, and raises alarms."`
	Provider    providerCmd    `cmd:"" group:"operators" help:"Run a provider, which buys withdrawals so that their owners are paid at once."`
	Bond        bondCmd        `cmd:"" group:"operators" help:"Stake money, and so take a validator's seat."`
	Unbond      unbondCmd      `cmd:"" group:"operators" help:"Take stake back, which then waits for the chain's unbond_blocks."`
	PlayingKey  playingKeyCmd  `cmd:"" group:"operators" help:"Replace the key with which a validator plays for your seat."`
	PayPage     payPageCmd     `cmd:"" group:"operators" help:"Pay a page of withdrawals by hand, if no validator has."`
	Params      paramsCmd      `cmd:"" group:"operators" help:"Derive the bounds and the bond from the constants."`
	Machine     machineCmd     `cmd:"" group:"operators" help:"Try a program on the machine."`

	Demo   demoCmd   `cmd:"" group:"lab" help:"Watch a withdrawal get paid, through a dispute and a crash."`
	Devnet devnetCmd `cmd:"" group:"lab" help:"Run a whole bridge on this machine, until interrupted."`
	Drill  drillCmd  `cmd:"" group:"lab" help:"Play a scenario of load, attacks and faults against a real cluster, and check every promise."`
	Load   loadCmd   `cmd:"" group:"lab" help:"Send users' traffic to a cluster, and record it."`
	Attack attackCmd `cmd:"" group:"lab" help:"Play dishonest validators against a cluster."`
	Flood  floodCmd  `cmd:"" group:"lab" help:"Flood both ports of a cluster's replicas."`
	Check  checkCmd  `cmd:"" group:"lab" help:"Judge a record against the promises."`
	Bench  benchCmd  `cmd:"" group:"lab" help:"Measure the costly parts."`
	Sim    simCmd    `cmd:"" group:"lab" help:"Play random disputes in memory, and check each against the bounds."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if len(os.Args) > 1 && os.Args[1] == "help" {
		os.Args = slices.Concat(os.Args[:1], os.Args[2:], []string{"--help"})
	}
	cli := kong.Parse(&commands{}, append(moneyTypes(),
		typedLists(), typedPaths(), typedNumbers(),
		kong.Name("kestrel"),
		kong.Description("The withdrawal bridge for Kestrel."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.ExplicitGroups([]kong.Group{
			{Key: "users", Title: "For users:"}, {Key: "operators", Title: "For operators:"}, {Key: "lab", Title: "For the lab:"},
		}),
		kong.Vars{"version": "kestrel " + daemon.Version()},
		kong.DefaultEnvars("KESTREL"),
		daemon.OwnVariables(),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)...)
	cli.FatalIfErrorf(refuseTypedSecret(cli))
	cli.FatalIfErrorf(cli.Run())
}
