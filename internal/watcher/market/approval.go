package market

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// A guest decides what the escrow pays for a withdrawal that has been bought, and the constants decide when, and how safely.
// So a provider buys only under those that its operator has approved.

// Announcement is the amendment that the last block names as pending, if any.
type Announcement struct {
	chain.Amended
	Terms *chain.Terms // These have been read, and have the next hash.
	Of    chain.Hash

	// Sure is how many blocks of the notice are certain to come. An outage begins a notice again,
	// and the witnesses may then take that back in any block, so NoticeLeft can be far more.
	Sure uint64
}

// Begin is Follow for the first block that a provider sees, before which a notice may have begun again.
func (a *Announcement) Begin(out *chain.Outcome) {
	a.Follow(out)
	a.Sure = 0
}

// Follow takes terms to be pending until a block has gone by them. Only then is the executor sure to have opened their epoch.
func (a *Announcement) Follow(out *chain.Outcome) {
	if a.Serial != out.Amended.Serial {
		a.Sure = out.Amended.NoticeLeft
	} else {
		a.Sure = min(max(a.Sure, 1)-1, out.Amended.NoticeLeft)
	}
	if a.Amended = out.Amended; a.InForce.Since > out.Epoch {
		a.Pending = a.InForce.Terms
	}
}

// Confirm takes how amendments stood in the last block that it has followed, or in a later one, at which no wait after an outage could still end early.
func (a *Announcement) Confirm(then chain.Amended) {
	if then.Serial == a.Serial {
		a.Sure = max(a.Sure, min(then.NoticeLeft, a.NoticeLeft))
	}
}

// Unapproved says why a sale might come under terms that have not been approved, if it might.
func (p Policy) Unapproved(g *genesis.Genesis, open *chain.Terms, a Announcement) error {
	all := []*chain.Terms{open}
	if a.Pending != (chain.Hash{}) && a.Sure <= chain.QuoteBlocks {
		if a.Of != a.Pending {
			return fmt.Errorf("the terms %s are about to take effect, and it has not been able to read them", a.Pending)
		}
		all = append(all, a.Terms)
	}
	for _, t := range all {
		if t.Guest != g.GuestDigest && !slices.Contains(p.Guests, t.Guest.String()) {
			return fmt.Errorf("an amendment installs the guest %s, which is not in its approved_guests", t.Guest)
		}
		changed := slices.DeleteFunc(ConstantsToApprove(g.Constants, t.Constants), func(c string) bool { return slices.Contains(p.Constants, c) })
		if len(changed) > 0 {
			return fmt.Errorf("an amendment sets %s, which its approved_constants lack", strings.Join(changed, ","))
		}
	}
	return nil
}

// ConstantsToApprove lists as name=value the amended constants that differ from the first ones. It leaves out
// the fees, which a provider does not pay, and the edition of the rules, which its operator approves by upgrading.
func ConstantsToApprove(first, amended chain.Constants) (changed []string) {
	amended.MoveFee, amended.AccountFee, amended.Rules = first.MoveFee, first.AccountFee, first.Rules
	before := valuesOf(first)
	for name, value := range valuesOf(amended) {
		if value != before[name] {
			changed = append(changed, fmt.Sprintf("%s=%v", name, value))
		}
	}
	slices.Sort(changed)
	return changed
}

func valuesOf(c chain.Constants) map[string]any {
	values := map[string]any{}
	for field, value := range reflect.ValueOf(c).Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		values[name] = value.Interface()
	}
	return values
}

// IsConstant reports whether ConstantsToApprove could list a text.
func IsConstant(text string) bool {
	name, value, _ := strings.Cut(text, "=")
	number, err := strconv.ParseUint(value, 10, 64)
	return err == nil && strconv.FormatUint(number, 10) == value && valuesOf(chain.Constants{})[name] != nil
}
