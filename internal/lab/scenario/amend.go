package scenario

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

// Amend is one [[amend]] table. It is announced at its time, or else as soon as the one before it is in force.
type Amend struct {
	At    chain.Duration `toml:"at_s"`
	Set   map[string]any `toml:"set"`   // keys of [chain]
	Guest string         `toml:"guest"` // a file, builtInGuest or kernelGuest
	// Stipend, unless it is 0, makes the honest validators defenders. The drill adds seats for them.
	Stipend uint64 `toml:"stipend"`
	// Repair has two thieves use the guest that is in force, which must be faulty.elf. The amendment then waits for their debts, and writes one off.
	Repair bool `toml:"repair"`

	Constants chain.Constants // with all that this table and those before it set, and the defenders' seats
	ELF       []byte          // It is nil if the guest stays.
	Hash      string          // of that guest
}

const builtInGuest, kernelGuest = "built-in", "kernel"

// BringsKernel reports whether the amendment installs this release's kernel.
func (a Amend) BringsKernel() bool { return a.Guest == kernelGuest }

// Robbed is the index of the amendment that is a repair, or -1.
func (s *Scenario) Robbed() int {
	return slices.IndexFunc(s.Amends, func(a Amend) bool { return a.Repair })
}

// amendsToKernel is asked before the document is decoded.
func amendsToKernel(d *document) bool {
	tables, _ := d.root["amend"].([]any)
	return slices.ContainsFunc(tables, func(table any) bool {
		keys, _ := table.(map[string]any)
		return keys["guest"] == kernelGuest
	})
}

// Roll is one [[roll]] table. It moves each node in turn to the drill's other program, and the next table moves them back.
type Roll struct {
	At chain.Duration `toml:"at_s"`
}

// Listing is one [[listing]] table. The council lists an asset, which is then minted, bridged both ways, stopped and burnt.
type Listing struct {
	At chain.Duration `toml:"at_s"`
}

// settleAmends works out what each amendment announces. Files are looked for from dir.
func (s *Scenario) settleAmends(d *document, dir string) error {
	old, defended := s.Chain, false
	for i := range s.Amends {
		a, table := &s.Amends[i], item("amend", i)
		a.Constants = old
		firstKernel := a.BringsKernel() && !old.Kernel()
		if firstKernel {
			wanted := old
			if err := d.decode(member(table, "set"), a.Set, reflect.ValueOf(&wanted).Elem()); err != nil {
				return err
			}
			a.Constants = old.WithLongerHistory(wanted.TraceBits)
			a.Constants.Rules = max(old.Rules, chain.KernelRules)
		}
		if err := d.decode(member(table, "set"), a.Set, reflect.ValueOf(&a.Constants).Elem()); err != nil {
			return err
		}
		if !old.Voting() && a.Constants.Voting() {
			a.Constants = a.Constants.WithWindowForVotes()
		}
		if firstKernel {
			a.Constants = a.Constants.WithKernel()
		}
		_ = d.decode(member(table, "set"), a.Set, reflect.ValueOf(&a.Constants).Elem()) // What is stated holds, and has just been read.
		if _, stated := a.Set["block_fuel"]; !stated && old.Kernel() {                  // A longer window leaves less for each block.
			a.Constants.BlockFuel = min(a.Constants.BlockFuel, a.Constants.MostBlockFuel())
		}
		if c := a.Constants; s.Preset == Hourly && (c.Window != s.Chain.Window || c.Continuous()) {
			return d.errorf(member(table, "set"), "a drill of an hourly chain cannot follow a change of window or close_blocks")
		}
		if err := a.Constants.MayFollow(old); err != nil {
			return d.errorf(member(table, "set"), "%v", err)
		}
		if a.Guest != "" && !a.BringsKernel() && old.Kernel() {
			return d.errorf(member(table, "guest"), "cannot follow the kernel")
		}
		if a.Repair && (i == 0 || s.Amends[i-1].ELF == nil || a.Guest == "" || !a.Constants.Has(chain.Debts) || s.Robbed() != i) {
			return d.errorf(member(table, "repair"), "can come only once, must follow an amendment with a guest, and needs a guest and rules of at least 5")
		}
		if err := a.readGuest(dir); err != nil {
			return d.errorf(member(table, "guest"), "%v", err)
		}
		old, defended = a.Constants, defended || a.Stipend > 0
		if defended {
			a.Constants.Seats += uint64(s.Validators.HonestSeats())
		}
	}
	return nil
}

// AtHighestBond is the chain's constants, with the highest bond that it will have. Seats stake by those, so that no amendment unseats them.
func (s *Scenario) AtHighestBond() chain.Constants {
	c := s.Chain
	for _, a := range s.Amends {
		c.Bond = max(c.Bond, a.Constants.Bond)
	}
	return c
}

func (a *Amend) readGuest(dir string) (err error) {
	switch {
	case a.Guest == "":
		return nil
	case a.Guest == builtInGuest:
		a.ELF = guest.ELF()
	case a.BringsKernel():
		a.ELF = guest.Kernel()
	case filepath.IsAbs(a.Guest):
		a.ELF, err = os.ReadFile(a.Guest)
	default:
		a.ELF, err = os.ReadFile(filepath.Join(dir, a.Guest))
	}
	if err == nil {
		var terms chain.Terms
		_, err = image.Install(&terms, a.ELF)
		a.Hash = terms.Guest.String()
	}
	return err
}
