package golden

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// Each chain lost a payment in an outage of which the replicas were not told (bugs 2020 and 3002).
func TestGoldenCursorsAndReceiptsKnowTheirHistory(t *testing.T) {
	for _, release := range []Release{SwapOfEdition4, BuiltInOfEdition4, Default} {
		t.Run(release.Name, func(t *testing.T) {
			needs.Time(t)
			t.Parallel()
			r := open(t, release.Unpack(t), program(t))
			r.startAll()
			must(t, r.AwaitReady(r.ctx, r.Replicas))
			feedAfter := func(file string) (string, error) {
				cursor, err := os.ReadFile(r.Path("user", file))
				must(t, err)
				return r.command("feed", r.Payroll.String(), "--csv", "--watchers=", "--after", strings.TrimSpace(string(cursor)))
			}
			for _, file := range []string{"early.cursor", "early.resume", "command.resume"} {
				if said, err := feedAfter(file); err != nil || !strings.Contains(said, ",11.00,") {
					t.Errorf("after %s comes %v:\n%s", file, err, said)
				}
			}
			refusals := map[string]string{"unflagged.resume": "undone: ", "unflagged.cursor": ""}
			exits := map[string]int{"paid": 0, "typescript": 0, "balance": 4, "unflagged": 1}
			if release.Name == BuiltInOfEdition4.Name { // It lost another in a restore from a backup.
				refusals["lost.resume"], refusals["lost.cursor"], exits["lost"] = "undone: ", "", 1
			}
			if release == Default { // Its receipts name their history.
				exits["balance"] = 0
			}
			for file, want := range refusals {
				if said, err := feedAfter(file); err == nil || !strings.Contains(said, want) || !strings.Contains(said, "cursor") {
					t.Errorf("after %s comes %v:\n%s", file, err, said)
				}
			}

			r.run("receipt", r.Payroll.String(), "--out", "now.receipt")
			for name, want := range exits {
				said, err := r.command("verify", "user/"+name+".receipt", "--chain", r.Chain.String(), "--roster", "now.receipt")
				if exit, failed := errors.AsType[*exec.ExitError](err); failed && exit.ExitCode() != want || !failed && want != 0 {
					t.Errorf("the receipt %s gives %v, and not exit status %d:\n%s", name, err, want, said)
				}
			}
		})
	}
}
