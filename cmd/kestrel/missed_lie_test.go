package main

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// While a provider and a watcher are down, a lie wins that gives one account another's money, and
// its state is recorded. They start from that state, and only their checks can find it false (bug 205).
func TestNodesThatMissedALieNeitherBuyNorAnswerBeforeTheyFindIt(t *testing.T) {
	term := startHourlyChainWith(t, func(p *setup.Plan) { p.Capital = capital })
	nodes := []*cluster.Daemon{term.chain.Providers[0], term.chain.Watchers[0]}
	for _, d := range nodes {
		term.awaitFile(filepath.Join(d.Data(), "checked-state"))
		d.Kill()
	}
	term.chain.Validators[0].Kill()
	g, err := genesisdir.Read(filepath.Join(term.dir, setup.GenesisDir))
	must(t, err)
	start, _, err := machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	must(t, err)
	const thief, loot = 100, 200
	lie := start.Clone()
	lie.Write(abi.Balances+8*thief, []byte{loot})
	term.run("kestrel deposit 5 --watchers=") // This keeps the escrow large enough for the lie.
	term.recordFalsely(g, lie)

	for _, d := range nodes {
		must(t, d.Start())
		watcher, provider := client.DialWatcher(d.API), client.DialProvider(d.API)
		defer watcher.Close()
		defer provider.Close()
		for ; ; time.Sleep(2 * time.Millisecond) {
			must(t, term.ctx.Err())
			status, _ := watcher.Status(term.ctx)
			if strings.Contains(status.GetAlarm(), "confirmed a false claim") {
				break
			}
			if status.GetReady() {
				t.Errorf("%s says that it is ready", d.Name)
			}
			if answer, _ := provider.Quote(term.ctx, g.ID(), thief, loot); answer.GetQuote() != nil {
				t.Errorf("%s offers to buy what the lie stole", d.Name)
			}
			if answer, _ := watcher.Balance(term.ctx, g.ID(), thief); answer.GetBalance() > 0 {
				t.Errorf("%s says that the thief has %d cents", d.Name, answer.Balance)
			}
			if t.Failed() {
				return
			}
		}
	}
}

// recordFalsely has the validator's key claim that the first epoch ends in some state, and supply that until it is recorded.
func (term *terminal) recordFalsely(g *genesis.Genesis, lie *machine.State) {
	// The epoch has one deposit, which the lie accepts.
	lie.Write(abi.Outbox+abi.FirstDepositRecord*abi.RecordSize, chain.Record{Status: abi.Accepted}.Append(nil, 1))
	records, path := lie.Page(chain.FirstDepositPage)
	page := chain.PayPage{Epoch: 1, Number: chain.FirstDepositPage, Page: &records, Path: path}
	claim, index := overlay.BlankClaim(g.Constants, 1, lie.Root()), lie.Index()
	supply := map[parts.ID][]byte{parts.IndexOf(lie.Root()): index.Encode()}
	for _, e := range index.Entries {
		supply[e.ID()] = lie.Part(e.Place)
	}
	config := seat.Config{
		Secret: term.secret("validator1/validator.key"), Owner: chain.KeyOf(term.secret("owner1.key")), Chain: g.ID(), Authority: g.Authority,
		Oracle: func(_ context.Context, q seatwire.Question) seatwire.Answer {
			if q.Move == chain.NameOf(claim) {
				return chain.AppendMove(nil, claim)
			}
			if q.Move == chain.NameOf(page) {
				return chain.AppendMove(nil, page)
			}
			return supply[q.Part]
		},
	}
	for _, r := range term.chain.Replicas {
		config.Ports = append(config.Ports, r.SeatPort)
	}
	liar := seat.New(config)
	ctx, stop := context.WithCancel(term.ctx)
	defer stop()
	go liar.Run(ctx)
	for backed := false; ; {
		news, changed := liar.News()
		standing := news.Newest.Standing
		if standing.Open.Epoch > 1 && standing.RecordedEpoch() == 1 {
			return
		}
		if !backed && standing.Stage == chain.Disputing {
			backed = true
			liar.Back(seatwire.BackClaim(standing, g.Constants.TraceBits, claim.Span))
		}
		select {
		case <-changed:
		case <-ctx.Done():
			term.t.Fatalf("the lie was never recorded: %+v", standing)
		}
	}
}

