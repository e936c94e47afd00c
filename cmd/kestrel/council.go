package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/ui/council"
)

// proposal is a file that a council's members pass around: an amendment, or a change of the assets.
type proposal interface {
	Encode() []byte
	Describe() string
	Ballot() council.Ballot
}

type proposalArg struct {
	File string `arg:"" type:"path" help:"The proposal's file."`
}

func (a proposalArg) refuseExisting() error {
	if exists(a.File) {
		return fmt.Errorf("%s exists, and may hold signatures; name a new file", a.File)
	}
	return nil
}

func (a proposalArg) save(p proposal) error {
	draft := a.File + ".new"
	if err := checkOutput(a.File); err != nil {
		return err
	}
	if err := writeOutput(draft, p.Encode()); err != nil {
		return err
	}
	if err := os.Rename(draft, a.File); err != nil {
		return err
	}
	fmt.Print(p.Describe())
	return nil
}

// councilFlags are for the commands that take a proposal to or from the ledger.
type councilFlags struct {
	proposalArg
	Replicas []string      `required:"" placeholder:"ADDR" help:"The public ports of all the replicas."`
	Chain    chain.ID      `placeholder:"ID" help:"The chain's id. With it, replicas of any other chain are refused."`
	Timeout  time.Duration `default:"5m" env:"-" help:"How long to wait for the replicas."`
	caFlag
}

func (f councilFlags) withLedger(ctx context.Context, do func(context.Context, *client.Client) error) error {
	ledger, _, err := f.dial(f.Replicas, client.WithChain(f.Chain))
	if err != nil {
		return err
	}
	defer ledger.Close()
	ctx, cancel := context.WithTimeout(ctx, f.Timeout)
	defer cancel()
	return do(ctx, ledger)
}

// memberFlags are for the commands that sign a proposal.
type memberFlags struct {
	proposalArg
	Key       string `env:"-" xor:"how" required:"" type:"path" placeholder:"FILE" help:"A member's key file. The first council is the chain's authority."`
	Signature string `env:"-" xor:"how" required:"" placeholder:"HEX" help:"A member's Ed25519 signature of the message that show prints, made elsewhere."`
	signerFlags
}

// sign adds the member's signature to the file.
func (f memberFlags) sign(ctx context.Context, p proposal) error {
	if err := f.addTo(ctx, p.Ballot()); err != nil {
		return err
	}
	return f.save(p)
}

func (f memberFlags) addTo(ctx context.Context, ballot council.Ballot) error {
	if f.Key == "" {
		return ballot.Add(strings.Join(strings.Fields(trimmed(f.Signature)), "")) // xxd breaks its lines.
	}
	member, err := f.signerFor(ctx, f.Key)
	if err != nil {
		return fmt.Errorf("--key: %w", err)
	}
	return ballot.Sign(member)
}
