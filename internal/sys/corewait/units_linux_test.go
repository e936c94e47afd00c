package corewait

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
)

// numberIn is what the group of a pattern finds in a file of deploy.
func numberIn(t *testing.T, file, pattern string) float64 {
	t.Helper()
	text, err := os.ReadFile("../../../deploy/" + file)
	found := regexp.MustCompile(pattern).FindSubmatch(text)
	if found == nil {
		t.Fatalf("%s has no %s (%v)", file, pattern, err)
	}
	number, err := strconv.ParseFloat(string(found[1]), 64)
	if err != nil {
		t.Fatal(err)
	}
	return number
}

func TestTheUnitsOfReplicasAndValidatorsGivePriority(t *testing.T) {
	for _, unit := range []string{"kestrel-replica.service", "kestrel-validator.service"} {
		if numberIn(t, unit, `\nSlice=-\.slice\nCPUWeight=(\d+)\n`) != 10_000 || numberIn(t, unit, `\nNice=(\S+)\n`) != -19 {
			t.Errorf("%s does not give the priority that the runbook states", unit)
		}
	}
}

// meanWaitBeside runs a busy loop on one core beside twenty that are so many nice levels behind it.
func meanWaitBeside(t *testing.T, behind int) (mean time.Duration) {
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		t.Fatal(err)
	}
	core := 0
	for !cores.IsSet(core) {
		core++
	}
	var last *exec.Cmd
	for _, nice := range append(slices.Repeat([]int{behind}, 20), 0) {
		loop := exec.Command("taskset", "-c", strconv.Itoa(core), "nice", "-n", strconv.Itoa(nice), "sh", "-c", "while :; do :; done")
		if err := loop.Start(); err != nil {
			t.Fatal(err)
		}
		defer loop.Wait()         //nolint:errcheck // It is killed.
		defer loop.Process.Kill() //nolint:errcheck // It fails only if the loop has ended.
		last = loop
	}
	time.Sleep(3 * time.Second)
	waits := new(Total).Update(ByThread(last.Process.Pid))
	return waits.Time / time.Duration(max(waits.Count, 1))
}

func TestBusyLoopsRaiseTheAlertAndTheUnitsPriorityShortensTheWait(t *testing.T) {
	needs.Time(t)
	limit := time.Duration(numberIn(t, "alerts.yml", `kestrel_core_wait_seconds_count\[\w+\]\) > (\S+)`) * float64(time.Second))
	equal, ahead := meanWaitBeside(t, 0), meanWaitBeside(t, -int(numberIn(t, "kestrel-replica.service", `\nNice=(\S+)\n`)))
	if t.Logf("the mean wait is %s at equal priority, and %s with the unit's", equal, ahead); equal <= limit || ahead > equal/5 {
		t.Errorf("the alert's limit is %s", limit)
	}
}
