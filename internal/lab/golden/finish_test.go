package golden

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

// running is a stored cluster that today's program runs, on real processes.
type running struct {
	Stored
	*cluster.Cluster
	t       *testing.T
	ctx     context.Context
	program string
	ledger  *client.Client
	moving  []string // the fields of stored answers that change as the chain goes on
}

// program is $KESTREL, or else a build of this tree.
func program(t *testing.T) string {
	path := os.Getenv("KESTREL")
	if path == "" {
		path = filepath.Join(t.TempDir(), "kestrel")
		if out, err := exec.Command("go", "build", "-o", path, "../../../cmd/kestrel").CombinedOutput(); err != nil {
			t.Fatalf("building: %v\n%s", err, out)
		}
	}
	return path
}

// hangLimit only ends a test that is stuck. The longest waits out a notice and several windows, some 1,500 blocks, which a crowded machine makes slowly.
const hangLimit = 15 * time.Minute

// open moves the stored cluster to free ports, and changes nothing else in its settings.
func open(t *testing.T, s Stored, program string) *running {
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	settings, err := filepath.Glob(s.Path("cluster/*/config.toml"))
	must(t, err)
	lists, err := filepath.Glob(s.Path("cluster/*/credentials", witness.ListFile))
	must(t, err)
	moved := map[string]string{}
	for _, path := range slices.Concat(settings, lists, []string{s.Path("cluster/cluster.json")}) {
		text, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(text, func(addr []byte) []byte {
			if moved[string(addr)] == "" {
				free, err := ports.Take(1)
				must(t, err)
				moved[string(addr)] = free[0]
			}
			return []byte(moved[string(addr)])
		}), 0))
	}
	r := &running{Stored: s, t: t, program: program, moving: []string{"cursor", "resume", "stretches"}}
	r.Cluster, err = cluster.Open(s.Path("cluster"))
	must(t, err)
	for _, d := range r.Daemons() {
		d.Program = program
		t.Cleanup(d.Kill)
	}
	var cancel func()
	r.ctx, cancel = context.WithTimeout(t.Context(), hangLimit)
	t.Cleanup(cancel)
	r.ledger, err = client.Dial(cluster.Addrs(r.Replicas))
	must(t, err)
	t.Cleanup(r.ledger.Close)
	return r
}