// A pipe that nobody writes to stands in for a disk that hangs in reads. The wait for the check must not be endless.
func TestAWatcherServesThoughItsCheckedStateCannotBeRead(t *testing.T) {
	term := startHourlyChain(t)
	watcher := term.chain.Watchers[0]
	term.awaitFile(filepath.Join(watcher.Data(), "checked-state"))
	watcher.Kill()
	term.run("kestrel deposit 5 --watchers=; cd " + watcher.Data() + "; rm checked-state; mkfifo checked-state")
	term.awaitRecord(1)
	must(t, term.chain.Start(term.ctx, term.chain.Watchers))
	term.run("kestrel balance", "$1,000,005.00")
}

// A lie wins the first epoch, and the bridge goes on from it for two more. Then a validator and a watcher start on
// empty disks, and every replica has been restarted, so that all which they need must come from the archives (bug 26).
func TestNodesWithEmptyDisksFindALieThatWonLongAgo(t *testing.T) {
	term := startHourlyChain(t)
	validator, watcher := term.chain.Validators[0], term.chain.Watchers[0]
	validator.Kill()
	watcher.Kill()
	g, err := genesisdir.Read(filepath.Join(term.dir, setup.GenesisDir))
	must(t, err)
	start, _, err := machine.Genesis(g.Guest, g.Balances(), g.AssetTable()...)
	must(t, err)
	lie := start.Clone()
	lie.Write(abi.Balances+8*100, []byte{200})
	term.run("kestrel deposit 5 --watchers=")
	term.recordFalsely(g, lie)
	must(t, validator.Start())
	for epoch := 2; epoch <= 3; epoch++ {
		term.run("kestrel deposit 1 --anew --watchers=")
		term.awaitRecord(epoch)
	}
	validator.Kill()
	for _, r := range term.chain.Replicas {
		r.Kill()
	}
	must(t, term.chain.Start(term.ctx, term.chain.Replicas))

	for d, alarmFile := range map[*cluster.Daemon]string{validator: "alarm", watcher: "false-claim"} {
		must(t, os.RemoveAll(d.Data()))
		must(t, d.Start())
		term.awaitStatus(d, func(s *api.WatcherStatus) bool { return strings.Contains(s.GetAlarm(), "epoch 1 ends in") })

		// Its operator can clear that alarm for good, and it then says that it has not checked all.
		term.awaitFile(filepath.Join(d.Data(), alarmFile))
		must(t, d.Stop())
		must(t, os.Remove(filepath.Join(d.Data(), alarmFile)))
		must(t, d.Start())
		term.run(`until grep -q "takes a state on the ledger's word" ` + d.Log + `; do sleep 0.1; done`)
		term.awaitStatus(d, func(s *api.WatcherStatus) bool { return s.GetReady() && s.GetTrustedEpoch() == 3 })
	}
}

func TestNodesWithEmptyDisksEndUpTakingNothingOnTrust(t *testing.T) {
	term := startHourlyChain(t)
	for epoch := 1; epoch <= 3; epoch++ {
		term.run("kestrel deposit 1 --anew --watchers=")
		term.awaitRecord(epoch)
	}
	for _, d := range []*cluster.Daemon{term.chain.Validators[0], term.chain.Watchers[0]} {
		d.Kill()
		must(t, os.RemoveAll(d.Data()))
		must(t, d.Start())
		term.awaitStatus(d, func(s *api.WatcherStatus) bool { return s.GetReady() && s.GetTrustedEpoch() == 0 })
	}
}

func (term *terminal) awaitStatus(d *cluster.Daemon, wanted func(*api.WatcherStatus) bool) {
	node := client.DialWatcher(d.API)
	defer node.Close()
	for ; ; time.Sleep(20 * time.Millisecond) {
		status, _ := node.Status(term.ctx) // It may not be listening yet.
		if wanted(status) {
			return
		}
		if term.ctx.Err() != nil {
			term.t.Fatalf("%s never said what was awaited", d.Name)
		}
	}
}
