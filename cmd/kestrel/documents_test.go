package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/alecthomas/kong"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/ui/params"
)

// documents maps the path of each document that describes the present code to its text, without its links' targets or line breaks.
func documents(t *testing.T) map[string]string {
	paths, err := filepath.Glob("../../docs/*.md")
	must(t, err)
	runbook, err := filepath.Glob("../../docs/runbook/*.md")
	must(t, err)
	paths = append(paths, runbook...)
	texts, markup := map[string]string{}, regexp.MustCompile(`\]\([^)]*\)|[\[*]`)
	for _, path := range append(paths, "../../README.md", "../../SECURITY.md") {
		text, err := os.ReadFile(path)
		must(t, err)
		texts[path] = strings.Join(strings.Fields(markup.ReplaceAllString(string(text), "")), " ")
	}
	return texts
}

// Each phrase must be somewhere, so that rewording a document cannot switch its check off.
func TestTheDocumentsQuoteWhatParamsDerives(t *testing.T) {
	var command paramsCmd
	must(t, kong.ApplyDefaults(&command, moneyTypes()...))
	c := chain.Reference()
	p, err := params.Derive(c, command.Economy, command.Hardware)
	must(t, err)
	continuous, texts := chain.ReferenceContinuous(), documents(t)
	b := continuous.Bounds()
	for phrase, want := range map[string]any{
		"paid within # blocks":                   c.Window + p.DisputeBound,
		"blocks, or # s, of the end":             p.WaitBoundS,
		"at most # blocks after it is saved":     b.RequestBound,
		"`request_bound`, is #":                  b.RequestBound,
		"blocks take at most # s":                p.WaitBoundS,
		"dispute bound D | #,":                   b.WorstDelay,
		"dispute bound D | [0-9]+, #":            b.DisputeBound,
		"dispute bound D | [0-9, ]+ | #,":        p.WorstDelay,
		"dispute bound D | [0-9, ]+ | [0-9]+, #": p.DisputeBound,
		"before the last payout: # blocks":       b.DisputeBound,
		"neither full nor ticks | #":             b.SlowBlocks,
		"neither full nor ticks | [0-9]+ | #":    p.SlowBlocks,
		"allows liars # blocks":                  b.SlowBlocks,
		"for at most # of the":                   p.StallTicks,
		"C \\+ R = #":                            p.StallTicks,
		"an honest move is due | #":              p.StallTicks,
		"stood unanswered for # ticks":           c.Window,
		"`window` | # ticks":                     c.Window,
		"censored for (?:at most )?# ticks":      c.CensorshipBudget,
		"`censorship_budget` | # ticks":          c.CensorshipBudget,
		"and down for # more":                    c.AbsenceBudget,
		"`absence_budget` | # ticks":             c.AbsenceBudget,
		"any of # validators":                    c.Seats,
		"at most N = # claims":                   p.MaxClaims,
		"is a #-second block":                    time.Duration(c.BlockTime).Seconds(),
		"`block_moves` | #":                      continuous.BlockMoves,
		"`lane_moves`, `lane_bytes` | #,":        c.LaneMoves,
		"`epoch_blocks` | #":                     c.EpochBlocks,
		"`move_lifetime` | # blocks":             continuous.MoveLifetime,
		"`bond` | \\$#":                          p.Bond,
		"blocks filled by claims and splits | #": b.SmallMoveBlocks,
		"claims and splits | [0-9]+ | #":         p.SmallMoveBlocks,
	} {
		found := false
		pattern := regexp.MustCompile(strings.NewReplacer("|", `\|`, "#", `([0-9]+(?:,[0-9]{3})*)`).Replace(phrase))
		for path, text := range texts {
			for _, match := range pattern.FindAllStringSubmatch(text, -1) {
				found = true
				if strings.ReplaceAll(match[1], ",", "") != fmt.Sprint(want) {
					t.Errorf("%s says %q, and the number should be %v", path, match[0], want)
				}
			}
		}
		if !found {
			t.Errorf("no document says %q", phrase)
		}
	}
}

func TestTheReadmeSaysHowLongAFreeWithdrawalCanWait(t *testing.T) {
	if !regexp.MustCompile(`free withdrawal[^.]* can wait an hour`).MatchString(documents(t)["../../README.md"]) {
		t.Error("it does not, though half a million accounts can still delay one for that long")
	}
}
