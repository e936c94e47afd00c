package main

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/internal/lab/cluster"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/setup"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/watcher/market"
)

// In these tests users call applications that take, pay, store and fail at random, while nodes fail.
// All that the users are told is recorded, and then compared with the model in puppetmodel_test.go.

func TestUsersOfApplicationsAreToldTheTruthWhileNodesFail(t *testing.T) {
	needs.Time(t)
	s := openShow(startKernel(t))
	s.deploy()
	s.play(func() {
		s.awaitBlocks(8)
		s.crash(s.leader(), false)
		s.crash(s.chain.Watchers[0], true)
		s.crash(s.chain.Validators[0], true)
		s.crash(s.chain.Providers[0], true)
		s.crash(s.leader(), true)
		s.crash(s.chain.Watchers[0], false)
	})
	s.judge()
}

func TestUsersOfApplicationsAreToldTheTruthAcrossAmendments(t *testing.T) {
	needs.Time(t)
	s := openShow(startChainWith(t, func(p *setup.Plan) {
		devnet, err := (&devnetCmd{chainFlags: chainFlags{Kernel: new(false), Set: map[string]string{"trace_bits": "28"}}}).planNew()
		must(t, err)
		p.Constants, p.Capital, p.Trial = devnet.Constants, 1000_00, new(true)
	}))
	s.play(func() { s.amend("--kernel") })
	s.approveAmendment()
	s.deploy()
	soldBefore := len(s.sold)
	s.play(func() {
		s.amend("--set move_fee=2")
		s.crash(s.chain.Watchers[0], true)
		s.crash(s.chain.Validators[0], true)
		s.amend("--kernel")
		s.awaitBlocks(8)
	})
	if s.judge(); len(s.sold) == soldBefore {
		t.Error("no provider has bought under the kernel")
	}
}

// The watcher and the providers keep their disks, and the lost applications' numbers go to others.
func TestUsersOfApplicationsAreToldTheTruthAfterARestore(t *testing.T) {
	needs.Time(t)
	s := openShow(startKernel(t))
	s.deploy()
	s.play(func() { s.awaitBlocks(12) })
	kept := slices.Clone(s.apps)
	s.whileReplicasStop(`cp -a "$data" "$data.backup"`)
	s.deploy()
	s.play(func() { s.awaitBlocks(12) })
	lost := s.apps[len(kept)]
	s.whileReplicasStop(`rm -r "$data"; mv "$data.backup" "$data"`)
	s.client, s.apps, s.told, s.sold = s.ledger(), kept, map[chain.MoveID]puppetAnswer{}, nil
	s.deploy()
	if _, err := s.client.Send(s.ctx, s.users[0], chain.Call{App: lost, Allowance: 10_000, Limit: 1}); !errors.Is(err, chain.UnknownApplication) {
		t.Errorf("a call to a lost application gives %v", err)
	}
	s.play(func() { s.awaitBlocks(30) })
	s.judge()
}

// show has some users, who have the accounts from first on, and the applications that they call.
type show struct {
	*terminal
	client   *client.Client
	watcher  *client.Watcher
	status   *api.StatusResponse // before the users had accounts
	first    uint64
	users    []ed25519.PrivateKey
	apps     []chain.AppID
	treasury ed25519.PrivateKey

	mu    sync.Mutex
	told  map[chain.MoveID]puppetAnswer // what the watcher said of a move just after it was saved
	sold  []chain.MoveID
	feeds map[chain.Key][]*api.Event // what each user has read by following its feed
	at    map[chain.Key]uint64       // and up to which block
}

func openShow(term *terminal) *show {
	needs.Program(term.t, appbuild.Compiler)
	s := &show{
		terminal: term, client: term.ledger(), watcher: client.DialWatcher(term.chain.Watchers[0].API), treasury: term.secret(setup.TreasuryKey),
		told: map[chain.MoveID]puppetAnswer{}, feeds: map[chain.Key][]*api.Event{}, at: map[chain.Key]uint64{},
	}
	var err error
	s.status, err = s.client.Status(s.ctx)
	must(s.t, err)
	s.first = uint64(s.status.Accounts)
	ctx, stop := context.WithCancel(s.ctx)
	var followers sync.WaitGroup
	s.t.Cleanup(func() { stop(); followers.Wait() })
	for range 6 {
		_, secret, _ := ed25519.GenerateKey(nil)
		key := chain.KeyOf(secret)
		for _, move := range []chain.Move{chain.Pay{To: key, Amount: 10_000_00}, chain.Deposit{To: key, Amount: 100_00}} {
			_, err := s.client.Send(s.ctx, s.treasury, move)
			must(s.t, err)
		}
		s.users = append(s.users, secret)
		followers.Go(func() { s.follow(ctx, key) })
	}
	return s
}

