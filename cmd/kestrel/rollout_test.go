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
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// format is where the source gives a version: a file, and a pattern for all that comes just before the number.
type format struct{ file, before string }

var (
	indexFormats = []format{{"replica/archive/index.go", `indexVersion += `}}
	diskFormats  = []format{{"replica/archive/archive.go", `\tformat += `}, {"replica/consensus/store.go", `storeFormat += `}}
	wireFormats  = []format{{"replica/consensus/network.go", `"kestrel-stream/`}, {"access/seatwire/knock.go", `\tversion += `}}
)

// buildRelease builds this program with some of its versions raised by one.
func buildRelease(t *testing.T, formats ...[]format) (program string) {
	var edits []edit
	for _, f := range slices.Concat(formats...) {
		source, err := os.ReadFile(filepath.Join("../../internal", f.file))
		must(t, err)
		found := regexp.MustCompile(f.before + `(\d+)`).FindSubmatch(source)
		if found == nil {
			t.Fatalf("%s has no version after %s", f.file, f.before)
		}
		version, err := strconv.Atoi(string(found[1]))
		must(t, err)
		edits = append(edits, edit{f.file, fmt.Sprintf("(%s)%d", f.before, version), fmt.Sprint("${1}", version+1)})
	}
	return buildEdited(t, edits)
}

// edit replaces each match of a pattern in a file of the source.
type edit struct{ file, pattern, with string }

// buildEdited builds this program as it would be after some edits.
func buildEdited(t *testing.T, edits []edit) (program string) {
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

// rollout is an operator who follows "Rolling one out" in the runbook, while a user keeps withdrawing.
type rollout struct {
	*terminal
	saved []string // the ids of the withdrawals so far
}

func (r *rollout) withdraw() {
	var w struct{ ID string }
	must(r.t, json.Unmarshal([]byte(r.run("kestrel withdraw 1 --anew --json")), &w))
	r.saved = append(r.saved, w.ID)
}

// expectAllPaid asks each replica alone about every withdrawal, and about the escrow, which would show a second payout.
func (r *rollout) expectAllPaid() {
	r.withdraw()
	for i, d := range r.chain.Replicas {
		r.run(fmt.Sprint("kestrel safe-to-stop --wait ", (i+1)%len(r.chain.Replicas)+1)) // so that d is whole
		for _, id := range r.saved {
			r.run(fmt.Sprintf("kestrel status %s --wait --json --replicas %s", id, d.API), "STAGE_PAID")
		}
		r.run("kestrel status --replicas "+d.API, fmt.Sprintf("Escrow   $999,%d.00", 1000-len(r.saved)))
	}
}

// oneAtATime gives each replica a program, and runs a script in its directory while it is stopped.
func (r *rollout) oneAtATime(program, script string) {
	for i, d := range r.chain.Replicas {
		r.run(fmt.Sprint("kestrel safe-to-stop --wait ", i+1))
		must(r.t, d.Stop())
		r.withdraw()
		r.run(fmt.Sprintf("cd %s; program=%s; %s", d.Name, program, script))
		d.Program = program
		must(r.t, r.chain.Start(r.ctx, []*cluster.Daemon{d}))
	}
	r.expectAllPaid()
}

// allAtOnce stops the replicas before the validators, and starts them after, so that no validator is ever absent.
func (r *rollout) allAtOnce(program string) {
	r.withdraw()
	for _, d := range slices.Concat(r.chain.Replicas, r.chain.Validators) {
		must(r.t, d.Stop())
		d.Program = program
	}
	must(r.t, r.chain.Validators[0].Start())
	must(r.t, r.chain.Start(r.ctx, r.chain.Replicas))
	r.expectAllPaid()
}

// refuses is a script in which the program will not start, says why, and leaves the blocks and the log as they were.
func refuses(why string) string {
	return `sums() { find data/archive/blocks data/log -type f | sort | xargs cksum; }
		before=$(sums)
		if said=$(timeout 60 $program replica --config config.toml 2>&1); then exit 1; fi
		grep '` + why + `' <<<$said || { echo "$said"; exit 1; }
		test "$before" = "$(sums)"
	`
}

func TestReleasesThatChangeFormatsAreRolledOutAndBack(t *testing.T) {
	needs.Time(t)
	newIndex, newDisk, newWire := buildRelease(t, indexFormats), buildRelease(t, diskFormats), buildRelease(t, wireFormats)
	r := &rollout{terminal: startChain(t)}
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Minute)
	defer cancel()
	r.ctx = ctx
	present := r.chain.Replicas[0].Program
	r.expectAllPaid()

	r.oneAtATime(newIndex, "true")
	r.oneAtATime(present, refuses("index has format")+"rm -r data/archive/index")

	r.oneAtATime(newDisk, refuses("the archive has format")+"mv data old")
	r.oneAtATime(present, refuses("the archive has format")+"rm -r data; mv old data")

	// The runbook forbids one at a time here, and this is why: the first replica never rejoins.
	first := r.chain.Replicas[0]
	must(t, first.Stop())
	first.Program = newWire
	must(t, first.Start())
	r.run(fmt.Sprintf("until grep -q 'cannot reach a peer.*application protocol' %s; do sleep 0.1; done", first.Log))
	r.fail("kestrel safe-to-stop 2", "not safe to stop")
	r.allAtOnce(newWire)
	r.allAtOnce(present)
}
