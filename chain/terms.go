package chain

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Limits on terms.
const (
	MaxCouncil   = 16
	MaxDefenders = 16
	MaxStipend   = 1 << 32

	PieceSize = trace.PieceSize // An image is sent in pieces of at most this size.
	MaxPieces = 32
)

// Terms are what an epoch is admitted, executed and played by. The genesis gives the first, and an Amend any others.
// Nothing changes them once they are made, so they are shared freely.
type Terms struct {
	// Follows names the terms that these replace. So the newest terms lead to those of every epoch.
	Follows   Enactment `json:"follows"`
	Constants Constants `json:"constants"`

	// Guest names the guest. It is the digest of the genesis's file until an image is installed, and then that one's GuestHash.
	Guest   Hash          `json:"guest"`
	Program trace.Program `json:"program"`
	// Image, unless it is empty, replaces all memory below abi.Balances in the first epoch of these terms.
	Image []PieceAt `json:"image,omitempty"`
	// KeepScratch says that the image is the next version of the application in force, and so goes on from its memory. See Clears.
	KeepScratch bool `json:"keep_scratch,omitzero"`
	// NoData says that the guest which came with these terms was not approved for data in its calls. Replicas then give it none.
	NoData bool `json:"no_data,omitzero"`
	// WriteOff names payees. The withdrawals of earlier epochs that are owed to them as debts are never paid.
	WriteOff []Key `json:"write_off,omitempty"`

	// Council may amend these terms, if Quorum of its keys sign.
	Council []Key `json:"council"`
	Quorum  int   `json:"quorum"`

	// Defenders are owners for whom seats are kept. Each earns Stipend cents a block, out of the fees.
	Defenders []Key  `json:"defenders,omitempty"`
	Stipend   uint64 `json:"stipend,omitzero"`
}

// Clears reports whether the first epoch of these terms finds all memory above the balances zero.
func (t *Terms) Clears() bool {
	return len(t.Image) > 0 && t.Constants.Has(ClearedMemory) && !t.KeepScratch
}

// Upgraded is the same terms, in an edition that can clear memory.
func (t *Terms) Upgraded() *Terms {
	next := *t
	next.Constants.Rules = max(next.Constants.Rules, ClearingRules)
	return &next
}

// UpgradedByHold is Upgraded for terms with an image that are signed already, so that nobody approves their guest for the new edition.
func (t *Terms) UpgradedByHold() *Terms {
	next := t.Upgraded()
	next.NoData = t.NoData || !t.Constants.Has(CallData)
	return next
}

// Overlaps reports whether epochs of t may be pending beside those of old. They may only if both are executed and played alike.
// The honest bond moves to the newest epoch. Another window or guest could burn it there, and a lie would then win an older epoch.
func (t *Terms) Overlaps(old *Terms) bool {
	c := t.Constants
	c.MoveFee, c.AccountFee = old.Constants.MoveFee, old.Constants.AccountFee
	return c.Has(OverlappingFees) && c.Pipelined() && c == old.Constants && len(t.Image) == 0
}

// Enactment names terms, and the first epoch that had them. It is zero for those of the genesis.
type Enactment struct {
	Terms Hash   `json:"terms"`
	Since uint64 `json:"since"`
}

// Name is what an endorsement says of its epoch's terms. It covers Since, which decides whether that epoch installs a guest.
func (e Enactment) Name(chain ID) Hash {
	if e == (Enactment{}) {
		return Hash(chain)
	}
	var w wire.Writer
	w.B32(e.Terms)
	w.U64(e.Since)
	return sha256.Sum256(w)
}

// PieceAt names the bytes that an image has at an address, by their SHA-256.
type PieceAt struct {
	Address uint64 `json:"address"` // a multiple of PieceSize
	Hash    Hash   `json:"hash"`
}

// GuestHash names a guest that an amendment installs.
func GuestHash(p trace.Program, image []PieceAt) Hash {
	return sha256.Sum256(marshal([]any{p, image}))
}

// Encode is the one encoding of the terms.
func (t *Terms) Encode() []byte { return marshal(t) }

// Hash names the terms of an amendment.
func (t *Terms) Hash() Hash { return sha256.Sum256(t.Encode()) }

func marshal(v any) []byte {
	text, err := json.Marshal(v)
	if err != nil {
		panic(err) // no field can fail to marshal
	}
	return text
}

// ParseTerms is the inverse of Encode. It returns wire.ErrVersion for terms that need a later release.
func ParseTerms(text []byte) (*Terms, error) {
	t := new(Terms)
	if err := json.Unmarshal(text, t); err != nil {
		return nil, fmt.Errorf("reading terms: %w", err)
	}
	if err := t.Constants.checkRules(); err != nil {
		return nil, err
	}
	if !bytes.Equal(t.Encode(), text) {
		return nil, errors.New("the terms have an unknown field, or are not in their one encoding")
	}
	return t, nil
}

func (c Constants) checkRules() error {
	if c.Rules > KnownRules {
		return fmt.Errorf("%w: this needs a release that knows rules %d, and this one knows those up to %d", wire.ErrVersion, c.Rules, KnownRules)
	}
	return nil
}

// MayFollow says why t cannot take over from old, if it cannot.
func (t *Terms) MayFollow(old *Terms) error {
	return cmp.Or(t.checkSuccession(old), t.checkAgainst(old))
}

// Validate says why t could follow no terms at all.
func (t *Terms) Validate() error { return t.checkAgainst(t) }

