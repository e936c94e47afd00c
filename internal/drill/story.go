package drill

import (
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/disasm"
	"github.com/kestrel-bridge/kestrel/internal/judge"
	"github.com/kestrel-bridge/kestrel/internal/scenario"
	"github.com/kestrel-bridge/kestrel/internal/trace"
)

// proofsTold is how many of an epoch's proofs are told one by one.
const proofsTold = 4

// count writes "1 claim" or "2,400 claims".
func count[N int | uint32 | uint64](n N, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return commas(uint64(n)) + " " + noun
}

func commas(n uint64) string {
	if n < 1000 {
		return fmt.Sprint(n)
	}
	return fmt.Sprintf("%s,%03d", commas(n/1000), n%1000)
}

func dollars(cents uint64) string { return fmt.Sprintf("$%s.%02d", commas(cents/100), cents%100) }

func short(h chain.Hash) string { return h.String()[:8] }

func (n *Narrator) introduce(s *scenario.Scenario) {
	c, v := s.Chain, s.Validators
	n.say(0, setting, "%d replicas, %s, %s and %s",
		scenario.Replicas, count(v.Honest, "honest validator"), count(v.Dishonest, "dishonest one"), count(s.Accounts, "user"))
	n.say(0, setting, "blocks of %s, epochs of %s, 2^%d steps", c.BlockTime, count(c.EpochBlocks, "block"), c.TraceBits)
	n.say(0, setting, "a window of %d ticks; budgets: censorship %d, absence %d", c.Window, c.CensorshipBudget, c.AbsenceBudget)
	n.say(0, setting, "a dispute bound of %d blocks; a bond of %s", c.Bounds().DisputeBound, dollars(c.Bond))
}

func (n *Narrator) closed(height uint64, p *dispute) {
	n.say(height, users, "epoch %d closes, with %s saved among %s", p.Epoch, count(p.Withdrawals, "withdrawal"), count(p.Messages, "message"))
}

// played tells what a block did to an epoch.
func (n *Narrator) played(b *chain.Block, p *dispute, program trace.Program) {
	before, now := p.told, p.tally()
	p.told = now
	if now.claimed && !before.claimed {
		n.say(b.Height, defender, "the true claim, %s, is posted, and its timer starts", short(p.truth))
	}
	if now.lies > 2*p.liesTold {
		text := count(now.lies, "false claim") + " so far"
		if p.liesTold == 0 {
			text += ". Rivals stop each other's timers, and each side must now halve its history until one step is left"
		}
		p.liesTold = now.lies
		n.say(b.Height, attackers, "%s", text)
	}
	told := before.proofs
	for _, e := range b.Entries {
		if proof, ok := e.Move.(chain.Prove); ok && proof.Node.Epoch == p.Epoch && told < proofsTold {
			told++
			n.say(b.Height, judging, "%s", p.describe(proof, program))
		}
	}
	if p.confirmed == 0 && now.refuted == now.lies && before.refuted < now.refuted {
		n.say(b.Height, defender, "every lie so far is refuted; anyone may still object until the window ends")
	}
	n.ended(b, p, now)
}

// ended tells of a block that confirms or settles an epoch.
func (n *Narrator) ended(b *chain.Block, p *dispute, now tally) {
	switch {
	case p.confirmed != b.Height:
	case p.knowsTruth && p.winner != p.truth:
		n.say(b.Height, attackers, "a FALSE claim, %s, is confirmed", short(p.winner))
	case now.lies > 0:
		n.say(b.Height, defender, "the true claim is confirmed after %s, and the bonds of %s are burnt",
			count(now.proofs, "one-step proof"), count(now.lies, "false claim"))
	default:
		n.say(b.Height, defender, "the claim is confirmed, unopposed")
	}
	if p.settled > 0 {
		n.say(b.Height, users, "epoch %d is settled, %s after its close: %s paid, %s in all, and %s rejected",
			p.Epoch, count(p.settled-p.closed, "block"), count(p.paid, "withdrawal"), dollars(p.money), commas(uint64(p.rejected)))
	}
}

