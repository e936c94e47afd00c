package main

import (
	"maps"
	"slices"
	"testing"
	"testing/fstest"
)

func TestOnlyBrokenLinksAreReported(t *testing.T) {
	const docs = "docs" // It is joined below, so that this file names no page itself.
	root := fstest.MapFS{
		"README.md": {Data: []byte("# Top\n<a id=\"own\"></a>[a](#own) [b](docs) [c](https://example.com/x) `[d](code.md)` ![e](gone.png)\n\n" +
			"| x |\n|---|\n| [f](" + docs + "/a.md#a-users-key-1) [g](" + docs + "/a.md#a-users-key-2) |\n")},
		docs + "/a.md": {Data: []byte("## A user's `key`\n## A user's `key`\n[up](../README.md#top) [out](../../README.md)\n")},
		"main.go":      {Data: []byte("// See " + docs + "/a.md, and " + docs + "/b.md.\n")},
	}
	want := []string{
		"README.md: gone.png: no such file",
		"README.md: " + docs + "/a.md#a-users-key-2: no such heading",
		docs + "/a.md: ../../README.md: no such file",
		"main.go: /" + docs + "/b.md: no such file",
	}
	if got := check(root, slices.Sorted(maps.Keys(root))); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}
