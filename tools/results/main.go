// Results writes the tables of figures in the documents, from the reports of drills.
//
//	go run -C tools ./results REPORTS DOCUMENT...
//
// REPORTS holds a folder for each run, named after its scenario and then a dot and anything, as
// quiet.1 is, with the report.json that the drill left. A table lies between two comments, of which the first names
// its scenarios and its figures. A figure may have a heading, in which an underscore stands for a space:
//
//	<!-- results: quiet flood | wait_max=longest_wait false_timer_max -->
//	<!-- end -->
//
// Each cell is the worst of a scenario's runs. All the reports must come from one commit.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

func main() {
	if len(os.Args) < 3 {
		fmt.Fprintln(os.Stderr, "usage: results REPORTS DOCUMENT...")
		os.Exit(2)
	}
	if err := run(os.Args[1], os.Args[2:]); err != nil {
		fmt.Fprintln(os.Stderr, "results:", err)
		os.Exit(1)
	}
}

func run(dir string, documents []string) error {
	r, err := read(dir)
	if err != nil {
		return err
	}
	for _, path := range documents {
		old, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		text, err := r.fill(string(old))
		if err != nil {
			return fmt.Errorf("filling in %s: %w", path, err)
		}
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// reports holds the runs of one commit.
type reports struct {
	commit string
	runs   map[string][]map[string]any // They are by scenario, and then by the name of a figure.
}

// A build that Go has stamped ends in its commit, unless the files had been changed.
var stamp = regexp.MustCompile(`-([0-9a-f]{7})[0-9a-f]{5}$`)

func read(dir string) (*reports, error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*", "report.json")) // The pattern is well formed.
	r := &reports{runs: map[string][]map[string]any{}}
	for _, path := range paths {
		var report map[string]any
		text, err := os.ReadFile(path)
		if err := errors.Join(err, json.Unmarshal(text, &report)); err != nil {
			return nil, fmt.Errorf("reading %s: %w", path, err)
		}
		build, _ := report["build"].(string)
		commit := stamp.FindStringSubmatch(build)
		if commit == nil || r.commit != "" && r.commit != commit[1] {
			return nil, fmt.Errorf("%s is of build %q, and all the reports must be of one clean commit", path, build)
		}
		scenario, _, _ := strings.Cut(filepath.Base(filepath.Dir(path)), ".")
		r.commit, r.runs[scenario] = commit[1], append(r.runs[scenario], report)
	}
	return r, nil
}

var marked = regexp.MustCompile(`(?s)(<!-- results: ([^|]*)\|([^>]*) -->\n).*?(<!-- end -->)`)

func (r *reports) fill(document string) (filled string, failure error) {
	filled = marked.ReplaceAllStringFunc(document, func(section string) string {
		m := marked.FindStringSubmatch(section)
		table, err := r.table(strings.Fields(m[2]), strings.Fields(m[3]))
		failure = errors.Join(failure, err)
		return m[1] + table + m[4]
	})
	return filled, failure
}

func (r *reports) table(scenarios, figures []string) (string, error) {
	var names []string
	head := []string{"at `" + r.commit + "`", "runs"}
	for _, f := range figures {
		name, heading, _ := strings.Cut(f, "=")
		names, head = append(names, name), append(head, cmp.Or(strings.ReplaceAll(heading, "_", " "), "`"+name+"`"))
	}
	table := row(head) + "|" + strings.Repeat("---|", len(head)) + "\n"
	for _, scenario := range scenarios {
		runs := r.runs[scenario]
		if len(runs) == 0 {
			return "", fmt.Errorf("there is no report of %s", scenario)
		}
		cells := []string{"`" + scenario + "`", countRuns(runs)}
		for _, name := range names {
			value, ok := worst(runs, name)
			if !ok {
				return "", fmt.Errorf("a report of %s has no figure %s", scenario, name)
			}
			cells = append(cells, format(value))
		}
		table += row(cells)
	}
	return table, nil
}

func row(cells []string) string { return "| " + strings.Join(cells, " | ") + " |\n" }

// countRuns also says how many broke a promise or missed a limit, so that no table can hide one.
func countRuns(runs []map[string]any) string {
	passed := slices.DeleteFunc(slices.Clone(runs), func(report map[string]any) bool { return report["ok"] != true })
	if failed := len(runs) - len(passed); failed > 0 {
		return fmt.Sprintf("%d, **%d failed**", len(runs), failed)
	}
	return strconv.Itoa(len(runs))
}

// lessIsWorse lists the figures of success, and those that say how hard a drill was.
var lessIsWorse = strings.Fields("paid bought bought_share first_try_share saved_share saved_per_s ticks_per_s false_claims full_blocks imposed_blocks")

func worst(runs []map[string]any, name string) (float64, bool) {
	var values []float64
	for _, report := range runs {
		value, ok := report[name].(float64)
		if !ok {
			return 0, false
		}
		values = append(values, value)
	}
	if slices.Contains(lessIsWorse, name) {
		return slices.Min(values), true
	}
	return slices.Max(values), true
}

// format keeps four decimals of a share, one of a small number and none of a large one.
func format(value float64) string {
	switch size := math.Abs(value); {
	case size < 2:
		return strconv.FormatFloat(math.Round(value*1e4)/1e4, 'f', -1, 64)
	case size < 100:
		return strconv.FormatFloat(math.Round(value*10)/10, 'f', -1, 64)
	}
	digits := strconv.FormatFloat(value, 'f', 0, 64)
	for i := len(digits) - 3; i > 0 && digits[i-1] != '-'; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}
