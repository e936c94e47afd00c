package main

import (
	"os"
	"path/filepath"
	"testing"
)

func TestATableHoldsTheWorstRunOfOneCommit(t *testing.T) {
	dir := t.TempDir()
	write := func(name, text string) string {
		path := filepath.Join(dir, name)
		if os.MkdirAll(filepath.Dir(path), 0o755) != nil || os.WriteFile(path, []byte(text), 0o644) != nil {
			t.Fatal("cannot write", path)
		}
		return path
	}
	write("rush.1/report.json", `{"build": "v0.0.0-1-0123456789ab", "ok": true, "save_p99_ms": 2030.4, "saved_share": 1}`)
	write("rush.2/report.json", `{"build": "v0.0.0-1-0123456789ab", "ok": false, "save_p99_ms": 1999, "saved_share": 0.98761}`)
	const marker = "<!-- results: rush | save_p99_ms=slowest_save saved_share -->\n"
	document := write("page.md", "before\n"+marker+"old\n<!-- end -->\nafter\n")
	want := "before\n" + marker + "| at `0123456` | runs | slowest save | `saved_share` |\n|---|---|---|---|\n" +
		"| `rush` | 2, **1 failed** | 2,030 | 0.9876 |\n<!-- end -->\nafter\n"
	err := run(dir, []string{document})
	if got, _ := os.ReadFile(document); err != nil || string(got) != want {
		t.Errorf("it wrote %q: %v", got, err)
	}

	for _, missing := range []string{"mob | saved_share", "rush | wait_max"} {
		if run(dir, []string{write("other.md", "<!-- results: "+missing+" -->\n<!-- end -->")}) == nil {
			t.Errorf("it made a table of %s", missing)
		}
	}
	for _, build := range []string{"v0.0.0-1-ba9876543210", "v0.0.0-1-0123456789ab+dirty", "devel"} {
		write("rush.3/report.json", `{"build": "`+build+`", "ok": true, "save_p99_ms": 1, "saved_share": 1}`)
		if run(dir, []string{document}) == nil {
			t.Errorf("it took a report of build %s", build)
		}
	}
}
