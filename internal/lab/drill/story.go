package drill

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/rules/judge"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/vm/disasm"
)

// proofsTold is how many of an epoch's proofs are told one by one.
const proofsTold = 4

func (n *Narrator) introduce(s *scenario.Scenario) {
	c, v := s.Chain, s.Validators
	n.say(0, setting, "%d replicas, %s, %s and %s",
		scenario.Replicas, phrase.Count(v.Honest, "honest validator"), phrase.Count(v.Dishonest, "dishonest one"), phrase.Count(s.Accounts, "user"))
	n.say(0, setting, "blocks of %s, epochs of %s, 2^%d steps", c.BlockTime, phrase.Count(cmp.Or(c.CloseBlocks, c.EpochBlocks), "block"), c.TraceBits)
	n.say(0, setting, "a window of %d ticks; budgets: censorship %d, absence %d", c.Window, c.CensorshipBudget, c.AbsenceBudget)
	for _, seats := range s.StandIns {
		n.say(0, setting, "%s: %s", phrase.Count(seats.Count, "stand-in seat"), seats.Does)
	}
	n.say(0, setting, "a dispute bound of %d blocks; a bond of %s", c.Bounds().DrillBound, phrase.Dollars(c.Bond))
}

func (n *Narrator) closed(height uint64, p *dispute) {
	n.say(height, users, "epoch %d closes, with %s saved among %s", p.Epoch, phrase.Count(p.Withdrawals, "withdrawal"), phrase.Count(p.Messages, "message"))
}

// sales counts the withdrawals that have been bought since the narrator last told of them.
type sales struct {
	begun bool
	count int
	price uint64
}

// sold tells of the first sale, and sums up the others at each close of an hourly chain.
func (n *Narrator) sold(b *chain.Block, s *sales, hourly bool) {
	for _, sale := range b.Outcome.Sales {
		if sale.Buyer == sale.To {
			continue // a hostile provider is voiding its quotes
		}
		if !s.begun {
			n.say(b.Height, buyers, "a provider has executed the open epoch, and buys a withdrawal of %s: its recipient has %s now, and the provider will wait for the escrow",
				phrase.Dollars(sale.Amount), phrase.Dollars(sale.Arrived))
		}
		s.begun, s.count, s.price = true, s.count+1, s.price+sale.Price
	}
	if hourly && b.Outcome.Closed != nil && s.count > 0 {
		n.say(b.Height, buyers, "providers have paid %s for %s, without waiting for the game", phrase.Dollars(s.price), phrase.Count(s.count, "withdrawal"))
		s.count, s.price = 0, 0
	}
}

