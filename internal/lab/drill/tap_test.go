package drill

import (
	"context"
	"crypto/ed25519"
	"net"
	"reflect"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/scenario"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// tapped is a tap with the test at both of its ends.
type tapped struct {
	*testing.T
	*director
	validator, leader *seatwire.Conn
}

func (t *tapped) must(err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newTapped(test *testing.T, purpose seatwire.Purpose) *tapped {
	needs.RealClock(test)
	s := &stage{Scenario: &scenario.Scenario{Chain: chain.Reference()}, stuffer: new(attack.Stuffer)}
	t := &tapped{T: test, director: newDirector(test.Context(), s)}
	t.Cleanup(s.close)
	s.keys, s.layout.Replicas = []ed25519.PrivateKey{attack.Secret(1, 1)}, make([]string, 1)
	s.layout.Owners = []chain.Key{{7}}
	authority, err := s.layout.Certify()
	t.must(err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	t.must(err)
	defer listener.Close()
	s.genesis, s.layout.SeatPorts = &genesis.Genesis{Authority: authority}, []string{listener.Addr().String()}
	tap, other := newTaps(gate{t.director}), newTaps(gate{t.director})
	addr, err := tap.open(0, 0)
	t.must(err)

	admitted := make(chan *seatwire.Conn, 1)
	go func() { admitted <- admit(listener, other.hosts[0].Load()) }()
	t.validator, err = other.callers[0].Call(test.Context(), addr, purpose)
	t.must(err)
	t.leader = <-admitted
	t.Cleanup(func() { t.validator.Close(); t.leader.Close() })
	return t
}

// admit plays a replica.
func admit(listener net.Listener, host *seatwire.Host) *seatwire.Conn {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return nil
		}
		packet, _, _ := readInitiation(conn)
		guest, reply, err := host.Admit(packet, time.Now())
		_, _ = conn.Write(reply)
		if err == nil {
			return seatwire.NewConn(conn, guest.Cipher)
		}
		conn.Close()
	}
}

// carry sends a message from one end, and fails unless want reaches the other.
func (t *tapped) carry(from, to *seatwire.Conn, m, want seatwire.Message) {
	t.Helper()
	t.must(from.Send(m))
	got, err := to.Receive(time.Minute)
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
}

func (t *tapped) locked(do func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	do()
}

var pageName = chain.NameOf(chain.PayPage{Epoch: 1})

func TestACensorStopsMovesUntilItsTicksAreSpentAndNothingElse(t *testing.T) {
	tap := newTapped(t, seatwire.Play)
	constants := chain.Reference()
	constants.CensorshipBudget = 1
	tap.locked(func() {
		tap.censorship.censors = []*censor{newCensor(scenario.Censor{Pattern: scenario.Burst, BudgetShare: 1}, constants, 10)}
	})
	ask := seatwire.Ask{Begins: true, Questions: []seatwire.Question{{Move: pageName}}}
	backing, page := seatwire.BackClaim(chain.Standing{}, 10, chain.Span{1}), seatwire.Answer("a page")
	for _, round := range []struct {
		arrives seatwire.Answer
		tick    bool
	}{{nil, false}, {nil, true}, {page, true}} {
		tap.carry(tap.validator, tap.leader, backing, backing)
		tap.carry(tap.leader, tap.validator, ask, ask)
		tap.carry(tap.validator, tap.leader, page, round.arrives)
		tap.locked(func() {
			tap.censorship.impose(&chain.Block{Header: chain.Header{Tick: round.tick}}, false)
			if tap.censorship.withheld == round.tick {
				t.Errorf("after a block whose tick is %v, a move counts as waiting: %v", round.tick, tap.censorship.withheld)
			}
		})
	}
}

func TestAnAnswerWaitsUntilTheDirectorHasActedOnItsBlock(t *testing.T) {
	fault := scenario.Fault{Epoch: 1, On: scenario.FirstRival, Who: []scenario.Who{{Role: scenario.Honest, Number: 1}}}
	g := gate{newDirector(context.Background(), &stage{Scenario: new(scenario.Scenario), stuffer: new(attack.Stuffer)})}
	expect := func(when string, want bool) {
		t.Helper()
		if behind := g.behind(question{chain.NameOf(chain.Prove{}), 7}); behind != want {
			t.Errorf("%s, the answer waits: %v", when, behind)
		}
	}
	expect("with no trigger awaited", false)
	g.Faults = []scenario.Fault{fault}
	expect("before the director has seen the block", true)
	g.now.height = 7
	expect("once it has", false)
	g.injector.striking++
	expect("while the fault is on its way", true)
	g.injector.struck(fault)
	expect("once it has struck", false)
	if !needsTaps(g.Scenario) {
		t.Error("the fault gets no tap")
	}
}
