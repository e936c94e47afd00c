package seatport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/replica/round"
)

// muted is a connection that passes on only its knock.
type muted struct {
	net.Conn
	knocked bool
}

func (m *muted) Write(packet []byte) (int, error) {
	if m.knocked {
		return len(packet), nil
	}
	m.knocked = true
	return m.Conn.Write(packet)
}

// severed is a connection that ends at its first answer.
type severed struct{ net.Conn }

func (s severed) Write(frame []byte) (int, error) {
	if len(frame) > 900 {
		return len(frame), s.Close()
	}
	return s.Conn.Write(frame)
}

// He holds four paths, and cuts the fifth for a block's time whenever it is asked, four times. A cut may touch two rounds.
// Before questions were repeated that cost 14 ticks if the fifth led to the leader, and otherwise all of them.
func TestABreakOfTheLastSoundPathCostsOnlyTheRoundsThatItTouches(t *testing.T) {
	needs.Time(t)
	const breaks = 4
	for name, hold := range map[string]func(net.Conn) net.Conn{
		"answers":  func(conn net.Conn) net.Conn { return &censored{Conn: conn, censors: func() bool { return true }} },
		"backings": func(conn net.Conn) net.Conn { return &muted{Conn: conn} },
		"resets":   func(conn net.Conn) net.Conn { return severed{conn} },
	} {
		for _, sound := range []int{0, 4} {
			t.Run(fmt.Sprintf("%s, with a path to replica %d", name, sound+1), func(t *testing.T) {
				f := newFivePaths(t)
				var mu sync.Mutex
				var until time.Time
				made := 0
				cut := func() bool {
					mu.Lock()
					defer mu.Unlock()
					if time.Now().After(until) && made < breaks {
						until, made = time.Now().Add(detourBlock), made+1
					}
					return time.Now().Before(until)
				}
				f.seat(t.Context(), func(ctx context.Context, port int) (net.Conn, error) {
					conn, err := f.sound(ctx, port)
					switch {
					case err != nil:
						return nil, err
					case port == sound:
						return &censored{Conn: conn, censors: cut}, nil
					}
					return hold(conn), nil
				})
				f.warmUp()
				record, lost := f.ticks(25)
				t.Logf("%d ticks were lost: %s", lost, record)
				if lost > mostLost+2*breaks {
					t.Fail()
				}
			})
		}
	}
}

// He holds four paths throughout, and the lead changes hands at every fifth tick. That used to cost 38 ticks of 40, or more.
func TestANewLeaderDoesNotPayForTheHeldPathsAgain(t *testing.T) {
	needs.Time(t)
	const terms = 6
	f := newFivePaths(t)
	f.swallowing(4, func() bool { return false })
	var record []byte
	lost := 0
	for term := 1; term <= terms; term++ {
		some, n := f.ticks(5)
		record, lost = append(append(record, some...), ' '), lost+n
		f.elect(term % 4)
	}
	t.Logf("%d ticks were lost: %s", lost, record)
	if lost > mostLost+terms {
		t.Fail()
	}
}

// Otherwise each liar could hold the clock back once on each of its ways.
func TestAnswersToRepeatedQuestionsDoNotHoldTheClockBack(t *testing.T) {
	standing := firstView().Standing
	l := &loop{rounds: round.New(chain.Reference(), 125e6, rand.New(rand.NewPCG(1, 2)))}
	l.rounds.Serve(new(rig))
	l.rounds.Applied(standing)
	s := new(round.Seat)
	own, _ := s.Connect(seatwire.Origin{})
	spare, _ := s.Connect(seatwire.Origin{Via: 2})
	must(t, own.Back(backing))
	reserve := backing
	reserve.Reserve = true
	must(t, spare.Back(reserve))
	l.rounds.BeginTurns([]*round.Seat{s})
	for range 75 {
		l.rounds.Ask(own)
		l.rounds.Ask(spare)
		l.rounds.Swept(20*time.Millisecond, 0)
	}
	l.countAnswer(&playing{line: own}, make([]byte, 100))
	l.countAnswer(&playing{line: spare}, make([]byte, 1000))
	if l.answerBytes != 100 || l.helpBytes != 1000 {
		t.Errorf("%d bytes hold the clock back, and %d do not", l.answerBytes, l.helpBytes)
	}
}
