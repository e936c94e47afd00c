package replica

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
)

// player is a seat that gives the answers that a test has stored, and passes every other question.
type player struct {
	*seat.Client
	c       *cluster
	answers sync.Map // It maps a seatwire.Question to a seatwire.Answer.
	stop    func()
}

// newPlayer connects an account's key to the given replicas, or to all.
func (c *cluster) newPlayer(account int, members ...*member) *player {
	return c.newPlayerFor(account, account, members...)
}

// newPlayerFor connects a playing key on behalf of a seat's owner.
func (c *cluster) newPlayerFor(owner, playing int, members ...*member) *player {
	if len(members) == 0 {
		members = c.members
	}
	p := &player{c: c}
	config := seat.Config{Secret: secret(playing), Owner: account(owner), Chain: c.genesis.ID(), Authority: c.genesis.Authority}
	config.Env = c.network.machine("seat")
	config.Ports = slices.Repeat([]string{seat.NoPort}, len(c.members))
	for _, m := range members {
		config.Ports[slices.Index(c.members, m)] = m.seatAddr
	}
	config.Oracle = func(_ context.Context, q seatwire.Question) seatwire.Answer {
		stored, _ := p.answers.Load(q)
		answer, _ := stored.(seatwire.Answer)
		return answer
	}
	p.Client = seat.New(config)
	ctx, cancel := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	running.Go(func() { p.Run(ctx) })
	p.stop = func() { cancel(); running.Wait() }
	c.t.Cleanup(p.stop)
	return p
}

func (p *player) await(what string, done func(seat.News) bool) (news seat.News) {
	p.c.t.Helper()
	p.c.await(what, func() bool {
		news, _ = p.News()
		return done(news)
	})
	return news
}

// prepare waits for an epoch's game, and returns the backing of a claim that the player will give if it is asked.
func (p *player) prepare(epoch uint64, end chain.StateRoot) seatwire.Backing {
	news := p.await("the close", func(n seat.News) bool { return n.Newest.Standing.Closed.Epoch == epoch })
	claim := overlay.BlankClaim(p.c.genesis.Constants, epoch, end)
	p.answers.Store(seatwire.Question{Move: chain.NameOf(claim)}, seatwire.Answer(chain.AppendMove(nil, claim)))
	return seatwire.BackClaim(news.Newest.Standing, p.c.genesis.Constants.TraceBits, claim.Span)
}

func (p *player) claim(epoch uint64, end chain.StateRoot) { p.Back(p.prepare(epoch, end)) }

func (p *player) awaitClaimed() {
	p.c.t.Helper()
	p.await("the claim", func(n seat.News) bool { return n.Leader.Claimed })
}

// startGame starts a cluster, and returns once its first epoch has closed.
func startGame(t *testing.T, size int) *cluster {
	constants := testConstants()
	constants.EpochBlocks, constants.Bond, constants.Window = 1, 10, 1<<20
	c := startCluster(t, size, constants)
	_, err := c.dial().Deliver(c.ctx, c.sign(1, chain.Withdraw{To: account(1), Amount: 1}))
	must(t, err)
	return c
}

// confirmFirst has the first epoch confirmed, with one withdrawal and a given end
// state, and returns the height at which it was.
func (c *cluster) confirmFirst(end chain.StateRoot) uint64 {
	cl := c.dial()
	saved, err := cl.Deliver(c.ctx, c.sign(1, chain.Withdraw{To: account(1), Amount: 1}))
	must(c.t, err)
	c.newPlayer(seated).claim(1, end)
	for b, err := range cl.Follow(c.ctx, saved.Height) {
		must(c.t, err)
		if b.Outcome.Confirmed != nil {
			return b.Height
		}
	}
	return 0
}

// claimants lists who has made a claim, in order.
func (c *cluster) claimants() (keys []chain.Key) {
	for _, b := range c.blocks(c.dial(), c.status().Height) {
		for _, e := range b.Entries {
			if e.Move.Kind() == chain.KindClaim {
				keys = append(keys, e.Sender)
			}
		}
	}
	return keys
}

