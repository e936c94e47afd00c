package main

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/ui/upkeep"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

type witnessesCmd struct {
	Name    witnessesNameCmd    `cmd:"" help:"Sign a list of witnesses, and write a directory for each new one."`
	Reissue witnessesReissueCmd `cmd:"" help:"Write a witness's directory again, after its disk was lost."`
	Vouch   witnessesVouchCmd   `cmd:"" help:"End the wait after an outage, if too few witnesses answer and no disk is old."`
}

// asAuthority calls do with the ledger's status, once it has checked that the key is this chain's authority.
func (f consentFlags) asAuthority(ctx context.Context, do func(context.Context, *client.Client, *api.StatusResponse, setup.Issuer) error) error {
	return f.reach(ctx, func(ctx context.Context, authority crypto.Signer, ledger *client.Client) error {
		status, err := ledger.Status(ctx)
		if err != nil {
			return fmt.Errorf("asking the ledger: %w", err)
		}
		switch err := f.checkChain(status.ChainID()); {
		case err != nil:
			return err
		case status.Witnessing == nil:
			return errors.New("only a continuous chain of rules 5 can have witnesses; amend this one first (docs/amendments.md)")
		case status.Witnessing.Authority != signer.KeyOf(authority).String():
			return fmt.Errorf("the chain's authority is %s, and this key is %s", status.Witnessing.Authority, signer.KeyOf(authority))
		}
		return do(ctx, ledger, status, setup.Issuer{Authority: authority, Chain: status.ChainID(), Record: f.record()})
	})
}

// newestList refuses a record that is behind the ledger, since a second list of one serial must never be signed.
func newestList(i setup.Issuer, now *api.Witnessing) (witness.List, error) {
	newest, err := i.NewestList()
	if err == nil && newest.Serial < now.List {
		err = fmt.Errorf("the ledger has list %d, which the authority's record lacks; give the right record as --issued, or copy a replica's %s to %s",
			now.List, witness.ListFile, i.ListFile(now.List))
	}
	return newest, err
}

type witnessesNameCmd struct {
	Addresses []string `arg:"" placeholder:"HOST:PORT" help:"Where the replicas will reach each witness, with commas between. Give those that stay too, at the addresses under which they were named."`
	Dir       string   `type:"path" default:"witnesses" env:"-" help:"Where to write the list and the directories."`
	consentFlags
}

func (c *witnessesNameCmd) Run(ctx context.Context) error {
	return c.asAuthority(ctx, func(_ context.Context, _ *client.Client, status *api.StatusResponse, i setup.Issuer) error {
		list, err := c.list(i, status.Witnessing)
		if err != nil {
			return err
		}
		if err := os.MkdirAll(c.Dir, 0o755); err != nil {
			return err
		}
		file := filepath.Join(c.Dir, witness.ListFile)
		if err := writeOutput(file, list.Text(), c.AuthorityKey); err != nil {
			return err
		}
		fmt.Printf("List %d is signed. Copy %s into every replica's directory of credentials. They read it without a restart.\n", list.Serial, file)
		for _, m := range list.Witnesses {
			if slices.Contains(list.Previous, m) {
				fmt.Printf("%s keeps its key.\n", m.Name)
				continue
			}
			if !exists(filepath.Join(c.Dir, m.Name)) {
				if err := i.WriteWitness(c.Dir, m); err != nil {
					return err
				}
			}
			fmt.Print(startingWitness(c.Dir, m))
		}
		for _, m := range list.Members()[len(list.Witnesses):] {
			fmt.Printf("Keep %s running until kestrel status says \"under list %d\", and no longer \"replacing\". Then stop it, and delete its directory for good.\n",
				m.Name, list.Serial)
		}
		fmt.Println(setup.WitnessWarning)
		return nil
	})
}

