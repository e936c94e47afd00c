package main

import (
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon/daemontest"
)

func TestAWatcherThatHasLostItsDiskCatchesUpThoughAReplicaHangs(t *testing.T) {
	term := startHourlyChain(t)
	watcher := term.chain.Watchers[0]
	overdraft := func() string {
		return anID.FindString(term.run("kestrel transfer $(kestrel key show $KESTREL_KEY) 2000000 --anew --watchers="))
	}
	awaitRecord := func(epoch int) {
		term.run(fmt.Sprintf("until (( $(kestrel status --json | jq -r '.recorded_epoch // 0') >= %d )); do sleep 0.1; done", epoch))
	}
	first := overdraft()
	awaitRecord(1)
	second := overdraft()
	awaitRecord(2)

	// After a crash it has the verdicts of the older epoch on its disk, and those of the newer in the state.
	watcher.Kill()
	must(t, term.chain.Start(term.ctx, term.chain.Watchers))
	for _, id := range []string{first, second} {
		term.run("kestrel status "+id+" || true", "held less than the amount", "is confirmed")
	}

	// With the validator dead, epoch 3 stays closed, and epoch 4 open.
	term.chain.Validators[0].Kill()
	term.run("kestrel withdraw 25 --watchers=")
	term.run("until (( $(kestrel status --json | jq -r .open_epoch) == 4 )); do sleep 0.1; done; kestrel withdraw 5 --watchers=")
	last := overdraft()
	watcher.Kill()
	must(t, os.RemoveAll(watcher.Data()))
	term.chain.Replicas[2].Pause()
	defer term.chain.Replicas[2].Resume()
	must(t, term.chain.Start(term.ctx, term.chain.Watchers))
	term.run("kestrel status "+last+" || true", "held less than the amount", "unconfirmed")
	term.run("kestrel status "+second+" || true", "held less than the amount")
	term.awaitVerdict(first, "held less than the amount", "is confirmed") // It has executed the chain again from the genesis.
	term.run("kestrel balance", "$999,970.00", "$1,000,000.00")
}

// No file of verdicts can be made, and the watcher is killed with those of two epochs in its memory. It then misses a third (bug 186).
func TestAWatcherWorksOutAgainTheVerdictsThatItLostOrMissed(t *testing.T) {
	term := startHourlyChain(t)
	watcher := term.chain.Watchers[0]
	term.awaitFile(filepath.Join(watcher.Data(), "checked-state"))
	obstacle := filepath.Join(watcher.Data(), "verdicts")
	must(t, os.WriteFile(obstacle, nil, 0o600))
	var ids []string
	for epoch := 1; epoch <= 4; epoch++ {
		id := anID.FindString(term.run("kestrel transfer $(kestrel key show $KESTREL_KEY) 2000000 --anew --watchers="))
		term.awaitRecord(epoch)
		if epoch <= 2 {
			term.run("kestrel status "+id+" || true", "held less than the amount", "is confirmed")
		}
		if epoch == 2 {
			watcher.Kill()
		}
		ids = append(ids, id)
	}
	must(t, os.Remove(obstacle))
	must(t, term.chain.Start(term.ctx, term.chain.Watchers))
	for _, id := range ids {
		term.awaitVerdict(id, "held less than the amount", "is confirmed")
	}
}

// awaitVerdict waits while the watcher is unavailable, and then wants some words in its last word on an overdraft.
func (term *terminal) awaitVerdict(id string, want ...string) {
	term.run(`until said=$(kestrel status `+id+` 2>&1); grep -qE 'held less|was running then' <<<"$said"; do sleep 0.1; done; echo "$said"`, want...)
}

// A validator that was away needs them to check the recorded state (bug 26).
func TestReplicasServeTheRecordedEpochsMessagesThoughTheNextHasClosed(t *testing.T) {
	term := startHourlyChain(t)
	term.run("kestrel deposit 1 --watchers=")
	term.awaitRecord(1)
	term.chain.Validators[0].Kill()
	term.run("kestrel deposit 2 --watchers=; until (( $(kestrel status --json | jq -r .open_epoch) == 3 )); do sleep 0.1; done")
	term.run("kestrel deposit 3 --watchers=")
	answer, err := term.ledger().Epoch(term.ctx, 1)
	must(t, err)
	inbox := chain.Inbox{Epoch: 1, Messages: answer.Epoch.Messages}
	must(t, inbox.Root.UnmarshalText([]byte(answer.Epoch.Inbox)))

	term.chain.Replicas[0].Kill()
	must(t, term.chain.Start(term.ctx, term.chain.Replicas[:1]))
	for _, replica := range term.chain.Replicas[:2] {
		one, err := client.Dial([]string{replica.API})
		must(t, err)
		defer one.Close()
		must(t, partclient.Over(one.Parts()).Inbox(term.ctx, inbox, 0, func([]chain.Hash) error { return nil }))
	}
}

func (term *terminal) awaitFile(path string) {
	term.run(fmt.Sprintf("until [ -e '%s' ]; do sleep 0.05; done", path))
}

func (term *terminal) awaitRecord(epoch int) {
	term.run(fmt.Sprintf("until (( $(kestrel status --json | jq -r '.recorded_epoch // 0') >= %d )); do sleep 0.1; done", epoch))
}

// awaitFrozen returns once every thread of a paused daemon has stopped. A signal to stop
// waits for one thread to be given a core, and until then the others run on and answer calls.
func (term *terminal) awaitFrozen(d *cluster.Daemon) {
	term.run(fmt.Sprintf(`while grep -qP '^State:\s+[RS]' /proc/%d/task/*/status; do sleep 0.01; done`, d.PID()))
}

