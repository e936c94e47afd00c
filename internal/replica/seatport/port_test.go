package seatport

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func TestAnythingThatWasNotAskedForResetsAConnection(t *testing.T) {
	r := newRig(t, 125e6, nil)
	seat := 0
	for what, frames := range map[string]func(seatwire.Cipher) []byte{
		"a wrong answer":  func(c seatwire.Cipher) []byte { return c.Seal(nil, seatwire.Answer{2}) },
		"a second answer": func(c seatwire.Cipher) []byte { return c.Seal(c.Seal(nil, seatwire.Answer{}), seatwire.Answer{}) },
		"a want":          func(c seatwire.Cipher) []byte { return c.Seal(nil, seatwire.Want{}) },
		"a short piece":   func(c seatwire.Cipher) []byte { return c.SealFrame(nil, seatwire.TagPiece, []byte{1}) },
		"a bad backing":   func(c seatwire.Cipher) []byte { return c.SealFrame(nil, seatwire.TagBacking, []byte{1}) },
		"a forged frame":  func(seatwire.Cipher) []byte { return make([]byte, 100) },
		"the header of an answer that is too long": func(c seatwire.Cipher) []byte {
			return c.Seal(nil, make(seatwire.Answer, chain.MaxProofSize+1))[:seatwire.HeaderSize]
		},
		"many backings": func(c seatwire.Cipher) (frames []byte) {
			for range 10 * seatwire.MaxBackings {
				frames = c.Seal(frames, seatwire.Backing{})
			}
			return frames
		},
	} {
		seat++
		conn := r.asked(seat)
		_, err := conn.Write(frames(conn.Cipher))
		must(t, err)
		r.awaitReset(conn, what)
	}

	conn := r.asked(0)
	r.endRound()
	r.endRound()
	r.awaitReset(conn, "two turns without an answer")

	conn = r.dial(0, seatwire.Fetch)
	must(t, conn.Send(seatwire.Backing{}))
	r.awaitReset(conn, "a backing on a connection for downloads")

	conn = r.dial(19, seatwire.Play)
	r.view.Seats = r.view.Seats[:19]
	r.endRound()
	r.awaitReset(conn, "the loss of the seat")
}

func TestANewPlayingKeyResetsTheOldOnesConnectionsAndEarnsNoSecondTurn(t *testing.T) {
	r := newRig(t, 125e6, nil)
	const next = 99
	old := []*seatwire.Conn{r.asked(0), r.dial(0, seatwire.Fetch)}
	bystander := r.asked(1)
	r.view.Seats = slices.Clone(r.view.Seats)
	r.view.Seats[0].Playing = chain.KeyOf(secret(next))
	r.view.Seats[2].Playing = r.view.Seats[1].Playing
	r.tell() // The view changes, and the round goes on.
	for _, conn := range old {
		r.awaitReset(conn, "a new playing key")
	}

	caller := r.caller(next)
	caller.Owner = chain.KeyOf(secret(0))
	var conn *seatwire.Conn
	r.await("a connection", func() bool {
		conn, _ = caller.Call(t.Context(), r.addresses[0], seatwire.Play)
		return conn != nil
	})
	defer conn.Close()
	must(t, conn.Send(backing))
	for range 4 {
		m, err := conn.Receive(patience)
		must(t, err)
		if _, asked := m.(seatwire.Ask); asked {
			t.Fatal("the seat has a second turn in one round")
		}
	}
	must(t, bystander.Send(seatwire.Answer{}))
	r.endRound()
	r.awaitAsk(conn)
	r.awaitAsk(bystander)
}

func largest(parts.ID) ([]byte, bool) { return make([]byte, parts.MaxSize), true }

// download wants parts until the test ends, and counts those that come if it reads.
func (r *rig) download(seat int, reads bool, got *atomic.Int64) {
	conn := r.dial(seat, seatwire.Fetch)
	go func() {
		for conn.Send(seatwire.Want{}) == nil {
		}
	}()
	go func() {
		for reads {
			if m, err := conn.Receive(0); err != nil || len(m.(seatwire.Part)) != parts.MaxSize {
				return
			}
			got.Add(1)
		}
	}()
}

func TestSeatsHaveEqualSharesOfTheLinkWhateverTheOthersDo(t *testing.T) {
	const linkRate = 10e6
	r, start := newRig(t, linkRate, largest), time.Now()
	var modest, greedy, none atomic.Int64
	for seat := 2; seat < 6; seat++ {
		r.download(seat, false, &none)
	}
	r.download(1, true, &greedy)
	r.download(1, true, &greedy)
	r.download(0, true, &modest)
	greedy.Store(0)
	r.await("parts", func() bool { return modest.Load() >= 20 })
	if greedy.Load() > 26 {
		t.Errorf("a seat with two connections got %d parts while one with one got %d", greedy.Load(), modest.Load())
	}
	if sent, most := r.ports[0].Counts.BytesOut.Load(), 0.8*linkRate*time.Since(start).Seconds(); float64(sent) > most {
		t.Errorf("%d bytes were sent, and the share of the link is %.0f", sent, most)
	}
}

func TestADiskThatHangsHoldsFewReadsAndNoRound(t *testing.T) {
	var reads atomic.Int64
	r := newRig(t, 125e6, func(parts.ID) ([]byte, bool) {
		reads.Add(1)
		<-t.Context().Done()
		return nil, false
	})
	for range 4 {
		r.download(0, true, new(atomic.Int64))
	}
	must(t, r.asked(0).Send(r.proof()))
	r.await("the answer", func() bool { return r.taken.Load() == 1 })
	r.endRound()
	if reads.Load() != partsInHand*seatwire.MaxFetching {
		t.Errorf("one seat has started %d reads", reads.Load())
	}
}

// The kernel's pacing cannot limit these, since the replies are tiny.
func TestPartsThatAreMissingArePaidForToo(t *testing.T) {
	const linkRate = 1e6
	var reads atomic.Int64
	r := newRig(t, linkRate, func(parts.ID) ([]byte, bool) {
		reads.Add(1)
		return nil, false
	})
	start := time.Now()
	r.download(0, false, nil)
	r.await("reads", func() bool { return reads.Load() >= 20 })
	if most := 0.8*linkRate*time.Since(start).Seconds()/(32<<10) + 1 + partsInHand; float64(reads.Load()) > most {
		t.Errorf("the disk was read %d times, and the seat has paid for %.0f", reads.Load(), most)
	}
}
