// Force shows which tests of the edition, the mode and the guest's contract the golden data pins.
//
//	go run -C tools ./force [PATTERN]
//
// It builds the quick golden tests with a switch on each such condition in chain and internal/rules, and changes no file.
// It then runs them with each condition forced to true, and to false, and prints a table. PATTERN picks the conditions
// by "file: function: text". It exits 1 if the tests pass with a condition forced, unless excused.txt gives a reason.
package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"time"
)

//go:embed excused.txt
var excused string

// patience is far more than a run needs. A forced condition may make it loop.
const patience = 5 * time.Minute

// suites are run in turn until one fails. The first is a sample of the second, which catches most in a tenth of the time.
var suites = []string{"^TestGoldenRules/./proposals|^TestGoldenRules/./edition[04]-(hourly|pipelined)", "^TestGoldenRules", "Reproduced$"}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	must(os.Chdir(".."))
	dir, err := os.MkdirTemp("", "force")
	must(err)
	holes := experiment(dir, regexp.MustCompile(strings.Join(os.Args[1:], "|")))
	must(os.RemoveAll(dir))
	if holes > 0 {
		log.Fatalf("%d forced conditions went unnoticed", holes)
	}
}

func experiment(dir string, wanted *regexp.Regexp) (holes int) {
	sites, tests := build(dir)
	if !passes(tests, "") {
		log.Fatal("the golden tests fail with nothing forced")
	}
	verdicts := make([][2]string, len(sites))
	var running sync.WaitGroup
	cores := make(chan struct{}, runtime.GOMAXPROCS(0))
	for id, site := range sites {
		for i, value := range []bool{true, false} {
			if !wanted.MatchString(site) {
				continue
			}
			cores <- struct{}{}
			running.Go(func() {
				defer func() { <-cores }()
				switch {
				case !passes(tests, fmt.Sprint(id, value)):
					verdicts[id][i] = "caught"
				case strings.Contains(excused, fmt.Sprintf("\n%s = %t\n", site, value)):
					verdicts[id][i] = "excused"
				default:
					verdicts[id][i] = "MISSED"
					log.Printf("missed: %s = %t", site, value)
				}
			})
		}
	}
	running.Wait()

	fmt.Println("| condition | true | false |\n|---|---|---|")
	for id, v := range verdicts {
		if v[0] != "" {
			fmt.Printf("| `%s` | %s | %s |\n", strings.ReplaceAll(sites[id], "|", `\|`), v[0], v[1])
			holes += strings.Count(v[0]+v[1], "MISSED")
		}
	}
	return holes
}

// build compiles the golden tests with their switches. A condition's id is its place in the list.
func build(dir string) (sites []string, tests string) {
	sites, edited := addSwitches("chain", "internal/rules")
	replace := map[string]string{}
	for path, source := range edited {
		replace[path] = filepath.Join(dir, strings.ReplaceAll(path, "/", "-"))
		must(os.WriteFile(replace[path], []byte(source), 0o644))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	must(err)
	must(os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o644))
	tests = filepath.Join(dir, "golden.test")
	compile := exec.Command("go", "test", "-c", "-vet=off", "-overlay", filepath.Join(dir, "overlay.json"), "-o", tests, "./internal/lab/golden")
	compile.Stderr = os.Stderr
	must(compile.Run())
	return sites, tests
}

func passes(tests, forced string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	for _, suite := range suites {
		run := exec.CommandContext(ctx, tests, "-test.run", suite, "-test.failfast", "-test.parallel", "1")
		run.Env = append(os.Environ(), "FORCED="+forced, "GOMAXPROCS=1", "GOGC=1000", "TMPDIR="+filepath.Dir(tests))
		if run.Run() != nil {
			if ctx.Err() != nil {
				log.Printf("the run with %q forced did not end", forced)
			}
			return false
		}
	}
	return true
}
