package openbugs

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// play runs a script from the repository's root, in a network of its own, on $KESTREL or else a build of this tree.
func play(t *testing.T, bug *known.Failure, script string) {
	needs.Time(t)
	needs.Root(t)
	program := os.Getenv("KESTREL")
	if program == "" {
		program = filepath.Join(t.TempDir(), "kestrel")
		if out, err := exec.Command("go", "build", "-o", program, "../../../cmd/kestrel").CombinedOutput(); err != nil {
			t.Fatalf("building: %v\n%s", err, out)
		}
	}
	cmd := exec.CommandContext(t.Context(), "unshare", "--net", "bash", "-c", `ip link set lo up && exec bash "$0"`, "internal/lab/openbugs/testdata/"+script)
	cmd.Dir, cmd.Env = "../../..", append(os.Environ(), "KESTREL="+program)
	said, err := cmd.CombinedOutput()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 {
		bug.Errorf("%s", said)
	} else if err != nil {
		t.Fatalf("it cannot tell: %v\n%s", err, said)
	}
}

func TestADistantWatcherKeepsUp(t *testing.T) {
	play(t, known.Bug(t, 5060), "distance/far-watcher.sh")
}

func TestADistantWatcherIsSoonReadyAfterARestart(t *testing.T) {
	play(t, known.Bug(t, 5061), "distance/watcher-restart.sh")
}

func TestAWatcherOnASlowLinkStartsUnderFrequentRecords(t *testing.T) {
	play(t, known.Bug(t, 5062), "watcher/watcher-never-starts.sh")
}

func TestAFeedIsQuickBetweenDistantReplicas(t *testing.T) {
	play(t, known.Bug(t, 5063), "distance/slow-feed.sh")
}

func TestAWithdrawalByTheCommandIsQuickAtADistance(t *testing.T) {
	play(t, known.Bug(t, 5064), "distance/slow-command.sh")
}

func TestAReplacedReplicaAsksTheWitnesses(t *testing.T) {
	play(t, known.Bug(t, 5072), "operator/replaced-replica-asks-no-witness.sh")
}

func TestACutOffValidatorHidesNoAlert(t *testing.T) {
	play(t, known.Bug(t, 5073), "operator/cut-off-validator-hides-alerts.sh")
}

func TestACutOffReplicaHidesNoAlert(t *testing.T) {
	play(t, known.Bug(t, 5073), "operator/stale-replica-hides-alerts.sh")
}

func TestReplacedKeepersGetTheStateAtTheirFloorBack(t *testing.T) {
	play(t, known.Bug(t, 5074), "ledger/floor-state.sh")
}

func TestAHealthyValidatorIsReadyAllThroughABlock(t *testing.T) {
	play(t, known.Bug(t, 5075), "validator/ready-comes-and-goes.sh")
}

func TestARerunOfUnbondExitsZero(t *testing.T) {
	play(t, known.Bug(t, 5300), "seats/unbond-rerun-exits-3.sh")
}

func TestADefenderCanUnbond(t *testing.T) {
	play(t, known.Bug(t, 5302), "seats/defender-cannot-unbond.sh")
}

func TestAnAmendmentGivesAJoinerNoVeto(t *testing.T) {
	play(t, known.Bug(t, 5303), "seats/amendment-gives-a-joiner-a-veto.sh")
}

func TestAnAmendmentOfFeesDelaysNoWithdrawal(t *testing.T) {
	play(t, known.Bug(t, 5304), "seats/fee-amendment-delays-a-withdrawal.sh")
}

func TestNamingThePresentPlayingKeyMakesNoMove(t *testing.T) {
	play(t, known.Bug(t, 5305), "seats/playing-key-repeats-the-state.sh")
}

func TestWatchersFollowAReissueOfTheCertificates(t *testing.T) {
	play(t, known.Bug(t, 5340), "operator/reissued-certificates-blind-watchers.sh")
}

func TestALeaderThatCannotReachTheWitnessesHandsOver(t *testing.T) {
	play(t, known.Bug(t, 5341), "operator/leader-cut-off-from-witnesses.sh")
}

func TestAWatcherOfTheLastReleaseTakesAnUpgradedLedgersMessage(t *testing.T) {
	needs.Time(t)
	t.Setenv("OLD", needs.Release(t, needs.LastRelease))
	play(t, known.Bug(t, 5481), "seats/old-watcher-refuses-the-message.sh")
}