// describe sets what a proved step did beside what a liar said of it.
func (d *dispute) describe(proof chain.Prove, program trace.Program) string {
	step, err := judge.Describe(program, proof.Node.Start, proof.Witness)
	if err != nil {
		return fmt.Sprintf("step %s is proved", commas(proof.Node.Start))
	}
	leaf := func(h chain.Hash) string {
		if effect, ok := trace.ParseEffect(h); ok && !step.Seal {
			return disasm.Effect(effect)
		}
		return short(h)
	}
	text := fmt.Sprintf("step %s seals the state as %s", commas(proof.Node.Start), leaf(step.Leaf))
	if !step.Seal {
		text = fmt.Sprintf("step %s, `%s`, gives %s", commas(proof.Node.Start), disasm.Instruction(step.Registers[0], step.Instruction), leaf(step.Leaf))
	}
	for rival := range d.game.Rivals(proof.Node) {
		return text + "; the lie said " + leaf(rival.Span)
	}
	return text
}

var harmWords = map[scenario.Action]string{
	scenario.Kill: "killed", scenario.Pause: "frozen", scenario.CutOff: "cut off", scenario.Mute: "unable to send",
	scenario.Deaf: "unable to hear", scenario.IsolatePeers: "cut off from all but clients", scenario.Wipe: "killed and wiped",
	scenario.Stale: "killed and given an old disk", scenario.Destroy: "destroyed", scenario.SlowDisk: "on a slow disk",
}

func (n *Narrator) fault(height uint64, f scenario.Fault, nodes []string, lasts time.Duration) {
	text := fmt.Sprintf("%s (%s): %s", strings.Trim(fmt.Sprint(f.Who), "[]"), strings.Join(nodes, " "), harmWords[f.Action])
	if f.Action != scenario.Destroy {
		text += " for " + lasts.Round(time.Millisecond).String()
	}
	n.say(height, faults, "%s", text)
}

func (n *Narrator) healed(height uint64, action scenario.Action, nodes []string) {
	text := "no longer " + harmWords[action]
	if action.Restarts() {
		text = "started again"
	}
	if len(nodes) > 0 {
		n.say(height, faults, "%s: %s", strings.Join(nodes, " "), text)
	}
}

// scene says how the oldest unsettled epoch stands.
func (d *director) scene() string {
	for _, p := range d.disputes {
		if t := p.told; p.settled == 0 && p.game != nil {
			window := d.Chain.Window
			return fmt.Sprintf("truth %s %d/%d  best lie %d  refuted %d/%d  nodes %s",
				bar(t.trueTotal, window), min(t.trueTotal, window), window, t.falseTotal, t.refuted, t.lies, commas(uint64(p.game.Len())))
		} else if p.settled == 0 {
			return fmt.Sprintf("paying %s %d/%d", bar(uint64(p.paid+p.rejected), uint64(p.Withdrawals)), p.paid+p.rejected, p.Withdrawals)
		}
	}
	if len(d.disputes) == d.Epochs {
		return "every epoch is paid; waiting for the faults to end, and for any load that did not fit"
	}
	sent := d.load.Progress()
	return fmt.Sprintf("users %s %s of %s saved", bar(uint64(sent.Saved+sent.Refused), uint64(sent.Planned)),
		commas(uint64(sent.Saved)), count(sent.Planned, "request"))
}

func bar(done, all uint64) string {
	const width = 20
	full := int(min(done, all) * width / max(all, 1))
	return strings.Repeat("█", full) + strings.Repeat("░", width-full)
}

func (n *Narrator) conclude(r *Report) {
	for _, note := range r.Notes {
		n.say(0, status, "%s", note)
	}
	n.say(0, checker, "%s paid and %s rejected, each matched with an independent replay; the longest wait was %s (%.1f s)",
		count(r.Paid, "withdrawal"), commas(uint64(r.Rejected)), count(r.WaitMax, "block"), r.WaitMaxS)
	if r.FalseClaims > 0 {
		n.say(0, checker, "against %s the honest side made %s and locked %s; the best lie reached %d of %d ticks",
			count(r.FalseClaims, "false claim"), count(r.HonestMoves, "move"), count(r.HonestBondsPeak, "bond"), r.FalseTimerMax, r.Constants.Window)
	}
	for _, v := range r.Violations {
		n.say(0, topic{"BROKEN", "1;31"}, "%s", v)
	}
	if r.OK {
		n.say(0, topic{"ok", "1;32"}, "every promise held")
	}
}