// A provider asks for the tally after every block, which it could not do for a list of 3,184 claims.
func TestATallyStandsInForTheListOfClaims(t *testing.T) {
	simulate(t, testATallyStandsInForTheListOfClaims)
}

func testATallyStandsInForTheListOfClaims(t *testing.T) {
	c := startGame(t, 1)
	p := c.newPlayer(seated)
	p.claim(1, chain.StateRoot{1})
	p.awaitClaimed()
	for end, rivals := range map[chain.StateRoot]uint32{{1}: 0, {2}: 1} {
		answer, err := c.dial().Tally(c.ctx, end)
		if g := answer.GetGame(); err != nil || len(g.Claims) > 0 || g.Tally.Claimed != (rivals == 0) || g.Tally.Rivals != rivals {
			t.Errorf("for the state %s, the answer is %v, %v", end, answer, err)
		}
	}
}

func TestAKeyPlaysOnceItHasStakedAndIsToldWhenItLacksABond(t *testing.T) {
	simulate(t, testAKeyPlaysOnceItHasStakedAndIsToldWhenItLacksABond)
}

func testAKeyPlaysOnceItHasStakedAndIsToldWhenItLacksABond(t *testing.T) {
	c := startGame(t, 3)
	const newcomer = 5
	p := c.newPlayer(newcomer)
	c.awaitBlocks(20)
	if news, _ := p.News(); news.Newest.Serving || !errors.Is(news.Trouble, seatwire.Unseated) {
		t.Fatalf("a key without a seat was told %+v", news)
	}
	_, err := c.dial().Deliver(c.ctx, c.sign(newcomer, chain.Stake{Amount: c.genesis.Constants.Bond}))
	must(t, err)
	p.claim(1, chain.StateRoot{1})
	p.awaitClaimed()
	p.claim(1, chain.StateRoot{2})
	p.await("the refusal", func(n seat.News) bool { return n.Leader.Refusal == chain.Unbonded && n.Leader.Rival > 0 })
	if got := c.claimants(); !slices.Equal(got, []chain.Key{account(newcomer)}) {
		t.Errorf("the claimants are %v", got)
	}
}

func TestAnOwnerShutsOutAThiefInTheMiddleOfAGame(t *testing.T) {
	simulate(t, testAnOwnerShutsOutAThiefInTheMiddleOfAGame)
}

func testAnOwnerShutsOutAThiefInTheMiddleOfAGame(t *testing.T) {
	c := startGame(t, 3)
	const squatter, next = 5, 99 // The next key has no account.
	send := func(sender int, m chain.Move) {
		_, err := c.dial().Deliver(c.ctx, c.sign(sender, m))
		must(t, err)
	}
	thief := c.newPlayer(seated)
	stolen := thief.prepare(1, chain.StateRoot{1})
	send(squatter, chain.Stake{Amount: c.genesis.Constants.Bond})
	send(squatter, chain.Rekey{Key: account(next)})
	send(seated, chain.Rekey{Key: account(next)})
	thief.await("a refusal", func(n seat.News) bool { return errors.Is(n.Trouble, seatwire.Unproved) })
	thief.Back(stolen)
	c.awaitBlocks(20)

	p := c.newPlayerFor(seated, next)
	p.claim(1, chain.StateRoot{2})
	p.awaitClaimed()
	if got := c.claimants(); !slices.Equal(got, []chain.Key{account(seated)}) {
		t.Errorf("the claimants are %v", got)
	}
}

func TestABackingOfOtherInputsSpendsNoBond(t *testing.T) {
	simulate(t, testABackingOfOtherInputsSpendsNoBond)
}

func testABackingOfOtherInputsSpendsNoBond(t *testing.T) {
	c := startGame(t, 1)
	p := c.newPlayer(seated)
	right := p.prepare(1, chain.StateRoot{1})
	for _, spoil := range []func(*seatwire.Backing){
		func(b *seatwire.Backing) { b.Epoch++ }, func(b *seatwire.Backing) { b.Start[0]++ }, func(b *seatwire.Backing) { b.Inbox[0]++ },
	} {
		stale := right
		spoil(&stale)
		p.Back(stale)
		c.awaitBlocks(10)
		if news, _ := p.News(); news.Leader.Backed || len(c.claimants()) > 0 {
			t.Fatalf("the backing %+v was taken up", stale)
		}
	}
	p.Back(right)
	p.awaitClaimed()
}

