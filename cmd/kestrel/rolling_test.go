package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/drill"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
)

// grownWires are the edits of a release that adds a section to each message between nodes that has fields, and sends new kinds of message too.
func grownWires() []edit {
	const section = `"\xc8\x40\x00\x00\x00" + string(make([]byte, 64))`
	const grown = `append(w, ` + section + `...)`
	return []edit{
		{"access/seatwire/message.go", `return (Tag(Head|Backing|Ask|Want)), w\n`, "return $1, " + grown + "\n"},
		{"access/seatwire/summary.go", `return w\n`, "return " + grown + "\n"},
		{"access/seatwire/summary.go", `return w, sha256`, "w = " + grown + "; $0"},
		{"replica/seatport/player.go", `l.sealed, p.head = .*`, "$0; l.sealed = p.cipher.SealFrame(l.sealed, 200, []byte{1})"},
		{"replica/hearing/message.go", `return (w|chain.AppendMove\(w, m.Move\))\n`, "return append($1, " + section + "...)\n"},
		{"replica/links/wire.go", `s.unsent\[of\] = w\n`, "s.unsent[of] = " + grown + "\n"},
		{"replica/intake/forward.go", `r.frames.Bytes\(w\)`, "r.frames.Bytes(" + grown + ")"},
		{"replica/intake/forward.go", `, p.Encoded\)`, ", p.Encoded, []byte(" + section + "))"},
		{"replica/peerport/stream/stream.go", `err = frame.Write\(w\)`, "$0; var none wire.Writer; place.Roster{}.Write(&none); _ = frame.Write(w, []byte{byte(len(none)), 0, 0, 0}, none, []byte{200})"},
		{"replica/peerport/stream/stream.go", `w.Bytes\((roster)\)`, "w.Bytes(append($1, " + section + "...))"},
		{"replica/consensus/message.go", `return (binary.Append\(.*)`, "b, err := $1; return append(b, " + section + "...), err"},
		{"replica/consensus/message.go", `return (proto.MarshalOptions.*)`, `all, err := $1; return append(all, "\xc0\x0c\x01"...), err`},
	}
}

func TestNodesAreRolledToAReleaseWithLongerMessagesAndBackDuringADispute(t *testing.T) {
	needs.Time(t)
	needs.RealClock(t)
	later := buildEdited(t, grownWires())
	present, err := os.Executable()
	must(t, err)
	cmd := exec.CommandContext(t.Context(), present, "drill", "../../scenarios/roll.toml", "--roll-to", later, "--out", t.TempDir(), "--json")
	cmd.Stderr = t.Output()
	text, err := cmd.Output()
	must(t, err)
	var report drill.Report
	must(t, json.Unmarshal(text, &report))
	t.Logf("the longest gap between blocks was %d ms", report.BlockGapMaxMs)
}

func TestAValidatorAndAWatcherThatAreTooOldSaySoAndWaitForTheirUpgrade(t *testing.T) {
	needs.Time(t)
	later := buildRelease(t, []format{{"../chain/edition.go", `KnownRules = `}})
	r := &rollout{terminal: startChainWith(t, func(p *setup.Plan) { p.Constants.UnbondBlocks = 100 })}
	r.oneAtATime(later, "true")
	r.run(fmt.Sprintf("%s amend propose a.json --set rules=%d; %[1]s amend sign a.json --key authority.key; %[1]s amend announce a.json --wait", later, chain.KnownRules+1))
	old := append(r.chain.Validators[:1:1], r.chain.Watchers[0])
	for _, d := range old {
		r.run(fmt.Sprintf("until grep -q 'knows rules %d' %s; do sleep 0.1; done", chain.KnownRules+1, d.Log))
	}

	r.expectAllPaid() // This closes the last epoch of the old rules.
	r.withdraw()
	r.run(`field() { kestrel status --json | jq -r .$1; }
		since=$(field amendments.since)
		until (($(field open_epoch) > since)); do sleep 0.1; done
		closed=$(field height)
		until (($(field height) > closed + 2 * $(field constants.window))); do sleep 0.1; done
		((since > 0 && $(field confirmed_epoch) == since - 1))`)
	for _, d := range old {
		r.run("curl -s "+d.URL()+"/readyz", fmt.Sprint("knows rules ", chain.KnownRules+1))
		must(t, d.Stop())
		d.Program = later
	}
	must(t, r.chain.Start(r.ctx, old))
	r.expectAllPaid()
}
