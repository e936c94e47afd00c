package seatwire_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
)

func TestASeatCanHandOverOnlyWhatTheAuthoritySignedAndNoLiarCanHinderIt(t *testing.T) {
	const authority, honest, liar, stranger = 9, 1, 2, 3
	draw := func(signer byte, number uint8, generation uint32) place.Credentials {
		c, err := place.Draw(secret(signer), 7, number, generation)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	own := draw(authority, 1, 1)
	own.Replicas = 5
	host := seatwire.NewHost(id, own, seatwire.TimingOf(time.Second))
	host.Seat([]seatwire.Seat{seatOf(honest, honest), seatOf(liar, liar)})
	var taken place.Roster
	host.Informed = func(c place.Certificate) { taken = append(taken, c) }
	tokenRequest := func(from byte, news place.Certificate) []byte {
		tokenRequest, err := seatwire.NewCaller(secret(from), id, chain.KeyOf(secret(authority))).Information(own.Certificate, news)
		if err != nil {
			t.Fatal(err)
		}
		return tokenRequest
	}
	second, third, fourth := draw(authority, 1, 2).Certificate, draw(authority, 1, 3).Certificate, draw(authority, 1, 4).Certificate

	host.TokenRequested(tokenRequest(stranger, second))
	host.TokenRequested(tokenRequest(liar, draw(authority, 6, 2).Certificate)) // There is no such place.
	host.TokenRequested(tokenRequest(liar, draw(liar, 1, 2).Certificate))
	host.TokenRequested(tokenRequest(liar, second)) // A forger is not worth a second signature.
	for i := range seatwire.InitiationSize + 1 {
		altered := tokenRequest(honest, second)
		altered[i] ^= 1
		host.TokenRequested(altered)
		_, _, _ = host.Admit(tokenRequest(honest, second)[:i], time.Now())
	}
	if len(taken) > 0 {
		t.Fatalf("it takes %v", taken)
	}

	// Neither altered packets nor repeated ones, which anyone on the path can send, count against the seat.
	for _, news := range []place.Certificate{second, second, third, second} {
		host.TokenRequested(tokenRequest(honest, news))
	}
	if _, _, err := host.Admit(tokenRequest(honest, fourth), time.Now()); err == nil {
		t.Error("it opens a connection")
	}
	if !slices.Equal(taken, place.Roster{second, third, fourth}) {
		t.Errorf("it takes %v", taken)
	}
}
