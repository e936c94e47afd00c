// Package council is what a chain's council does to amend it, or its list of assets: write a proposal, read it, sign it and announce it.
package council

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/vm/bare"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

// Proposal is the file that the members pass around. What they sign fixes the chain and the terms by hashes,
// so a member with no network can trust what Describe says of those.
type Proposal struct {
	Genesis *genesis.Genesis `json:"genesis"`
	Serial  uint64           `json:"serial"`
	InForce *chain.Terms     `json:"in_force,omitempty"` // It is nil while those of the genesis are.
	Terms   *chain.Terms     `json:"terms,omitempty"`    // It is nil if the proposal only cancels.
	Guest   []byte           `json:"guest,omitempty"`    // the ELF file, if the terms install one

	// Replaces is the terms that were pending when it was written, and that it drops. The signatures do not cover it, so Announce holds it against the ledger.
	Replaces *chain.Terms `json:"replaces,omitempty"`

	// Replicas is how many the chain has. Nothing vouches for it, and it can only add a warning.
	Replicas int `json:"replicas,omitzero"`

	Signatures Signatures `json:"signatures"`
}

// Read reads a proposal, and checks it.
func Read(path string) (*Proposal, error) {
	p := new(Proposal)
	if err := readChecked(path, p); err != nil {
		return nil, err
	}
	return p, nil
}

