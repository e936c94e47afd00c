package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const survivorsFile = "testdata/survivors.txt"

// readSurvivors reads a package's harmless edits. The file is made of paragraphs.
// Each has a reason, on lines that start with #, and then the names of the edits
// that it excuses. "function: *" stands for every edit of that function.
func readSurvivors(dir string) (entries []string, err error) {
	path := filepath.Join(dir, survivorsFile)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	hasReason := false
	for i, line := range strings.Split(string(text), "\n") {
		switch {
		case line == "":
			hasReason = false
		case strings.HasPrefix(line, "#"):
			hasReason = true
		case !hasReason:
			return nil, fmt.Errorf("%s:%d: the paragraph does not start with a reason", path, i+1)
		default:
			entries = append(entries, line)
		}
	}
	return entries, nil
}

func (e *edit) matches(entry string) bool { return entry == e.name || entry == e.function+": *" }

// report compares what survived with what is explained. Edits that were left
// out of this run have no fate, and might still survive.
func report(out io.Writer, name string, all []*edit, fates map[*edit]fate, explained []string) error {
	counts, unexplained, stale := map[fate]int{}, 0, 0
	for _, e := range all {
		counts[fates[e]]++
		if fates[e] == survived && !slices.ContainsFunc(explained, e.matches) {
			unexplained++
			fmt.Fprintf(out, "# %s survives:\n%s\n", e.place, e.name)
		}
	}
	for _, entry := range explained {
		needs := func(e *edit) bool { return e.matches(entry) && (fates[e] == survived || fates[e] == untried) }
		if !slices.ContainsFunc(all, needs) {
			stale++
			fmt.Fprintf(out, "# %s of %s lists an edit that is caught or gone:\n%s\n", survivorsFile, name, entry)
		}
	}
	fmt.Fprintf(out, "# %s: %d caught, %d explained, %d unexplained; %d more do not compile\n",
		name, counts[caught], counts[survived]-unexplained, unexplained, counts[doesNotCompile])
	if unexplained+stale > 0 {
		return errUnexplained
	}
	return nil
}