// follow starts again from the first block whenever a restore has undone its cursor.
func (s *show) follow(ctx context.Context, key chain.Key) {
	for ctx.Err() == nil {
		var events []*api.Event
		for page, err := range client.FollowFeed(ctx, s.watcher, key, "") {
			if _, undone := errors.AsType[*client.UndoneError](err); client.EndsFeed(err) && !undone {
				s.t.Errorf("a feed ended: %v", err)
				return
			} else if err == nil {
				s.mu.Lock()
				events = append(events, page.Events...)
				s.feeds[key], s.at[key] = events, api.PositionOf(page.Cursor).Height
				s.mu.Unlock()
			}
		}
	}
}

// deploy adds two puppets. They have room for their puppetWords, and too little to sprawl.
func (s *show) deploy() {
	source, err := filepath.Abs("testdata/puppet.c")
	must(s.t, err)
	image, err := os.ReadFile(s.run(fmt.Sprintf(`kestrel app build %q -o "$PWD/puppet.app" --json | jq -r .file`, source)))
	must(s.t, err)
	for range 2 {
		app, err := s.client.Deploy(s.ctx, s.treasury, image, 12)
		must(s.t, err)
		s.apps = append(s.apps, app)
	}
}

// play has each user send two moves at a time, so that its calls and its sales meet in a block, until a function returns.
func (s *show) play(meanwhile func()) {
	over, stop := context.WithCancel(s.ctx)
	var players sync.WaitGroup
	defer players.Wait()
	defer stop()
	for i := range 2 * len(s.users) {
		players.Go(func() {
			for over.Err() == nil {
				s.act(i / 2)
			}
		})
	}
	meanwhile()
}

func (s *show) act(user int) {
	other, amount := chain.KeyOf(s.users[rand.N(len(s.users))]), 1+rand.Uint64N(60_00)
	var move chain.Move
	switch n := rand.N(20); {
	case n < 3:
		s.sell(user, amount)
		return
	case n < 4:
		move = chain.Withdraw{To: other, Amount: amount}
	case n < 7:
		move = chain.Deposit{To: other, Amount: amount}
	case n < 8:
		_, newcomer, _ := ed25519.GenerateKey(nil)
		move = chain.Pay{To: chain.KeyOf(newcomer), Amount: 1}
	case n < 10 || len(s.apps) == 0:
		move = chain.Transfer{To: other, Amount: amount}
	default:
		move = s.randomCall(s.first + uint64(user))
	}
	// A move that fails here may still be saved. The model finds it in the blocks.
	receipt, err := s.client.Send(s.ctx, s.users[user], move)
	if err != nil || move.Kind() == chain.KindPay {
		return
	}
	if answer, err := s.answerTo(receipt.ID); err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.told[receipt.ID] = answer
	}
}

func (s *show) randomCall(from uint64) chain.Call {
	call := chain.Call{App: s.apps[rand.N(len(s.apps))], Allowance: 100_000, Limit: []uint64{0, 40_00, 90_00, math.MaxUint64}[rand.N(4)]}
	for range 1 + rand.N(10) {
		anyone := s.first + rand.Uint64N([]uint64{6, 60}[rand.N(2)]) // Some are opened later, and some never.
		row := [][]uint64{
			{puppetTake, from, rand.Uint64N(50_00)}, {puppetTake, anyone, 1}, {puppetPay, anyone, rand.Uint64N(30_00)},
			{puppetStore, rand.Uint64N(puppetWords), rand.Uint64()}, {puppetEmit, anyone, rand.Uint64()},
		}[rand.N(5)]
		if rand.N(15) == 0 {
			row = []uint64{puppetReject + rand.Uint64N(4), 0, 0}
		}
		call.Data += wordsAsBytes(row...)
	}
	return call
}

func (s *show) sell(user int, amount uint64) {
	buyer := client.DialProvider(s.chain.Providers[rand.N(len(s.chain.Providers))].API)
	defer buyer.Close()
	receipt, err := s.client.SellOnce(s.ctx, s.users[user], fmt.Sprint(rand.Uint64()), chain.KeyOf(s.users[user]), client.FastExit{
		Chain: s.status.ChainID(), Constants: s.status.Constants.Chain(), Seller: chain.Account(s.first) + chain.Account(user),
		Amount: amount, Providers: []*client.Provider{buyer},
	})
	if s.mu.Lock(); err == nil {
		s.sold = append(s.sold, receipt.ID)
	}
	s.mu.Unlock()
}