// list signs the next list, unless the newest is the one that is asked for.
func (c *witnessesNameCmd) list(i setup.Issuer, now *api.Witnessing) (witness.List, error) {
	newest, err := newestList(i, now)
	same := slices.EqualFunc(newest.Witnesses, c.Addresses, func(m witness.Member, address string) bool { return m.Address == address })
	switch {
	case err != nil:
		return newest, err
	case same:
		fmt.Printf("List %d has these addresses already, so no key is replaced. To replace a witness's key, give it another port.\n", newest.Serial)
		return newest, nil
	case newest.Serial > now.List || now.Changing:
		return newest, fmt.Errorf("nothing was signed, since list %d must come into force first. kestrel status shows what that waits for, "+
			"and a wrong address can be edited in each replica's %s", newest.Serial, witness.ListFile)
	}
	return i.AddList(newest, c.Addresses)
}

func startingWitness(dir string, m witness.Member) string {
	own := filepath.Join(dir, m.Name)
	return fmt.Sprintf("Copy %s to %s, and run there: kestrel witness --config %s\n", own, m.Address, filepath.Join(m.Name, setup.ConfigFile))
}

type witnessesReissueCmd struct {
	Name string `arg:"" help:"The witness, such as witness2."`
	Dir  string `type:"path" default:"witnesses" env:"-" help:"Where to write its directory."`
	// Reseed ends a state in which no block can be witnessed. It is off by default because it costs a window without payouts.
	// Give it only if too few witnesses are left to refill this one. See journal/witnesses.md.
	Reseed bool `env:"-" help:"Too few witnesses have kept their files to refill this one. The ledger will serve one whole wait instead."`
	consentFlags
}

func (c *witnessesReissueCmd) Run(ctx context.Context) error {
	return c.asAuthority(ctx, func(_ context.Context, _ *client.Client, status *api.StatusResponse, i setup.Issuer) error {
		list, err := newestList(i, status.Witnessing)
		if err != nil {
			return err
		}
		n := slices.IndexFunc(list.Members(), func(m witness.Member) bool { return m.Name == c.Name })
		if n < 0 {
			return fmt.Errorf("the newest list has no witness %q; kestrel status --json names them", c.Name)
		}
		m := list.Members()[n]
		if err = i.WriteWitness(c.Dir, m); err == nil && c.Reseed {
			err = i.Reseed(c.Dir, m, list)
		}
		if err != nil {
			return err
		}
		fmt.Printf("%sIts old directory must never run again.\n", startingWitness(c.Dir, m))
		if c.Reseed {
			fmt.Printf("The seed is in %s. If the witness keeps its data elsewhere, as it does under systemd, move it there before you start it.\n",
				filepath.Join(m.Name, setup.DataDir))
		}
		return nil
	})
}

type witnessesVouchCmd struct {
	// Yes is off by default so that the operator first reads what the signature says. See journal/witnesses.md.
	Yes bool `short:"y" env:"-" help:"Sign. Without it, the command only shows how the wait stands."`
	consentFlags
}

func (c *witnessesVouchCmd) Run(ctx context.Context) error {
	return c.asAuthority(ctx, func(ctx context.Context, ledger *client.Client, status *api.StatusResponse, i setup.Issuer) error {
		switch now := status.Witnessing; {
		case now.WaitTicks == 0:
			fmt.Println("The ledger is not waiting, so nothing was signed.")
			return nil
		case now.Firm:
			return fmt.Errorf("nothing was signed, since the ledger has been restored, and nobody can end that wait. It has %d ticks left", now.WaitTicks)
		case !c.Yes:
			return fmt.Errorf("nothing was signed. The wait has %d ticks left, and %s.\nIf you know that no replica's disk was put back to an earlier time, add --yes. "+
				"If one was, a key that has been replaced could steal", now.WaitTicks, now.Describe(status.Height))
		}
		if err := upkeep.Vouch(ctx, ledger, i.Authority, status); err != nil {
			return err
		}
		fmt.Println("The wait has ended. The signature counts for no later outage.")
		return nil
	})
}
