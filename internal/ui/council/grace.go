package council

import (
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

// IsRepair reports whether the notice of the new terms would run while the escrow is short. The ledger's rules then fix their constants.
func (p *Proposal) IsRepair() bool { return p.Terms.Repairs(p.old()) }

// describeShortGrace is a line for whoever signs terms that bring a short grace, or else empty.
func (p *Proposal) describeShortGrace() string {
	c, old := p.Terms.Constants, p.old().Constants
	if !c.GraceIsShort() || c.VoteTicks == old.VoteTicks || c.Validate() != nil {
		return ""
	}
	advice := ""
	if p.IsRepair() {
		advice = " A repair can have no other, so follow it with an amendment that sets those."
	}
	return fmt.Sprintf("Warning  Under these terms %s.%s\n", params.DescribeShortGrace(c), advice)
}
