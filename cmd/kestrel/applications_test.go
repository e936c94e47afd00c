package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

func TestTheGuideGoesFromAnEmptyFileToADeployedApplication(t *testing.T) {
	followGuide(t, "applications.md")
}

func TestTheGuideGoesFromAnEmptyFileToVersionTwo(t *testing.T) { followGuide(t, "raw-guests.md") }

// followGuide runs a page's shell blocks against a real devnet. They must print the blocks that follow them.
func followGuide(t *testing.T, name string) {
	needs.Time(t)
	for _, program := range []string{"riscv64-unknown-elf-gcc", "curl", "jq"} {
		needs.Program(t, program)
	}
	t.Parallel()
	page, err := os.ReadFile("../../docs/" + name)
	must(t, err)
	var script, want string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```|```text\n(.*?)```|    (kestrel devnet[^\n]*)").FindAllStringSubmatch(string(page), -1) {
		if script, want = script+block[1], want+block[2]; block[3] != "" {
			script += fmt.Sprintf(inAnotherTerminal, block[3])
		}
	}
	repository, err := filepath.Abs("../..")
	must(t, err)
	term := withKestrelInstalled(t)
	term.env = append(term.env, "REPO="+repository)
	if got := term.run(script); got != strings.TrimSpace(want) {
		t.Fatalf("the guide prints\n%s\nbut says\n%s", got, want)
	}
}

func withKestrelInstalled(t *testing.T) *terminal {
	program, err := os.Executable()
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	term := &terminal{t: t, ctx: ctx, dir: t.TempDir()}
	must(t, os.Symlink(program, filepath.Join(term.dir, "kestrel")))
	term.env = append(os.Environ(), "PATH="+term.dir+":"+os.Getenv("PATH"), "XDG_STATE_HOME="+term.dir)
	return term
}

// The ports lie below those that the system hands out. If one is taken, the devnet ends at once, and others are tried.
const inAnotherTerminal = `for port in {22401..22491..10}; do
	timeout 170 %s --port $port >devnet.out & devnet=$!
	while kill -0 $devnet && ! grep -qs export devnet.out; do sleep 0.1; done
	grep -q export devnet.out && break
done
trap 'kill $devnet; wait' EXIT
eval "$(grep export devnet.out)"
`
