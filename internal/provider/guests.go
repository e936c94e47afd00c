package provider

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A guest decides what the escrow pays for a withdrawal that has been bought, and the constants decide when, and how safely.
// So a provider buys only under those that its operator has approved.

// announcement is the amendment that the last block names as pending, if any.
type announcement struct {
	chain.Amended
	terms *chain.Terms // These have been read, and have the next hash.
	of    chain.Hash
}

// follow takes terms to be pending until a block has gone by them. Only then is the executor sure to have opened their epoch.
func (a *announcement) follow(out *chain.Outcome) {
	if a.Amended = out.Amended; a.InForce.Since > out.Epoch {
		a.Pending = a.InForce.Terms
	}
}

// unapproved says why a sale might come under terms that have not been approved, if it might.
func (p *provider) unapproved(open *chain.Terms, a announcement) error {
	all := []*chain.Terms{open}
	if a.Pending != (chain.Hash{}) && a.NoticeLeft <= chain.QuoteBlocks {
		if a.of != a.Pending {
			return fmt.Errorf("the terms %s are about to take effect, and it has not been able to read them", a.Pending)
		}
		all = append(all, a.terms)
	}
	for _, t := range all {
		if t.Guest != p.genesis.GuestDigest && !slices.Contains(p.approved, t.Guest.String()) {
			return fmt.Errorf("an amendment installs the guest %s, which is not in its approved_guests", t.Guest)
		}
		changed := slices.DeleteFunc(ConstantsToApprove(p.genesis.Constants, t.Constants), func(c string) bool { return slices.Contains(p.constants, c) })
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

// isConstant reports whether ConstantsToApprove could list a text.
func isConstant(text string) bool {
	name, value, _ := strings.Cut(text, "=")
	number, err := strconv.ParseUint(value, 10, 64)
	return err == nil && strconv.FormatUint(number, 10) == value && valuesOf(chain.Constants{})[name] != nil
}

func (s *session) lookAtAnnouncement(ctx context.Context) {
	a := &s.announcement
	t, err := s.rulebook().Named(ctx, a.Pending)
	if err == nil {
		a.terms, a.of = t, a.Pending
	}
	if tooOld := errors.Is(err, wire.ErrVersion); !s.tooOld.Swap(tooOld) && tooOld {
		s.log.Error("ALARM: upgrade this node, which cannot execute an epoch of the announced terms", "error", err)
	}
}