func (s *show) answerTo(id chain.MoveID) (answer puppetAnswer, _ error) {
	saved, err := s.client.Move(s.ctx, id)
	if err != nil {
		return answer, err
	}
	said, err := s.watcher.Result(s.ctx, saved.Move.GetMessage())
	if err != nil {
		return answer, err
	}
	answer.status, answer.result = said.Verdict.GuestStatus(), string(said.Result)
	for _, event := range said.Report.GetEvents() {
		answer.events = append(answer.events, event.Words)
	}
	return answer, nil
}

func (s *show) leader() *cluster.Daemon {
	var said *api.ReplicaResponse
	must(s.t, s.retry(func() (err error) {
		if said, err = s.client.Replica(s.ctx); err == nil && said.Leader == 0 {
			err = errors.New("there is none")
		}
		return err
	}))
	return s.chain.Replicas[said.Leader-1]
}

func (s *show) crash(d *cluster.Daemon, wipe bool) {
	s.t.Logf("%s: %s is killed; wiped: %t.", time.Now().Format(time.TimeOnly), d.Name, wipe)
	if d.Kill(); wipe {
		must(s.t, os.RemoveAll(d.Data()))
	}
	s.awaitBlocks(4)
	must(s.t, s.chain.Start(s.ctx, []*cluster.Daemon{d}))
	s.awaitBlocks(6)
}

func (s *show) whileReplicasStop(script string) {
	for _, d := range s.chain.Replicas {
		d.Kill()
	}
	for _, d := range s.chain.Replicas {
		s.run(fmt.Sprintf("data=%q; %s", d.Data(), script))
	}
	must(s.t, s.chain.Start(s.ctx, s.chain.Replicas))
}

func (s *show) amend(flags string) {
	s.run(`rm -f a.json; kestrel amend propose a.json ` + flags + `; kestrel amend sign a.json --key authority.key; kestrel amend announce a.json --wait
		while [[ $(kestrel status) == *Amending* ]]; do sleep 0.2; done`)
}

func (s *show) approveAmendment() {
	now, err := s.client.Status(s.ctx)
	must(s.t, err)
	constants := strings.Join(market.ConstantsToApprove(s.status.Constants.Chain(), now.Constants.Chain()), `", "`)
	for _, d := range s.chain.Providers {
		s.restart(d, fmt.Sprintf(`approved_guests = [%s]\napproved_constants = ["%s"]\n`, s.run("jq .terms.guest a.json"), constants))
	}
}

// retry returns the first failure if the test's time ends before a success.
func (s *show) retry(try func() error) error {
	first := try()
	for err := first; err != nil; err = try() {
		if !wait.For(s.ctx, 100*time.Millisecond) {
			return first
		}
	}
	return nil
}

// model applies every block so far, and says how many that is.
func (s *show) model() (*puppetModel, uint64) {
	now, err := s.client.Status(s.ctx)
	must(s.t, err)
	m := &puppetModel{
		indexes: map[chain.Key]uint64{}, opened: s.first, balances: map[uint64]uint64{}, emitted: map[chain.AppID][]emission{}, puppets: map[chain.AppID]puppet{},
		answers: map[chain.MoveID]puppetAnswer{}, changes: map[uint64]map[uint64]int64{},
	}
	for b, err := range s.client.Follow(s.ctx, 1) {
		must(s.t, err)
		if m.apply(now.ChainID(), b); b.Height == now.Height {
			break
		}
	}
	return m, now.Height
}

func (s *show) judge() {
	s.run("kestrel deposit 1 --anew --despite-alarm; kestrel withdraw 1 --wait") // All that came before it is then confirmed.
	m, height := s.model()
	s.t.Logf("%s: %d blocks are judged.", time.Now().Format(time.TimeOnly), height)
	s.judgeAnswers(m)
	for _, user := range s.users {
		s.judgeAccount(m, chain.KeyOf(user), height)
	}
	// Newcomers are seldom paid, so their feeds pass over many epochs.
	for key := range m.indexes {
		s.judgeFeed(m, key, s.wholeFeed(&api.FeedRequest{Key: key.String()}))
	}
	for _, app := range s.apps {
		s.judgeEmissions(m, app)
		read, err := s.watcher.ReadApp(s.ctx, s.status.ChainID(), app, 0, 8*puppetWords)
		must(s.t, err)
		if want := m.puppets[app]; read.Holds != want.holds || string(read.Data) != wordsAsBytes(want.storage[:]...) {
			s.t.Errorf("an application holds %d and stores %x; want %+v", read.Holds, read.Data, want)
		}
	}
	s.awaitStatus(s.chain.Watchers[0], (*api.WatcherStatus).GetVouches)
	select {
	case crash := <-s.chain.Crashes():
		s.t.Error(crash)
	default:
	}
}