func (r *running) await(what string, done func() bool) {
	r.t.Helper()
	for !done() {
		select {
		case err := <-r.Crashes():
			r.t.Fatal(err)
		case <-r.ctx.Done():
			r.t.Fatalf("gave up waiting for %s", what)
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// command runs kestrel as the stored user.
func (r *running) command(args ...string) (string, error) {
	cmd := exec.CommandContext(r.ctx, r.program, args...)
	cmd.Dir = r.Dir
	cmd.Env = append(cluster.Environment(), "HOME="+r.Path("home"), "XDG_STATE_HOME="+r.Path("home/.local/state"), "KESTREL_KEY=user/user.key",
		"KESTREL_REPLICAS="+strings.Join(cluster.Addrs(r.Replicas), ","), "KESTREL_WATCHERS="+r.Watchers[0].API)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (r *running) run(args ...string) string {
	r.t.Helper()
	out, err := r.command(args...)
	if err != nil {
		r.t.Fatalf("kestrel %v: %v\n%s", args, err, out)
	}
	return strings.TrimSpace(out)
}

// depositACent lets an epoch close. A watcher that is short of a core rightly does not vouch or answer for a while, so it waits for that.
func (r *running) depositACent() {
	r.t.Helper()
	r.await("the watcher to vouch for a deposit, and accept it", func() bool {
		out, err := r.command("deposit", "0.01", "--anew")
		if err != nil && !watcherIsLate.MatchString(out) {
			r.t.Fatalf("a deposit: %v\n%s", err, out)
		}
		return err == nil
	})
}

var watcherIsLate = regexp.MustCompile(`(?s)no watcher (vouches|says whether).*(deadline.exceeded|executes blocks too late|cannot reach the ledger|heard no block|catching up with the ledger)`)

// rerunStopped repeats the command with no name that was stopped. It exits 3 if the stored order is what made the payment.
func (r *running) rerunStopped() {
	r.t.Helper()
	out, err := r.command("withdraw", "60", "--to", r.Stopped.String())
	if err != nil && !strings.Contains(out, "An equal move is saved already: a withdrawal of $60.00") {
		r.t.Fatalf("the stopped withdrawal: %v\n%s", err, out)
	}
}

// awaitWhole waits until a replica has read all of its disk twice, and fails if it took any of it for damage.
func (r *running) awaitWhole(i int, excused uint64) (disk *api.Disk) {
	r.t.Helper()
	r.await(fmt.Sprint("the scrubs of replica ", i+1), func() bool {
		answer, err := r.ledger.Pin(i).Replica(r.ctx)
		disk = answer.GetDisk()
		return err == nil && disk.GetScrubs() >= 2 && !disk.Lost
	})
	if disk.DamageFound > excused {
		r.t.Errorf("replica %d took some of its disk for damage: %v", i+1, disk)
	}
	return disk
}

// expectAnswers puts the stored questions to some daemons. An answer may have gained fields, and must have kept the rest.
func (r *running) expectAnswers(of string, daemons ...*cluster.Daemon) {
	r.t.Helper()
	file, err := os.ReadFile(r.Path("answers.jsonl"))
	must(r.t, err)
	asked := 0
	for lines := json.NewDecoder(bufio.NewReader(bytes.NewReader(file))); lines.More(); {
		var stored struct {
			Of, Call string
			Question json.RawMessage
			Answer   any
		}
		must(r.t, lines.Decode(&stored))
		if stored.Of != of {
			continue
		}
		for _, d := range daemons {
			asked++
			got := r.ask(d, stored.Call, stored.Question)
			if where := r.differs(stored.Answer, got); where != "" {
				r.t.Errorf("%s answers %s %s otherwise, at %s", d.Name, stored.Call, stored.Question, where)
			}
		}
	}
	if asked == 0 {
		r.t.Errorf("no answers of a %s are stored", of)
	}
}

func (r *running) ask(d *cluster.Daemon, call string, question []byte) (answer any) {
	r.await(fmt.Sprintf("%s to answer %s %s", d.Name, call, question), func() bool {
		response, err := http.Post(d.URL()+"/kestrel.v1."+call, "application/json", bytes.NewReader(question))
		must(r.t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		must(r.t, err)
		return response.StatusCode != http.StatusServiceUnavailable && json.Unmarshal(body, &answer) == nil
	})
	return answer
}

// differs says where a later answer fails to keep an earlier one, or is empty. A list may have grown at its end.
func (r *running) differs(was, is any) string {
	switch was := was.(type) {
	case map[string]any:
		fields, _ := is.(map[string]any)
		for name, value := range was {
			if where := r.differs(value, fields[name]); where != "" && !slices.Contains(r.moving, name) {
				return "." + name + where
			}
		}
	case []any:
		items, _ := is.([]any)
		if len(items) < len(was) {
			return fmt.Sprintf(": %d items, which were %d", len(items), len(was))
		}
		for i, value := range was {
			if where := r.differs(value, items[i]); where != "" {
				return fmt.Sprintf("[%d]%s", i, where)
			}
		}
	default:
		if was != is {
			return fmt.Sprintf(": %v, which was %v", is, was)
		}
	}
	return ""
}

func (r *running) expectBalances(want map[chain.Key]uint64) {
	r.t.Helper()
	for key, cents := range want {
		answer, err := r.ledger.Account(r.ctx, key)
		must(r.t, err)
		if answer.Account.Balance != cents {
			r.t.Errorf("%s holds %d cents, want %d", key, answer.Account.Balance, cents)
		}
	}
}

func (r *running) status() *api.StatusResponse {
	status, err := r.ledger.Status(r.ctx)
	must(r.t, err)
	return status
}

func (r *running) expectDefended(number uint64) {
	r.t.Helper()
	r.await(fmt.Sprint("the record of epoch ", number), func() bool { return r.status().RecordedEpoch >= number })
	r.expectWon(number)
}

func (r *running) expectWon(number uint64) {
	r.t.Helper()
	answer, err := r.ledger.Epoch(r.ctx, number)
	must(r.t, err)
	if e := answer.Epoch; e.Claimant != r.Defender.String() || e.Claims < 2 {
		r.t.Fatalf("the honest seat is %s, and epoch %d ended as %v", r.Defender, number, e)
	}
}

func (r *running) startAll() {
	r.t.Helper()
	for _, d := range slices.Concat(r.Witnesses, r.Validators, r.Watchers, r.Providers, r.Replicas) {
		must(r.t, d.Start())
	}
}

// expectBackupOpens puts the backup in a replica's place as it is, and brings a copy of it up to date.
func (r *running) expectBackupOpens() {
	r.t.Helper()
	restored := r.Replicas[4]
	restored.Kill()
	must(r.t, os.RemoveAll(restored.Data()))
	must(r.t, os.CopyFS(restored.Data(), os.DirFS(r.Path("backup"))))
	must(r.t, r.Start(r.ctx, []*cluster.Daemon{restored}))
	r.awaitWhole(4, 0)
	r.expectAnswers("replica", restored)
	r.run("backup", "--genesis", "cluster/genesis", r.Replicas[0].Data(), "backup")
}

func TestGoldenClustersFinishTheirDisputes(t *testing.T) {
	needs.Time(t)
	program := program(t)
	forEachRelease(t, func(t *testing.T, s Stored) {
		r := open(t, s, program)
		var unsalted uint64 // An index from before salts looks like one that has lost its salt. It is built again from the blocks.
		if _, err := os.Stat(s.Path("cluster/replica1/data/archive/index/salt")); err != nil {
			unsalted = 1
		}
		r.startAll()
		must(t, r.AwaitReady(r.ctx, r.Daemons()))
		r.expectAnswers("replica", r.Replicas[0], r.Replicas[2], r.Replicas[3], r.Replicas[4])
		r.expectAnswers("watcher", r.Watchers[0], r.Providers[0])

		// Each of these repeats a stored command, and must pay nothing.
		r.rerunStopped()
		want := map[chain.Key]uint64{s.Disputed: 41_00, s.Stopped: 61_00, s.Named: 1_00}
		if s.References {
			r.run("withdraw", "70", "--to", s.Named.String(), "--reference", "row-17")
			want[s.Named] += 70_00
		}
		// This one is new, and is disputed in its turn.
		r.run("withdraw", "5", "--to", s.Named.String())
		want[s.Named] += 5_00
		var seatPorts []string
		for _, d := range r.Replicas {
			seatPorts = append(seatPorts, d.SeatPort)
		}
		r.run("attack", "--genesis", "cluster/genesis", "--seat-ports", strings.Join(seatPorts, ","), "--epoch", fmt.Sprint(s.Epoch+1),
			"--members", "2", "--claims", "4", "--lies", "4", "--lie-at", "withdrawal,uniform", "--lie-kind", "steal", "--cores", "1")
		r.expectDefended(s.Epoch)
		r.expectDefended(s.Epoch + 1)
		r.expectBalances(want)

		for i := range r.Replicas {
			if pruned := r.awaitWhole(i, unsalted).Floor > 1; pruned != (i == 1) {
				t.Errorf("replica %d has pruned: %t", i+1, pruned)
			}
		}
		for _, d := range r.Daemons() {
			// A replica is not ready while its probes are late, as on a crowded machine they can be at any one moment.
			r.await(d.Name+" to be ready at the end", func() bool { return d.Ready(r.ctx) })
		}

		r.expectBackupOpens()
	})
}
