package load

import (
	"crypto/ed25519"
	"math"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

func mixedDirector(phases ...Phase) *director {
	p := Plan{Seed: 1, Accounts: 1000, Config: Config{Phases: phases}}.InPhases()
	return newDirector(newAuthor(p, &genesis.Genesis{Constants: chain.ReferenceContinuous(), Accounts: p.Users()}))
}

func seconds(n int) chain.Duration { return chain.Duration(time.Duration(n) * time.Second) }

func TestTheMixKeepsItsRateItsSharesAndItsOrderBesideAScript(t *testing.T) {
	d := mixedDirector(Phase{For: seconds(10), MovesPerS: 2000, PerS: 1}, Phase{For: seconds(5)}, Phase{For: seconds(10), MovesPerS: 1000})
	kinds, inSecond, busiest, last := map[chain.Kind]float64{}, map[time.Duration]int{}, 0, time.Duration(0)
	for now := time.Duration(0); now < 25*time.Second; now += releaseEvery {
		batch, shed := d.byTheClock(now)
		for _, r := range batch {
			if r.due < last || len(shed) > 0 {
				t.Fatalf("a request that is due at %v follows one at %v, with %d shed", r.due, last, len(shed))
			}
			last = r.due
			kinds[r.move.Kind()]++
			inSecond[r.due.Truncate(time.Second)]++
			if r.from == d.author.user(0) {
				busiest++
			}
		}
	}
	if d.inFlight != 30_010 || d.mixer.next != nil || busiest < 2000 {
		t.Errorf("%d were released, and %d of them by the busiest user", d.inFlight, busiest)
	}
	for kind, share := range map[chain.Kind]float64{chain.KindTransfer: 0.6, chain.KindWithdraw: 0.25, chain.KindDeposit: 0.1, chain.KindCall: 0.05} {
		if math.Abs(kinds[kind]/30_000-share) > 0.01 {
			t.Errorf("%v of 30,000 moves are of kind %s", kinds[kind], kind)
		}
	}
	for second, want := range map[time.Duration]int{0: 2000, 9: 2000, 12: 0, 15: 1000, 24: 1000} {
		if got := inSecond[second*time.Second]; got < want*9/10 || got > want*11/10 {
			t.Errorf("second %d has %d moves, and not about %d", second, got, want)
		}
	}
}

func TestTheMixShedsWhatALedgerThatStandsStillCannotTake(t *testing.T) {
	d := mixedDirector(Phase{For: seconds(20), MovesPerS: 5000})
	if batch, shed := d.byTheClock(time.Minute); len(batch) != 75_000 || len(shed) != 25_000 {
		t.Errorf("%d were released and %d shed", len(batch), len(shed))
	}
}

func TestTheLowestMinuteShowsAStallWhereverItFalls(t *testing.T) {
	rate := func(stallFrom, stallUntil int) float64 {
		var m meter
		for second := 0; second <= 400; second += 2 {
			moves := 200
			if second > 300 || stallFrom < second && second <= stallUntil {
				moves = 0
			}
			m.addBlock(time.Duration(second)*time.Second, int64(second)*1000, moves)
		}
		return m.lowestRate(300 * time.Second)
	}
	for _, c := range []struct {
		from, until int
		want        float64
	}{{0, 0, 100}, {10, 40, 100}, {106, 136, 50}, {270, 300, 50}, {100, 200, 0}} {
		if got := rate(c.from, c.until); got != c.want {
			t.Errorf("with a stall from %d s to %d s the lowest rate is %v, not %v", c.from, c.until, got, c.want)
		}
	}
}

func TestOneSlowMinuteSetsTheP99(t *testing.T) {
	var m meter
	for minute := range time.Duration(10) {
		for range 98 {
			m.addWait(minute*time.Minute, time.Second)
		}
		m.addWait(minute*time.Minute, time.Hour)
		m.addWait(minute*time.Minute, 2*time.Second+minute%5*time.Millisecond)
	}
	if got := m.worstP99(); got != 2010*time.Millisecond {
		t.Errorf("the p99 is %v", got)
	}
}

func TestAQuickSignatureIsAPlainOne(t *testing.T) {
	for user := range 50 {
		key := chain.KeyOf(Secret(1, user))
		e := signQuickly(chain.Envelope{Salt: uint64(user) * 99, Moves: []chain.Move{chain.Transfer{Amount: 1}}}, keySeed(1, user), key)
		if _, reason := chain.Open(e.Encode(), chain.ID{}); reason != chain.OK || !ed25519.Verify(key[:], e.ToSign(), e.Signature[:]) {
			t.Fatalf("that of user %d is not valid: %v", user, reason)
		}
	}
}

func BenchmarkSign(b *testing.B) {
	e, key := chain.Envelope{Moves: []chain.Move{chain.Transfer{Amount: 1}}}, chain.KeyOf(Secret(1, 0))
	b.Run("plain", func(b *testing.B) {
		for b.Loop() {
			e.Sign(append(keySeed(1, 0), key[:]...))
		}
	})
	b.Run("quick", func(b *testing.B) {
		for b.Loop() {
			signQuickly(e, keySeed(1, 0), key)
		}
	})
}
