package main

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// fate is what became of an edit.
type fate int

const (
	untried fate = iota
	caught
	survived
	doesNotCompile
)

// suite is one package's tests, as they are built and run with no edit.
type suite struct {
	goPackage
	digest  [sha256.Size]byte
	batches []batch // The quickest tests come first, since they catch most edits.
}

// batch is tests that take about as long as each other, and are run together.
type batch struct {
	tests []string // If there are none, all are meant.
	// An edit that loops for ever is caught when it has used this much processor
	// time. A limit on the clock would catch harmless edits on a busy machine.
	cpuLimit time.Duration
}

// suites gives the tests of some packages. Several packages may ask for the same
// ones, which are run only for the first.
func (m *module) suites(ctx context.Context, names []string) ([]suite, error) {
	suites, failures := make([]suite, len(names)), make([]error, len(names))
	var running sync.WaitGroup
	for i, name := range names {
		once, _ := m.unedited.LoadOrStore(name, sync.OnceValues(func() (suite, error) { return m.runUnedited(ctx, name) }))
		running.Go(func() { suites[i], failures[i] = once.(func() (suite, error))() })
	}
	running.Wait()
	return suites, errors.Join(failures...)
}

// runUnedited builds and runs the tests of a package, which must pass.
func (m *module) runUnedited(ctx context.Context, name string) (s suite, err error) {
	program := filepath.Join(m.scratch, name+".test")
	if s.goPackage, err = m.find(name); err != nil {
		return s, err
	}
	if s.digest, err = m.buildInTurn(ctx, s, program); err != nil {
		return s, err
	}
	run := func(tests []string) (out []byte, cpu time.Duration, err error) {
		cmd := s.command(ctx, program, batch{tests, time.Hour})
		out, err = cmd.CombinedOutput()
		if err != nil {
			return nil, 0, fmt.Errorf("the tests of %s fail with no edit: %w\n%s", name, err, out)
		}
		return out, cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime(), nil
	}
	out, _, err := run(nil)
	if err != nil {
		return s, err
	}
	for _, tests := range byTime(out) {
		_, cpu, err := run(tests)
		if err != nil {
			return s, err
		}
		s.batches = append(s.batches, batch{tests, 3*cpu + 5*time.Second})
	}
	return s, nil
}

var passedTest = regexp.MustCompile(`(?m)^--- PASS: (\S+) \(([0-9.]+)s\)$`)

// byTime reads what tests printed, and sorts them into those that took under a
// fifth of a second, those that took under two seconds, and the rest.
func byTime(out []byte) [][]string {
	limits := []float64{0.2, 2}
	batches := make([][]string, len(limits)+1)
	for _, passed := range passedTest.FindAllStringSubmatch(string(out), -1) {
		seconds, _ := strconv.ParseFloat(passed[2], 64) // It is a number, as it matched.
		i, _ := slices.BinarySearch(limits, seconds)
		batches[i] = append(batches[i], passed[1])
	}
	return slices.DeleteFunc(batches, func(tests []string) bool { return tests == nil })
}

// buildInTurn builds with no edit. Side by side, such builds would each compile
// the libraries that they share.
func (m *module) buildInTurn(ctx context.Context, s suite, program string) ([sha256.Size]byte, error) {
	m.building.Lock()
	defer m.building.Unlock()
	return m.build(ctx, s, "", program)
}

var errDoesNotCompile = errors.New("it does not compile")

// build leaves out debugging information and the build's id. That is quicker,
// and two sources that compile to the same instructions then give the same file.
func (m *module) build(ctx context.Context, s suite, overlay, program string) (digest [sha256.Size]byte, err error) {
	cmd := exec.CommandContext(ctx, "go", "test", "-c", "-o", program, "-overlay="+overlay, "-vet=off",
		"-gcflags=all=-dwarf=false", "-ldflags=-s -w -buildid=", s.ImportPath)
	cmd.Dir, cmd.Env = m.root, append(os.Environ(), "GOCACHE="+filepath.Join(m.scratch, "cache"), "GOGC=400")
	if overlay != "" {
		cmd.Env = append(cmd.Env, "GOMAXPROCS=1") // the other cores have edits of their own
	}
	if out, err := cmd.CombinedOutput(); err != nil {
		if strings.Contains(string(out), ".go:") { // and not, say, a full disk
			err = errDoesNotCompile
		}
		return digest, fmt.Errorf("building the tests of %s: %w\n%s", s.ImportPath, err, out)
	}
	built, err := os.ReadFile(program)
	if errors.Is(err, fs.ErrNotExist) {
		return digest, fmt.Errorf("%s has no tests", s.ImportPath)
	}
	return sha256.Sum256(built), err
}

// command runs the tests up to the first failure, in at most 3 GiB. Tests that
// draw their cases at random get a fixed seed, so that two runs give one report.
func (s suite) command(ctx context.Context, program string, b batch) *exec.Cmd {
	seconds := int(b.cpuLimit.Seconds())
	script := fmt.Sprintf(`ulimit -t %d; ulimit -d %d; exec "$0" "$@" -test.v -test.failfast -test.timeout=%ds`, seconds, 3<<20, 60+4*seconds)
	cmd := exec.CommandContext(ctx, "sh", "-c", script, program)
	if b.tests != nil {
		cmd.Args = append(cmd.Args, "-test.run=^("+strings.Join(b.tests, "|")+")$")
	}
	cmd.Dir = s.Dir
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "RAPID_SEED=1", "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=0s")
	return cmd
}

// tryAll tries each edit when a slot is free, and stops at the first that cannot be tried.
func (m *module) tryAll(ctx context.Context, edits []*edit, suites []suite) (map[*edit]fate, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var workers sync.WaitGroup
	fates := make([]fate, len(edits))
	for i := 0; i < len(edits) && ctx.Err() == nil; i++ {
		m.slots <- struct{}{}
		workers.Go(func() {
			defer func() { <-m.slots }()
			var err error
			if fates[i], err = m.try(ctx, edits[i], suites); err != nil {
				stop(fmt.Errorf("trying %s: %w", edits[i].name, err))
			} else if fates[i] == survived {
				fmt.Fprintf(os.Stderr, "%s survives: %s\n", edits[i].place, edits[i].name) // The report may be an hour away.
			}
		})
		if i%50 == 49 {
			fmt.Fprintf(os.Stderr, "%s: %d of %d edits\n", suites[0].ImportPath, i+1, len(edits))
		}
	}
	workers.Wait()
	byEdit := map[*edit]fate{}
	for i, e := range edits {
		byEdit[e] = fates[i]
	}
	return byEdit, context.Cause(ctx)
}

func (m *module) try(ctx context.Context, e *edit, suites []suite) (fate, error) {
	dir, err := os.MkdirTemp(m.scratch, "edit")
	if err != nil {
		return untried, err
	}
	defer os.RemoveAll(dir)
	edited, overlay, program := filepath.Join(dir, "edited.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "test")
	replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{e.path: edited}}) // strings always marshal
	if err := errors.Join(os.WriteFile(edited, e.apply(), 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
		return untried, err
	}
	for _, s := range suites {
		digest, err := m.build(ctx, s, overlay, program)
		switch {
		case errors.Is(err, errDoesNotCompile):
			return doesNotCompile, nil
		case err != nil:
			return untried, err
		case digest == s.digest:
			continue // these tests are the same program as before, so they pass
		}
		for _, b := range s.batches {
			var failure *exec.ExitError
			if err := s.command(ctx, program, b).Run(); errors.As(err, &failure) {
				return caught, nil
			} else if err != nil {
				return untried, err
			}
		}
	}
	return survived, nil
}
