package main

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

// The runbook's lines and the unit's command are run as they are written, but in the test's directory and as its user.
func TestFoundChangesNothingOnAChainThatHasRunUnderItsUnit(t *testing.T) {
	term := startChain(t)
	here := strings.NewReplacer("sudo -u kestrel ", "", "sudo ", "", "/usr/local/bin/", "", "/etc/", term.dir+"/etc/", "/var/", term.dir+"/var/")
	lines := func(file, pattern string) (script string) {
		text, err := os.ReadFile("../../" + file)
		must(t, err)
		for _, match := range regexp.MustCompile("(?m)"+pattern).FindAllStringSubmatch(string(text), -1) {
			script += here.Replace(match[1]) + "\n"
		}
		return script
	}
	first := term.chain.Replicas[0]
	first.Kill()
	term.run("rm -r replica1/data && mkdir etc && cp -r replica1 etc/kestrel\n" + lines("docs/runbook/settings.md", `^    (sudo sed .*/etc/kestrel/config.toml.*)$`))
	term.run(strings.TrimSpace(lines("deploy/kestrel-replica.service", `^ExecStart=(.*)$`))+` 2>log &
		trap "kill $!; wait" EXIT
		until kestrel pay $(kestrel key show owner1.key) 1 --replicas `+first.API+`; do kill -0 $! || exit 1; sleep 0.1; done
		kestrel found --authority-key authority.key`, "has begun already")
	term.run("test -d var/lib/kestrel/ledger/archive")
}
