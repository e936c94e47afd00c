// Command kestrel is the whole bridge in one binary: its nodes, its users'
// commands, and the tools that test it.
package main

import (
	"context"
	"encoding/json"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commands lists every command. Each has a file of its own and a method
// Run(context.Context) error; the context ends on SIGINT or SIGTERM.
type commands struct {
	// Using the bridge.

	// Running it.
	Ledger    ledgerCmd    `cmd:"" help:"Run a replica of the ledger."`
	Validator validatorCmd `cmd:"" help:"Run a validator or, without a key, a watcher."`

	// Testing it.
	Load  loadCmd  `cmd:"" help:"Send users' traffic to a cluster, and record it."`
	Check checkCmd `cmd:"" help:"Judge a record against the promises."`
	Bench benchCmd `cmd:"" help:"Measure the costly parts."`

	// Looking inside.
	Machine machineCmd `cmd:"" help:"Try a program on the machine."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	cli := kong.Parse(&commands{},
		kong.Name("kestrel"),
		kong.Description("The withdrawal bridge for Kestrel."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.DefaultEnvars("KESTREL"),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	cli.FatalIfErrorf(cli.Run())
}

// jsonFlag gives a command --json.
type jsonFlag struct {
	JSON bool `help:"Print JSON."`
}

func printJSON(v any) error { return json.NewEncoder(os.Stdout).Encode(v) }