// judgeAnswers asks again for each answer, since the watcher may have been wiped since it gave it.
func (s *show) judgeAnswers(m *puppetModel) {
	counts := map[uint32]int{}
	var askers errgroup.Group
	askers.SetLimit(16)
	for id, then := range s.told {
		counts[then.status]++
		askers.Go(func() error {
			var now puppetAnswer
			err := s.retry(func() (err error) { now, err = s.answerTo(id); return err })
			if want := m.answers[id]; err == nil && (!reflect.DeepEqual(then, want) || !reflect.DeepEqual(now, want)) {
				s.t.Errorf("move %s was answered %+v, and later %+v; want %+v", id, then, now, want)
			}
			return err
		})
	}
	must(s.t, askers.Wait())
	for _, id := range s.sold {
		if m.answers[id].status != abi.Accepted {
			s.t.Errorf("a provider bought %s, which has the status %d", id, m.answers[id].status)
		}
	}
	s.t.Logf("Answers by status: %v. Providers bought %d withdrawals.", counts, len(s.sold))
	if counts[abi.Accepted] == 0 || len(counts) < 3 || len(s.sold) == 0 {
		s.t.Error("too little has happened")
	}
}

func (s *show) judgeAccount(m *puppetModel, key chain.Key, height uint64) {
	index := m.indexes[key]
	balance, err := s.watcher.Balance(s.ctx, s.status.ChainID(), chain.Account(index))
	must(s.t, err)
	if balance.Balance != m.balances[index] {
		s.t.Errorf("account %d holds %d, want %d", index, balance.Balance, m.balances[index])
	}
	var events []*api.Event
	must(s.t, s.retry(func() error {
		s.mu.Lock()
		defer s.mu.Unlock()
		if events = s.feeds[key]; s.at[key] < height {
			return fmt.Errorf("a feed is at block %d of %d", s.at[key], height)
		}
		return nil
	}))
	s.judgeFeed(m, key, events)
}

func (s *show) wholeFeed(request *api.FeedRequest) (events []*api.Event) {
	for page := (&api.FeedResponse{More: true}); page.More; events = append(events, page.Events...) {
		request.Cursor = page.Cursor
		must(s.t, s.retry(func() (err error) { page, err = s.watcher.Feed(s.ctx, request); return err }))
	}
	return events
}

func (s *show) judgeEmissions(m *puppetModel, app chain.AppID) {
	for _, newestFirst := range []bool{false, true} {
		events := s.wholeFeed(&api.FeedRequest{App: app.String(), Limit: 7, NewestFirst: newestFirst})
		if newestFirst {
			slices.Reverse(events)
		}
		var got []emission
		for _, e := range events {
			for _, event := range e.AppCall.Events {
				got = append(got, emission{e.At.Height, uint64(e.AppCall.GetCaller()), event.Words})
			}
		}
		if !reflect.DeepEqual(got, m.emitted[app]) {
			s.t.Errorf("newest first %t, an application's feed has\n%v, want\n%v", newestFirst, got, m.emitted[app])
		}
	}
}

// judgeEventsIn holds an entry of an account's feed to the events of its own call, and an adjustment to none.
func (s *show) judgeEventsIn(m *puppetModel, e *api.Event) {
	var id chain.MoveID
	var got [][]uint64
	for _, event := range e.AppCall.GetEvents() {
		got = append(got, event.Words)
	}
	_ = id.UnmarshalText([]byte(e.Move.GetId())) // An adjustment has no move, and so no answer.
	if !reflect.DeepEqual(got, m.answers[id].events) || e.Kind == api.EventKind_EVENT_KIND_ADJUSTMENT && e.AppCall.GetApp() == "" {
		s.t.Errorf("a feed has %v, and should have the events %v", e, m.answers[id].events)
	}
}

func (s *show) judgeFeed(m *puppetModel, key chain.Key, events []*api.Event) {
	index, changes := m.indexes[key], map[uint64]int64{}
	for _, e := range events {
		switch s.judgeEventsIn(m, e); e.Kind {
		case api.EventKind_EVENT_KIND_DEPOSIT:
			changes[e.At.Height] += int64(e.Received)
		case api.EventKind_EVENT_KIND_TRANSFER, api.EventKind_EVENT_KIND_WITHDRAWAL, api.EventKind_EVENT_KIND_OTHER, api.EventKind_EVENT_KIND_ADJUSTMENT:
			changes[e.At.Height] += int64(e.Received - e.Sent)
		default:
		}
	}
	if maps.DeleteFunc(changes, func(_ uint64, change int64) bool { return change == 0 }); !maps.Equal(changes, m.changes[index]) {
		s.t.Errorf("by its feed, account %d changed by\n%v, want\n%v", index, changes, m.changes[index])
	}
}
