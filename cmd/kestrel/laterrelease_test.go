package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// Once it is released, this program must run beside the next, and must refuse what that has stored. It is too late
// to mend it then. So these tests play it against edited copies of itself, which stand for releases that are yet to come.

// edit replaces each match of a pattern in a file of the source.
type edit struct{ file, pattern, with string }

// raised adds one to the version that follows a pattern.
func raised(file, before string) edit { return edit{file, `(` + before + `)(\d+)`, "$1 1 + $2"} }

var nextEdition = raised("../chain/edition.go", `KnownRules = `)

// buildRelease builds this program as it would be after some edits.
func buildRelease(t *testing.T, edits ...edit) (program string) {
	dir, replace := t.TempDir(), map[string]string{}
	for i, e := range edits {
		path, err := filepath.Abs(filepath.Join("../../internal", e.file))
		must(t, err)
		source, err := os.ReadFile(cmp.Or(replace[path], path))
		must(t, err)
		pattern := regexp.MustCompile(e.pattern)
		if !pattern.Match(source) {
			t.Fatalf("%s has no %s", e.file, e.pattern)
		}
		replace[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		must(t, os.WriteFile(replace[path], pattern.ReplaceAll(source, []byte(e.with)), 0o644))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644))
	program = filepath.Join(dir, "kestrel")
	if out, err := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-o", program, ".").CombinedOutput(); err != nil {
		t.Fatalf("building a release: %v\n%s", err, out)
	}
	return program
}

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

func TestNodesAreRolledToAReleaseWithLongerMessagesDuringADispute(t *testing.T) {
	needs.Time(t)
	needs.RealClock(t)
	present, err := os.Executable()
	must(t, err)
	rollDuringADispute(t, present, buildRelease(t, grownWires()...))
}

// startRollout has this program found a chain.
func startRollout(t *testing.T) (r *rollout, present string) {
	r = &rollout{terminal: startChain(t)}
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	t.Cleanup(cancel)
	r.ctx = ctx
	r.expectAllPaid()
	return r, r.chain.Replicas[0].Program
}

func TestAReplicaRefusesWhatALaterReleaseHasStoredAndLeavesItWhole(t *testing.T) {
	needs.Time(t)
	for refusal, edits := range map[string][]edit{
		"index has format": {raised("replica/archive/index.go", `indexVersion += `)},
		"the archive has format": {
			raised("replica/archive/label.go", `labelFormat += `),
			{"replica/archive/label.go", `labelFormat}`, "labelFormat - 1, $0"},
		},
	} {
		t.Run(refusal, func(t *testing.T) {
			later := buildRelease(t, edits...)
			r, present := startRollout(t)
			r.oneAtATime(later)
			for i, d := range r.chain.Replicas {
				r.run(fmt.Sprint("kestrel safe-to-stop --wait ", i+1))
				must(t, d.Stop())
				r.withdraw()
				r.run(fmt.Sprintf("cd %s; program=%s; %s", d.Name, present, refuses(refusal)))
				must(t, r.chain.Start(r.ctx, []*cluster.Daemon{d}))
			}
			r.expectAllPaid()
		})
	}
}

func TestAReleaseWithOtherVersionsOfTheWiresIsRolledOutAllAtOnce(t *testing.T) {
	needs.Time(t)
	later := buildRelease(t, edit{"replica/consensus/network.go", `"kestrel-stream/`, "${0}9"}, raised("access/seatwire/initiation.go", `\tversion += `))
	r, _ := startRollout(t)

	// The runbook forbids one at a time here, and this is why: the first replica never rejoins.
	first := r.chain.Replicas[0]
	must(t, first.Stop())
	first.Program = later
	must(t, first.Start())
	r.run(fmt.Sprintf("until grep -q 'cannot reach a peer.*application protocol' %s; do sleep 0.1; done", first.Log))
	r.fail("kestrel safe-to-stop 2", "not safe to stop")
	r.allAtOnce(later)
}
