package heads

import (
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/replica/links"
)

func TestAHeadGivesWayToAHigherOneOrOnceItsSignerFallsSilent(t *testing.T) {
	start, seats := time.Now(), []seatwire.Seat{{Owner: replicatest.Account(1)}}
	var statements [4][2]links.Message
	var newest map[place.Certificate]Head
	for i, step := range []struct {
		second, signer, term, height int
		newSeats, listed             bool
		wantHeight, wantSeats        int
		wantLive                     bool
	}{
		{0, 1, 2, 5, false, false, 0, 0, false}, // Its seats are not known.
		{0, 1, 2, 5, false, true, 5, 1, true},
		{1, 2, 1, 9, false, true, 5, 1, true}, // The term comes before the height.
		{2, 1, 2, 6, true, false, 5, 1, true}, // Its new seats have not come.
		{2, 1, 2, 6, false, true, 6, 2, true},
		{5, 3, 1, 2, false, true, 6, 2, true},
		{7, 3, 1, 3, false, true, 3, 2, true}, // The higher ones have fallen silent.
		{20, 0, 0, 0, false, false, 6, 2, false},
	} {
		now, signer := start.Add(time.Duration(step.second)*time.Second), place.Certificate{Place: uint8(step.signer)}
		if step.newSeats {
			seats = append(seats, seatwire.Seat{Owner: replicatest.Account(2)})
		}
		list, hash := seatwire.EncodeSeats(seats)
		head := seatwire.Summary{Term: uint64(step.term), Height: uint64(step.height), Seats: hash}.Encode()
		if step.listed {
			statements[step.signer][0] = links.Message{Kind: links.Seats, Statement: place.Statement{Signer: signer, Topic: place.OfSeats, Body: list}}
		}
		statements[step.signer][1] = links.Message{Kind: links.Head, At: now, Statement: place.Statement{Signer: signer, Topic: place.OfHead, Body: head}}
		newest = readHeads(append(append(statements[1][:], statements[2][:]...), statements[3][:]...), newest)
		got := highestHead(newest, now.Add(-headLife(2*time.Second)))
		if int(got.Height) != step.wantHeight || len(got.seats) != step.wantSeats || got.Live != step.wantLive {
			t.Errorf("after step %d it follows block %d with %d seats, and live is %t", i, got.Height, len(got.seats), got.Live)
		}
	}
}