func readChecked(path string, p interface{ Check() error }) error {
	text, err := textfile.Read(path)
	if err != nil {
		return err
	}
	// A field that was skipped would be missing from what is signed, and a proposal without its terms cancels.
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields()
	if err := cmp.Or(json.Unmarshal(text, new(json.RawMessage)), strict.Decode(p)); err != nil {
		return fmt.Errorf("%s is not a proposal that this release can read: %w", path, err)
	}
	if err := p.Check(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Encode is the proposal's file.
func (p *Proposal) Encode() []byte { return encode(p) }

func encode(p any) []byte {
	text, _ := json.MarshalIndent(p, "", "  ") // No field can fail to marshal.
	return append(text, '\n')
}

func (p *Proposal) old() *chain.Terms { return cmp.Or(p.InForce, p.Genesis.Terms()) }

func (p *Proposal) follows() chain.Hash {
	if p.InForce == nil {
		return chain.Hash{}
	}
	return p.InForce.Hash()
}

// Check refuses what the ledger would, and also a guest that fails its trial.
func (p *Proposal) Check() error {
	switch {
	case p.Genesis == nil || p.Serial == 0:
		return errors.New("it is not a proposal; kestrel amend propose writes one")
	case p.Terms == nil:
		return nil
	}
	if p.follows() != p.Terms.Follows.Terms {
		return errors.New("its terms do not follow those that it shows as in force")
	}
	if err := p.Terms.MayFollow(p.old()); err != nil {
		return err
	}
	if len(p.Terms.Image)+len(p.Guest) == 0 {
		return nil
	}
	if p.Terms.KeepScratch && guest.InheritsOpenScratch(p.old(), p.Terms) {
		return ErrOpenScratch
	}
	if guest.ScratchIsUnstated(p.old(), p.Terms) {
		return fmt.Errorf("an earlier release wrote it, and the ledger would hold it back; propose it again, and %w", ErrScratchUnstated)
	}
	if _, err := p.pieces(); err != nil {
		return err
	}
	return bare.TryGuestFor(p.Terms.Constants, p.Guest, p.Terms.NoData)
}

// ApproveData settles whether the guest that Install named gets data, given the proposer's word or nil.
// It follows KeepScratch or ClearScratch. Withholding data may take a newer edition.
func (p *Proposal) ApproveData(takesData *bool) error {
	withheld, err := bare.WithholdsData(p.Terms.Constants, p.Guest, takesData, p.Genesis.Trial)
	if withheld {
		keeps := !p.Terms.Clears()
		p.Terms = p.Terms.Upgraded()
		p.Terms.KeepScratch, p.Terms.NoData = keeps, true
	}
	return err
}

// GuardKeptGuest skips editions 1 and 2 for a custom guest that is kept from rules 0, since those would give it data untried.
func (p *Proposal) GuardKeptGuest() {
	if t := p.Terms; len(t.Image) == 0 && !guest.IsBuiltIn(t.Guest) && !p.old().Constants.Has(chain.CallData) && t.Constants.Has(chain.CallData) {
		p.Terms = t.Upgraded()
	}
}

// CheckEdition refuses to move a chain for real money to an edition whose faults a later one mends. The ledger knows nothing of this.
func (p *Proposal) CheckEdition() error {
	if rules := p.Terms.Constants.Rules; !p.Genesis.Trial && p.old().Constants.Rules < rules && rules < chain.ProgressRules {
		return fmt.Errorf("rules %d have faults that rules %d mend; use --set rules=%[2]d", rules, chain.ProgressRules)
	}
	return nil
}

// SkipOldEditions is for a proposal whose other changes have raised the edition. For real money it goes on to the first
// that has no such fault. It goes no further, since votes need other constants, and a repair may change none.
func (p *Proposal) SkipOldEditions() {
	if p.CheckEdition() != nil {
		p.Terms.Constants.Rules = chain.ProgressRules
	}
}

// CheckPace refuses terms under which a raw guest could outlast a validator. The ledger knows nothing of this.
//
// A chain whose raw guest has never been bounded keeps the right to a next version, which gets only a trial. A chain that was
// founded since the kernel came takes no raw guest at all.
func (p *Proposal) CheckPace() error {
	old := p.old()
	switch {
	case p.Genesis.Trial || guest.KeepsMoney(p.Terms.Guest):
		return nil
	case p.Genesis.Constants.Has(chain.Applications):
		return params.ErrRawGuest
	case guest.KeepsMoney(old.Guest) || params.CheckAnyGuest(old.Constants, params.UsualHardware()) == nil:
		return p.checkBound()
	case p.Terms.Guest == old.Guest:
		return nil
	}
	return bare.TryPace(p.Guest, bare.LikelyCalls()...)
}

func (p *Proposal) checkBound() error {
	if err := params.CheckAnyGuest(p.Terms.Constants, params.UsualHardware().With(p.Replicas)); err != nil {
		return fmt.Errorf("%w: %w. Write an application for the kernel instead, as docs/applications.md says", params.ErrSlowGuest, err)
	}
	return nil
}

// leavesGuestUnbounded reports whether the terms install a raw guest that their constants do not bound, or take away a bound.
func (p *Proposal) leavesGuestUnbounded() bool {
	installs := p.Terms.Guest != p.old().Guest && !p.Genesis.Trial && !guest.KeepsMoney(p.Terms.Guest)
	return installs && p.checkBound() != nil || errors.Is(p.CheckPace(), params.ErrSlowGuest)
}

// CheckBudget refuses terms under which a validator could not recover in time. The ledger knows nothing of this either.
// A repair may keep a budget that is too short already, since one that raised it would have to wait for the escrow.
func (p *Proposal) CheckBudget() error {
	if p.Terms != nil && p.Terms.Repairs(p.old()) && p.shortBudget(p.old()) != nil {
		return nil
	}
	return p.shortBudget(p.Terms)
}

func (p *Proposal) shortBudget(t *chain.Terms) error {
	return params.CheckBudget(p.Genesis, p.Replicas, t)
}

// Install has the proposal replace the guest. KeepScratch or ClearScratch must follow.
func (p *Proposal) Install(file []byte) error {
	_, err := image.Install(p.Terms, file)
	p.Guest = file
	return err
}

func (p *Proposal) pieces() (trace.Image, error) {
	if p.Terms == nil || len(p.Terms.Image)+len(p.Guest) == 0 {
		return nil, nil
	}
	var loaded chain.Terms
	pieces, err := image.Install(&loaded, p.Guest)
	if err == nil && (loaded.Guest != p.Terms.Guest || len(p.Terms.Image) == 0) {
		err = errors.New("its guest is not the one that its terms install")
	}
	return pieces, err
}

func (p *Proposal) unsigned() chain.Amend {
	m := chain.Amend{Serial: p.Serial}
	if p.Terms != nil {
		m.Terms = p.Terms.Encode()
	}
	return m
}

// Message is what each member signs, with plain Ed25519.
func (p *Proposal) Message() []byte { return p.unsigned().ToSign(p.Genesis.ID()) }

// Ballot takes the members' signatures.
func (p *Proposal) Ballot() Ballot { return Ballot{p.old(), p.Message(), &p.Signatures} }

// Move is the amendment, with the valid signatures so far.
func (p *Proposal) Move() chain.Amend {
	m := p.unsigned()
	m.Approvals = p.Ballot().approvals()
	return m
}

// DescribePending lists what the terms in Replaces change.
func (p *Proposal) DescribePending() string { return p.describeChanges(p.Replaces) }

func (p *Proposal) describeChanges(next *chain.Terms) string {
	var text strings.Builder
	for _, change := range phrase.Changes(p.old(), next) {
		fmt.Fprintf(&text, "  %s\n", change)
	}
	return text.String()
}

// Describe puts the proposal in plain words.
func (p *Proposal) Describe() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Amendment %d of chain %s %q\n", p.Serial, p.Genesis.ID(), p.Genesis.Name)
	if c := p.Genesis.Constants; p.Terms == nil {
		text.WriteString("  It cancels whatever is pending, at once.\n")
	} else {
		text.WriteString(p.describeChanges(p.Terms))
		fmt.Fprintf(&text, "Notice   %s\n", phrase.Blocks(c.UnbondBlocks, c.BlockTime))
		if len(p.Guest) > 0 {
			fmt.Fprintf(&text, "Guest    It passes its trial. Its file has the SHA-256 %x.\n", sha256.Sum256(p.Guest))
		}
		if err := p.shortBudget(p.Terms); err != nil {
			fmt.Fprintf(&text, "Warning  Under these terms %v.\n", err)
		}
		text.WriteString(p.describeShortGrace())
		if p.leavesGuestUnbounded() {
			text.WriteString("Warning  These constants do not bound the guest, and a slow one lets a lie win. Sign only if it has been timed.\n")
		}
		if _, err := bare.WithholdsData(p.Terms.Constants, p.Guest, nil, false); errors.Is(err, bare.ErrDataUnstated) && !p.Terms.NoData {
			text.WriteString("Warning  The guest gets data, and does not state that it can tell data from a call. Sign only if it checks each message's kind, or anyone can call in any account's name.\n")
		}
	}
	if p.Replaces != nil {
		fmt.Fprintf(&text, "Drops    the pending amendment %d, so none of this will happen:\n%s", p.Serial-1, p.DescribePending())
	} else if p.Terms != nil && p.Serial > 1 {
		fmt.Fprintf(&text, "Drops    amendment %d, if that is still pending. This file says that it is not, and kestrel status can confirm it.\n", p.Serial-1)
	}
	return text.String() + p.Ballot().describe()
}
