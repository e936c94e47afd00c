package receipt

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// A receipt that verifies says just what one of the files says, however its text was changed.
func FuzzReceipt(f *testing.F) {
	paths, _ := filepath.Glob("testdata/*/*.json")
	var signed []map[string]string
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(text)
		if r, err := Parse(text); err == nil {
			signed = append(signed, r.Statement)
		}
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		r, err := Parse(text)
		if err != nil || VerifyAgainst(r, chainID, r) != nil {
			return
		}
		if !slices.ContainsFunc(signed, func(s map[string]string) bool { return maps.Equal(s, r.Statement) }) {
			t.Errorf("nobody signed %v", r.Statement)
		}
	})
}
