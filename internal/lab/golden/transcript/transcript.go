// Package transcript is a record of what a release's rules did with random moves, under each edition and mode.
// Real processes reach few of the branches in which editions differ, and a transcript reaches nearly all.
//
// tools/golden/freeze-rules copies this package into a release's source to record one. The golden tests then put
// the same questions to today's rules, with the same functions, and expect the same answers.
package transcript

import (
	"crypto/sha256"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// Chain is one ledger's life. It is stored as a gob, and so is the list of proposals.
type Chain struct {
	Manifest []byte
	Accounts []genesis.Account
	Steps    []Step
}

// Step is one block: what was offered for it, and what came of that.
type Step struct {
	Offered []byte // the encoding of a block that holds the entries which were tried
	Record  uint64 // the epoch whose state the leader offers to record
	NoTick  bool

	Changed Answers // those that differ from the step before's
}

// Answers are what the rules said, by the name of the question. A question that a later release no longer
// has is taken out of this file, and its stored answers are then ignored.
type Answers map[string]string

// Open returns the chain's ledger before its first block. Its judge takes every witness.
func (c Chain) Open() (*ledger.Ledger, error) {
	g, err := genesis.ParseManifest(c.Manifest)
	if err != nil {
		return nil, err
	}
	g.Accounts = c.Accounts
	return ledger.New(g, func(trace.EpochInputs, uint64, chain.Base, chain.Span, []byte) error { return nil })
}

// Draft builds the step's block from some entries, and gives the reason for each. The ledger is left as it was.
func (s Step) Draft(l *ledger.Ledger, entries []chain.Entry) (_ *chain.Block, reasons []int) {
	d := l.Draft(int64(l.Height()))
	d.Record(s.Record)
	if s.NoTick {
		d.WithholdTick()
	}
	for _, e := range entries {
		if e.Move.Kind().Leaders() {
			reasons = append(reasons, int(d.Lead(e.Move)))
		} else {
			reasons = append(reasons, int(d.Try(e)))
		}
	}
	return d.BuildAndUndo(), reasons
}

// Play drafts the step's block as a leader does, and applies it as a replica does.
func (s Step) Play(l *ledger.Ledger) (Answers, error) {
	offered, err := chain.DecodeBlock(s.Offered)
	if err != nil {
		return nil, err
	}
	b, reasons := s.Draft(l, offered.Entries)
	if err := l.Apply(b); err != nil {
		return nil, err
	}
	answers := observe(l)
	answers["reasons"], answers["block"], answers["snapshot"] = fmt.Sprint(reasons), digest(b.Encode()), digest(l.Snapshot())
	return answers, nil
}

// digest is short, since it need only catch mistakes, and there are tens of thousands.
func digest(data []byte) string {
	sum := sha256.Sum256(data)
	return fmt.Sprintf("%x", sum[:4])
}

// observe asks what no block or snapshot shows, and yet validators and replicas act on.
func observe(l *ledger.Ledger) Answers {
	list := worklist.Of(l)
	var games string
	for _, d := range l.Disputes() {
		games += fmt.Sprintln(d.Game.Streamed, d.Inputs.Streamed, d.Inputs.Clears, d.Inputs.Program.Contract)
	}
	var kept []uint64
	for _, e := range l.KeptStates() {
		kept = append(kept, e.Number)
	}
	return Answers{
		"games":                  games,
		"kept states":            fmt.Sprint(kept),
		"may have a roll":        fmt.Sprint(list.Continuous),
		"asks for endorsements":  fmt.Sprint(list.Endorse.Epoch > 0),
		"sums all deposits":      fmt.Sprint(l.SumsAllDeposits(l.OpenEpoch())),
		"guest approved of data": fmt.Sprint(l.GuestWasApprovedForData()),
		"guest predates data":    fmt.Sprint(l.GuestPredatesData()),
		"repair awaits payouts":  fmt.Sprint(l.RepairAwaitsPayouts()),
	}
}

// Proposal is constants that might follow others, and what a release said of them.
type Proposal struct {
	Old, New chain.Constants
	Answers  Answers
}

// Ask puts the proposal to the rules. The wording of a refusal is free to change.
func (p Proposal) Ask() Answers {
	c := p.New
	answers := Answers{"valid": fmt.Sprint(c.Validate() == nil), "may follow": fmt.Sprint(c.MayFollow(p.Old) == nil)}
	if c.Validate() == nil {
		b := c.Bounds()
		answers["bounds"] = fmt.Sprint(b.WorstDelay, b.PendingEpochs, b.BudgetTicks, b.RequestBound)
		answers["limits"] = fmt.Sprint(c.MostUnrecorded(), c.SpacedCloses(), c.KeyQuota(0), c.KeyQuota(c.ClaimQuota-2))
	}
	return answers
}