func (t *Terms) checkAgainst(old *Terms) error {
	if err := t.Constants.MayFollow(old.Constants); err != nil {
		return err
	}
	if err := errors.Join(checkKeys("council", t.Council, MaxCouncil), checkKeys("defenders", t.Defenders, MaxDefenders)); err != nil {
		return err
	}
	named := slices.DeleteFunc(slices.Clone(t.Defenders), old.Defends)
	switch seats := old.Constants.Seats + uint64(len(named)); {
	case t.Quorum < 1 || t.Quorum > len(t.Council):
		return fmt.Errorf("the quorum is %d; set it between 1 and the council's %d keys", t.Quorum, len(t.Council))
	case t.Constants.Seats < seats:
		return fmt.Errorf("seats is %d; set it to at least %d, since none may be taken away and each new defender needs one more", t.Constants.Seats, seats)
	case t.Stipend > MaxStipend:
		return fmt.Errorf("the stipend is %d; set it to at most %d", t.Stipend, uint64(MaxStipend))
	case t.Stipend > 0 && !t.Constants.Continuous():
		return errors.New("only a continuous chain can pay a stipend, since no other notes who is absent")
	}
	return cmp.Or(t.checkGuest(old), t.checkWriteOff(), t.CheckContract())
}

// MayFollow says why an amendment cannot put c in the place of old, if it cannot.
func (c Constants) MayFollow(old Constants) error {
	for _, f := range []struct {
		key, why string
		wrong    bool
	}{
		{"block_time", "be amended", c.BlockTime != old.BlockTime},
		{"block_moves", "be amended", c.BlockMoves != old.BlockMoves},
		{"lane_moves", "be amended", c.LaneMoves != old.LaneMoves},
		{"lane_bytes", "be amended", c.LaneBytes != old.LaneBytes},
		{"trace_bits", "be lowered", c.TraceBits < old.TraceBits},
		{"trace_bits", "be raised, except by the amendment that brings the kernel", c.TraceBits > old.TraceBits && (old.Kernel() || !c.Kernel())},
		{"split_levels", "be amended", c.SplitLevels != old.SplitLevels},
		{"move_lifetime", "be amended, or a payment could be applied twice", c.MoveLifetime != old.MoveLifetime},
		{"unbond_blocks", "be amended, since it is also the notice", c.UnbondBlocks != old.UnbondBlocks},
		{"rules", "be lowered", c.Rules < old.Rules},
		{"close_blocks", "go back to 0", old.Continuous() && !c.Continuous()},
		{"record_epochs", "go back to 0", old.RecordEpochs > 0 && c.RecordEpochs == 0},
		{"pipeline_ticks", "go back to 0", old.Pipelined() && !c.Pipelined()},
	} {
		if f.wrong {
			return fmt.Errorf("%s cannot %s", f.key, f.why)
		}
	}
	// Without SignedFees, a move that names no block which its signer saw pays the new fee, even if it was on its way at the switch.
	if most := max(10*old.MoveFee, 100); c.MoveFee > most {
		return fmt.Errorf("move_fee is %d; one amendment can raise it to at most %d", c.MoveFee, most)
	}
	if err := c.Validate(); err != nil || old.CheckSlowMoves() != nil {
		return err
	}
	return c.CheckSlowMoves()
}

func checkKeys(what string, keys []Key, most int) error {
	if len(keys) > most {
		return fmt.Errorf("the %s may have at most %d keys, and not %d", what, most, len(keys))
	}
	for i, key := range keys {
		if key.SmallOrder() {
			return fmt.Errorf("anyone can sign for %s, which is among the %s", key, what)
		}
		if slices.Contains(keys[:i], key) {
			return fmt.Errorf("%s is named twice among the %s", key, what)
		}
	}
	return nil
}

func (t *Terms) checkGuest(old *Terms) error {
	switch p := t.Program; {
	case (t.KeepScratch || t.NoData) && (len(t.Image) == 0 || !t.Constants.Has(ClearedMemory)):
		return fmt.Errorf("keep_scratch and no_data need an image, and rules of at least %d", ClearingRules)
	case len(t.Image) == 0 && (p != old.Program || t.Guest != old.Guest):
		return errors.New("a new guest needs an image")
	case len(t.Image) == 0:
		return nil
	case len(t.Image) > MaxPieces:
		return fmt.Errorf("the image has %d pieces of %d KiB, and may have %d", len(t.Image), PieceSize>>10, MaxPieces)
	case t.Guest != GuestHash(p, t.Image):
		return errors.New("the guest's hash is not that of its image")
	case p.DataStart%4 != 0 || p.DataStart > abi.Balances || !p.IsCode(p.Entry):
		return errors.New("the guest's entry must lie in its code, and its code below the balances")
	case p.Contract > abi.KernelContract:
		return fmt.Errorf("the guest declares contract %d, which these rules do not have", p.Contract)
	}
	for i, piece := range t.Image {
		if piece.Address%PieceSize != 0 || piece.Address >= abi.Balances || i > 0 && piece.Address <= t.Image[i-1].Address {
			return fmt.Errorf("the image's pieces must lie in rising order below the balances, at multiples of %d", PieceSize)
		}
	}
	return nil
}

// Defends reports whether the terms name an owner as a defender.
func (t *Terms) Defends(owner Key) bool { return slices.Contains(t.Defenders, owner) }
