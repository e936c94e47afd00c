// Links checks that every link in the repository's Markdown leads to a file and a heading that exist,
// and that every page which other files name exists too. It follows no link to another site.
//
//	go run -C tools ./links
package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
)

func main() {
	const root = ".."
	listed, err := exec.Command("git", "-C", root, "ls-files", "-z", "--cached", "--others", "--exclude-standard").Output()
	if err != nil {
		fmt.Fprintln(os.Stderr, "listing the repository's files:", err)
		os.Exit(2)
	}
	broken := check(os.DirFS(root), strings.FieldsFunc(string(listed), func(r rune) bool { return r == 0 }))
	for _, line := range broken {
		fmt.Println(line)
	}
	if len(broken) > 0 {
		os.Exit(1)
	}
}
