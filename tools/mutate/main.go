// Command mutate asks whether the tests would notice a mistake. It makes
// thousands of small wrong edits to the code that must be right, one at a time,
// and runs the tests on each. The files on disk are never changed.
//
//	go run -C tools ./mutate                  # every package in the table below
//	go run -C tools ./mutate -only payPage ledger
//	go run -C tools ./mutate -sample 200 consensus
//
// It fails if an edit passes the tests and the package's testdata/survivors.txt
// does not say why that is harmless, or if that file explains an edit that no
// longer survives. docs/testing.md says how to work with it.
package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// guarded names the packages that are edited, each with the other packages whose
// tests get a turn when its own pass. Names are the last part of an import path,
// so a package may move to another folder.
var guarded = map[string][]string{
	"chain":    {"check", "ledger"},
	"game":     {"ledger", "check"},
	"judge":    {"terms"},
	"ledger":   {"check"},
	"merkle":   {"judge"},
	"pool":     nil,
	"strategy": nil,
	"trace":    {"judge"},
	"wire":     {"chain"},
}

// shell does the same for packages that are edited only when they are named. Their
// survivors are not all explained, and their tests use real clocks, so a catch may be chance.
var shell = map[string][]string{
	"hearing":  nil,
	"worklist": {"ledger", "hearing"},
	"seat":     {"validator"},
	"seatwire": {"seatport", "validator"},
}

type options struct {
	root          string
	jobs          int
	only          *regexp.Regexp
	again         string // an earlier run's output
	sample        int    // It is 0 if every edit is wanted.
	shard, shards int
	list          bool
}

func main() {
	o := options{only: regexp.MustCompile(""), shard: 1, shards: 1}
	flag.StringVar(&o.root, "root", "..", "the `folder` of the module to edit")
	flag.IntVar(&o.jobs, "jobs", runtime.NumCPU(), "how many edits to try at once")
	// -sample, -list, -only, -again and -shard each save time by trying fewer edits, or none. How much was not measured. They are off
	// by default because only a whole run shows every survivor: a sample's shares were uncertain by up to ten points. Use them for a
	// large package, or while mending one test. journal/mutation.md has the runs with -sample.
	flag.IntVar(&o.sample, "sample", 0, "try only `n` edits of each package, drawn by the hash of their names")
	flag.BoolVar(&o.list, "list", false, "print the edits, and try none")
	flag.Func("only", "try only the edits whose names match this `regexp`", func(s string) (err error) {
		o.only, err = regexp.Compile(s)
		return err
	})
	flag.Func("again", "try only the edits that an earlier run printed to this `file`", func(path string) error {
		text, err := os.ReadFile(path)
		o.again = "\n" + string(text)
		return err
	})
	flag.Func("shard", "try only share `i/n` of the edits, so that n machines can divide them", func(s string) error {
		if _, err := fmt.Sscanf(s, "%d/%d", &o.shard, &o.shards); err != nil || o.shard < 1 || o.shard > o.shards {
			return errors.New("want a share such as 1/4 or 4/4")
		}
		return nil
	})
	flag.Parse()
	names := flag.Args()
	if len(names) == 0 {
		names = slices.Sorted(maps.Keys(guarded))
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, o, names, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "mutate:", err)
		os.Exit(1)
	}
}

var errUnexplained = errors.New("the edits that survive are not the ones that are explained")

func run(ctx context.Context, o options, names []string, out io.Writer) error {
	m, err := openModule(ctx, o.root, o.jobs)
	if err != nil {
		return err
	}
	defer m.close()

	// The packages share the slots, so that no core is idle while one of them
	// runs its tests with no edit, or waits for its last survivor.
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var packages sync.WaitGroup
	var printing sync.Mutex
	var failure error
	for _, name := range names {
		packages.Go(func() {
			var text bytes.Buffer
			err := runPackage(ctx, o, m, name, &text)
			printing.Lock()
			defer printing.Unlock()
			fmt.Fprint(out, &text)
			if errors.Is(err, errUnexplained) {
				failure = err // the other packages are still worth a report
			} else if err != nil {
				stop(fmt.Errorf("package %s: %w", name, err))
			}
		})
	}
	packages.Wait()
	return cmp.Or(context.Cause(ctx), failure)
}

func runPackage(ctx context.Context, o options, m *module, name string, out io.Writer) error {
	p, err := m.find(name)
	if err != nil {
		return err
	}
	all, err := m.edits(ctx, p)
	if err != nil {
		return err
	}
	chosen := o.choose(all)
	if o.list {
		for _, e := range chosen {
			fmt.Fprintf(out, "%s\n%s\n", e.place, e.name)
		}
		return nil
	}
	explained, err := readSurvivors(p.Dir)
	if err != nil {
		return err
	}
	suites, err := m.suites(ctx, slices.Concat([]string{name}, guarded[name], shell[name]))
	if err != nil {
		return err
	}
	fates, err := m.tryAll(ctx, chosen, suites)
	if err != nil {
		return err
	}
	return report(out, name, all, fates, explained)
}

// choose draws a sample by hashes, so that it is the same on every machine, a larger
// one holds a smaller one, and a change to the code replaces few of its edits.
func (o options) choose(all []*edit) (chosen []*edit) {
	if o.sample > 0 {
		all = slices.SortedFunc(slices.Values(all), func(a, b *edit) int {
			first, second := sha256.Sum256([]byte(a.name)), sha256.Sum256([]byte(b.name))
			return bytes.Compare(first[:], second[:])
		})
		all = all[:min(o.sample, len(all))]
	}
	for i, e := range all {
		printed := o.again == "" || strings.Contains(o.again, "\n"+e.name+"\n")
		if printed && i%o.shards == o.shard-1 && o.only.MatchString(e.name) {
			chosen = append(chosen, e)
		}
	}
	return chosen
}
