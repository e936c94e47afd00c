// Package outside holds the outside check, which is written in Python. This file has `go test` run the check's own tests.
package outside

import (
	"os/exec"
	"testing"
)

func TestTheCrowdTakesNoTimeFromTheTimedClient(t *testing.T) { python(t, "crowd_test.py") }

func TestAWaitGoesOnAfterALapse(t *testing.T) { python(t, "faults_test.py", "UntilTest") }

func TestOnlyBlocksWhoseEveryCopyWasDestroyedAreGivenUp(t *testing.T) {
	python(t, "faults_test.py", "LastCopiesTest")
}

func TestOnlyRestartsOfAMajorityAreAnOutage(t *testing.T) { python(t, "faults_test.py", "OutageTest") }

func TestAForgedPageIsJudgedByTheEpochThatItNames(t *testing.T) {
	python(t, "judge_test.py", "ForgedPageTest")
}

func TestTheJudgeIsStrictWithPrunedOrdersAndOvertakenForecasts(t *testing.T) {
	python(t, "judge_test.py", "PlantingTest", "ForecastTest")
}

func TestOnlyAHoldWithACauseLengthensANotice(t *testing.T) { python(t, "judge_test.py", "HoldTest") }

func TestOnlyABareHeightFromAfterAnOutageMayBeRefused(t *testing.T) {
	python(t, "judge_test.py", "CursorTest")
}

func TestANodeMayVouchOnlyForWhatIsChecked(t *testing.T) { python(t, "judge_test.py", "VouchTest") }

func TestAMendedReplicaIsAskedAgainButMustAnswer(t *testing.T) {
	python(t, "faults_test.py", "ViewTest")
}

func TestABackupIsMendedOnlyIfEveryBlockReadsBack(t *testing.T) {
	python(t, "upkeep_test.py", "MendingTest")
}

func TestBallastGivesGamesNoMoreThanTheirReserve(t *testing.T) {
	python(t, "upkeep_test.py", "BallastTest")
}

func TestAnIncompleteRecordIsNoPass(t *testing.T) { python(t, "check_test.py") }

func python(t *testing.T, file string, classes ...string) {
	said, err := exec.CommandContext(t.Context(), "python3", append([]string{"-B", file}, classes...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, said)
	}
}