// played tells what a block did to an epoch.
func (n *Narrator) played(b *chain.Block, p *dispute, program trace.Program) {
	before, now := p.told, p.tally()
	p.told = now
	if now.claimed && !before.claimed {
		n.say(b.Height, defender, "the true claim, %.8s, is posted, and its timer starts", p.truth)
	}
	if now.lies > 2*p.liesTold {
		text := phrase.Count(now.lies, "false claim") + " so far"
		if p.liesTold == 0 {
			text += ". Rivals stop each other's timers, and each side must now split its history until one step is left"
		}
		p.liesTold = now.lies
		n.say(b.Height, attackers, "%s", text)
	}
	told := before.proofs
	for _, e := range b.Entries {
		if proof, ok := e.Move.(chain.Prove); ok && p.game != nil && proof.Node.Epoch == p.game.Epoch() && told < proofsTold {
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
		n.say(b.Height, attackers, "a FALSE claim, %.8s, is confirmed", p.winner)
	case now.lies > 0:
		n.say(b.Height, defender, "the true claim is confirmed after %s, and the bonds of %s are burnt",
			phrase.Count(now.proofs, "one-step proof"), phrase.Count(now.lies, "false claim"))
	default:
		n.say(b.Height, defender, "the claim is confirmed, unopposed")
	}
	if p.settled > 0 {
		n.say(b.Height, users, "epoch %d is settled, %s after its close: %s paid, %s in all, and %s rejected",
			p.Epoch, phrase.Count(p.settled-p.closed, "block"), phrase.Count(p.paid, "withdrawal"), phrase.Dollars(p.money), phrase.Number(p.rejected))
	}
}

// describe sets what a proved step did beside what a liar said of it.
func (d *dispute) describe(proof chain.Prove, program trace.Program) string {
	step, err := judge.Describe(program, proof.Node.Start, proof.Witness)
	if err != nil {
		return fmt.Sprintf("step %s is proved", phrase.Number(proof.Node.Start))
	}
	leaf := func(h chain.Span) string {
		if effect, ok := trace.ParseEffect(h); ok && !step.Seal {
			return disasm.Effect(effect)
		}
		return fmt.Sprintf("%.8s", h)
	}
	text := fmt.Sprintf("step %s seals the state as %s", phrase.Number(proof.Node.Start), leaf(proof.Node.Span))
	if !step.Seal {
		text = fmt.Sprintf("step %s, `%s`, gives %s", phrase.Number(proof.Node.Start), disasm.Instruction(step.Registers[0], step.Instruction), leaf(proof.Node.Span))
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
	scenario.HangReads: "waiting for every read of its disk", scenario.HangDisk: "waiting for its disk", scenario.HangLog: "waiting for its log",
	scenario.NextKey: "changing its playing key",
	scenario.Rekey:   "killed and given a new key", scenario.RekeyLive: "put out by a newcomer with a new key, and wiped",
	scenario.Starve: "starved of processor time", scenario.Drop: "losing every packet",
	scenario.Corrupt: "killed, with a bit flipped on its disk,", scenario.Truncate: "killed, with a file cut short,", scenario.Rot: "a bit flips on its disk",
}

func (n *Narrator) fault(height uint64, f scenario.Fault, nodes []string, lasts time.Duration) {
	text := fmt.Sprintf("%s (%s): %s", strings.Trim(fmt.Sprint(f.Who), "[]"), strings.Join(nodes, " "), harmWords[f.Action])
	if f.Action != scenario.Destroy && f.Action != scenario.Rot {
		text += " for " + lasts.Round(time.Millisecond).String()
	}
	n.say(height, faults, "%s", text)
}

func (n *Narrator) healed(height uint64, action scenario.Action, nodes []string) {
	text := "no longer " + harmWords[action]
	if action.Restarts() {
		text = "started again"
	}
	if len(nodes) > 0 && action != scenario.Rot {
		n.say(height, faults, "%s: %s", strings.Join(nodes, " "), text)
	}
}

// scene says how the oldest unsettled epoch stands.
func (d *director) scene() string {
	if d.flow != nil {
		return d.flowScene()
	}
	for _, p := range d.disputes {
		if t := p.told; p.settled == 0 && p.game != nil {
			window := d.Chain.Window
			return fmt.Sprintf("truth %s %d/%d  best lie %d  refuted %d/%d  nodes %s",
				bar(t.trueTotal, window), min(t.trueTotal, window), window, t.falseTotal, t.refuted, t.lies, phrase.Number(p.game.Len()))
		} else if p.settled == 0 {
			return fmt.Sprintf("paying %s %d/%d", bar(uint64(p.paid+p.rejected), uint64(p.Withdrawals)), p.paid+p.rejected, p.Withdrawals)
		}
	}
	if len(d.disputes) == d.Epochs {
		return "every epoch is paid; waiting for faults to end, disks to be mended, and any load that did not fit"
	}
	sent := d.load.Progress()
	return fmt.Sprintf("users %s %s of %s saved", bar(uint64(sent.Saved+sent.Refused), uint64(sent.Planned)),
		phrase.Number(sent.Saved), phrase.Count(sent.Planned, "request"))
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
		phrase.Count(r.Paid, "withdrawal"), phrase.Number(r.Rejected), phrase.Count(r.WaitMax, "block"), r.WaitMaxS)
	if r.Bought > 0 {
		n.say(0, checker, "%s bought, %.1f%% of the valid ones for sale; from request to cash took %d ms, and %d ms for the slowest in a hundred",
			phrase.Count(r.Bought, "withdrawal"), 100*r.BoughtShare, r.CashP50Ms, r.CashP99Ms)
	}
	if r.FalseClaims > 0 {
		n.say(0, checker, "against %s the honest side made %s and locked %s; the best lie reached %d of %d ticks",
			phrase.Count(r.FalseClaims, "false claim"), phrase.Count(r.HonestMoves, "move"), phrase.Count(r.HonestBondsPeak, "bond"), r.FalseTimerMax, r.Constants.Window)
	}
	if m := r.Machine; r.Excused > 0 || !r.OK && m.StarvedLeaderMS+m.StarvedHonestMS > 0 {
		n.say(0, checker, "other programs on this machine kept the leader from a core for %d ms, and the honest side for %d ms, which excuses %s",
			m.StarvedLeaderMS, m.StarvedHonestMS, phrase.Count(r.Excused, "delay"))
	}
	for _, v := range r.Violations {
		n.say(0, topic{"BROKEN", "1;31"}, "%s", v)
	}
	if r.OK {
		n.say(0, topic{"ok", "1;32"}, "every promise held")
	}
}