func TestAWatcherThatIsCutOffGivesNoAnswerAndWaitsInNoTurn(t *testing.T) {
	term := startWithProviders(t)
	term.run("kestrel deposit 1")
	status, err := term.ledger().Status(term.ctx)
	must(t, err)
	for _, replica := range term.chain.Replicas {
		replica.Pause()
		defer replica.Resume()
	}
	for _, replica := range term.chain.Replicas {
		term.awaitFrozen(replica)
	}
	addr := term.chain.Watchers[0].API
	if b, err := client.DialWatcher(addr).Balance(term.ctx, status.ChainID(), 0); err == nil {
		t.Errorf("it could not know that this was current: %v", b)
	}
	samples := daemontest.Samples{"chain": status.Chain, "epoch": 1, "key": chain.Key{1}, "length": 8, "app": chain.Hash{1}}
	samples["FeedRequest"] = daemontest.Samples{"chain": status.Chain, "key": chain.Key{1}}
	for _, addr := range []string{addr, term.chain.Providers[0].API, term.chain.Validators[0].API} {
		new(daemontest.Stranger).CallEveryProcedure(t, addr, 20, samples, "/", "/wallet", "/readyz", "/explorer/overview")
		new(daemontest.Stranger).ExpectNoneStuck(t, addr)
	}
}

// kestrel init would refuse this guest, but a real bug can be rare enough to pass its trial.
func TestAWatcherRaisesTheAlarmWhenTheGuestMakesMoney(t *testing.T) {
	needs.RealClock(t)
	t.Parallel()
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	addrs, err := ports.Take(5)
	must(t, err)
	user, buyer := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed([]byte(strings.Repeat("b", 32)))
	layout := setup.Layout{
		Replicas: addrs[:1], Peers: addrs[1:2], SeatPorts: addrs[2:3], Watchers: addrs[3:4], Providers: addrs[4:],
	}
	layout.Keep(layout.Daemons().Providers[0].KeyFile(), buyer)
	f := setup.Founding{
		Constants: chain.Reference(), Guest: guesttest.Minting(), Trial: true,
		Users: []genesis.Account{{Key: chain.KeyOf(user), Ledger: 500, Kestrel: 500}}, Providers: []genesis.Account{{Key: chain.KeyOf(buyer), Ledger: 500}},
	}
	f.Constants.BlockTime = chain.Duration(100 * time.Millisecond)
	f.Authority, err = layout.Certify()
	must(t, err)
	g, err := f.Genesis()
	must(t, err)
	dir := t.TempDir()
	must(t, setup.Write(dir, g, layout))
	nodes, err := cluster.Open(dir)
	must(t, err)
	t.Cleanup(func() { must(t, nodes.Stop()) })
	must(t, nodes.Start(t.Context(), nodes.Daemons()))

	watcher := client.DialWatcher(addrs[3])
	if status, err := watcher.Status(t.Context()); err != nil || status.Alarm != "" {
		t.Fatalf("before any message it says %v, %v", status, err)
	}
	ledger, err := client.Dial(layout.Replicas)
	must(t, err)
	_, err = ledger.Send(t.Context(), user, chain.Deposit{To: chain.KeyOf(user), Amount: 30})
	must(t, err)
	log := func() string {
		text, _ := os.ReadFile(filepath.Join(dir, "watcher1", "log"))
		return string(text)
	}
	for deadline := time.Now().Add(time.Minute); !strings.Contains(log(), "ALARM: the escrow does not cover Kestrel") || nodes.Providers[0].Ready(t.Context()); {
		if time.Now().After(deadline) {
			t.Fatalf("the provider still buys, or the watcher has logged only:\n%s", log())
		}
		time.Sleep(50 * time.Millisecond)
	}
	if status, err := watcher.Status(t.Context()); err != nil || !strings.Contains(status.Alarm, "owes more than the escrow holds, by $0.70") {
		t.Errorf("it says %v, %v", status, err)
	}
	if metrics := new(daemontest.Stranger).Get(t, addrs[3], "/metrics"); !strings.Contains(metrics, "\nkestrel_watcher_uncovered_cents 70\n") {
		t.Errorf("its metrics are:\n%s", metrics)
	}
}

// nginx has its default settings, and so buffers any response that does not ask it not to (bug 610).
func TestAWatcherAnswersBehindNginx(t *testing.T) {
	nginx := needs.Program(t, "nginx")
	term := startChainWith(t, func(p *setup.Plan) { p.Constants.BlockTime = chain.Duration(time.Second) })
	var ports cluster.Ports
	t.Cleanup(ports.Release)
	addrs, err := ports.Take(2)
	must(t, err)
	config := "daemon off; master_process off; pid pid; events {} http { access_log off; "
	for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		config += kind + "_temp_path " + kind + "; "
	}
	config += fmt.Sprintf("server { listen %s; location / { proxy_pass http://%s; } } }", addrs[0], term.chain.Replicas[0].API)
	must(t, os.WriteFile(filepath.Join(term.dir, "nginx.conf"), []byte(config), 0o600))
	term.run(fmt.Sprintf(`trap 'kill $(jobs -p); wait' EXIT
		%s -p . -e nginx.log -c nginx.conf >/dev/null 2>&1 &
		kestrel watcher --genesis genesis --data-dir behind --listen %[3]s --replicas %[2]s >behind.log 2>&1 &
		chain=$(kestrel status --json | jq -r .chain) inARow=0
		while ((inARow < 20)); do
			sleep 0.3
			if curl -s -m 0.8 --json '{"chain": "'$chain'", "unconfirmed": true}' %[3]s/kestrel.v1.Watcher/Balance | grep -q unconfirmed; then ((++inARow)); else inARow=0; fi
		done`, nginx, addrs[0], addrs[1]))
}