func TestAClaimThatIsBackedManyTimesIsAskedForOnce(t *testing.T) {
	simulate(t, testAClaimThatIsBackedManyTimesIsAskedForOnce)
}

func testAClaimThatIsBackedManyTimesIsAskedForOnce(t *testing.T) {
	c := startGame(t, 1)
	p := c.newPlayer(seated)
	backing := p.prepare(1, chain.StateRoot{1})
	backing.Nodes = slices.Repeat(backing.Nodes, seatwire.MaxNodes)
	p.answers.Clear()
	p.Back(backing)
	if news := p.await("a turn", func(n seat.News) bool { return n.Leader.Due > 0 }); news.Leader.Due != 1 {
		t.Errorf("%d moves are due", news.Leader.Due)
	}
}

func TestAFalseAnswerEntersNoBlock(t *testing.T) {
	simulate(t, testAFalseAnswerEntersNoBlock)
}

func testAFalseAnswerEntersNoBlock(t *testing.T) {
	c := startGame(t, 1)
	p := c.newPlayer(seated)
	backing := p.prepare(1, chain.StateRoot{1})
	asked := overlay.BlankClaim(c.genesis.Constants, 1, chain.StateRoot{1})
	forged := asked
	forged.End[0]++
	for _, answer := range [][]byte{
		chain.AppendMove(nil, forged), chain.AppendMove(nil, overlay.BlankClaim(c.genesis.Constants, 1, chain.StateRoot{2})),
		chain.AppendMove(nil, chain.Unstake{Amount: 1}), append(chain.AppendMove(nil, asked), 0), {0},
	} {
		p.answers.Store(seatwire.Question{Move: chain.NameOf(asked)}, seatwire.Answer(answer))
		p.Back(backing)
		c.awaitBlocks(12)
	}
	for _, b := range c.blocks(c.dial(), c.status().Height) {
		if slices.ContainsFunc(b.Entries, func(e chain.Entry) bool { return e.Sender == account(seated) }) {
			t.Fatalf("block %d holds %+v", b.Height, b.Entries)
		}
	}
	p.claim(1, chain.StateRoot{1})
	p.awaitClaimed()
}

func TestASeatThatCannotReachTheLeaderPlaysAndDownloadsThroughTheFollowers(t *testing.T) {
	simulate(t, testASeatThatCannotReachTheLeaderPlaysAndDownloadsThroughTheFollowers)
}

func testASeatThatCannotReachTheLeaderPlaysAndDownloadsThroughTheFollowers(t *testing.T) {
	c := startGame(t, 3)
	leader, _ := c.roles()
	c.network.SetRule(func(from, to string) bool {
		return (from != "seat" || to != leader.name) && (to != "seat" || from != leader.name)
	})
	p := c.newPlayer(seated)
	p.claim(1, chain.StateRoot{1})
	p.awaitClaimed()
	news, _ := p.News()
	messages := 0
	must(t, partclient.New(p.Sources()...).Inbox(c.ctx, news.Newest.Standing.Closed, 0, func(more []chain.Hash) error {
		messages += len(more)
		return nil
	}))
	if messages != 1 {
		t.Errorf("the inbox has %d messages", messages)
	}
}

func TestANewLeaderAsksTheSeatsThatWereConnectedToIt(t *testing.T) {
	simulate(t, testANewLeaderAsksTheSeatsThatWereConnectedToIt)
}

func testANewLeaderAsksTheSeatsThatWereConnectedToIt(t *testing.T) {
	c := startGame(t, 3)
	p := c.newPlayer(seated)
	backing := p.prepare(1, chain.StateRoot{1})
	old := p.await("a leader", func(n seat.News) bool { return n.Leader.Term > 0 }).Leader
	c.members[old.Leader-1].stop()
	p.Back(backing)
	p.awaitClaimed()
	if news, _ := p.News(); news.Leader.Term <= old.Term || news.Leader.Leader == old.Leader {
		t.Errorf("the head of the leader is %+v, after %+v", news.Leader, old)
	}
}
