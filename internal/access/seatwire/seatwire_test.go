package seatwire_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func secret(n byte) ed25519.PrivateKey { return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, 32)) }

var id = chain.ID{7}

// meeting is a replica and a seat, with a clock of their own.
type meeting struct {
	t           testing.TB
	credentials []place.Credentials
	authority   chain.Key
	host        *seatwire.Host
	caller      *seatwire.Caller
	now         time.Time
}

func newMeeting(t testing.TB) *meeting {
	m := &meeting{t: t, now: time.Unix(1, 0)}
	_, credentials, err := place.Found(2)
	if err != nil {
		t.Fatal(err)
	}
	m.credentials, m.authority = credentials, credentials[0].Authority
	m.boot(0)
	m.caller = seatwire.NewCaller(secret(1), id, m.authority)
	return m
}

func (m *meeting) boot(replica int) {
	host := seatwire.NewHost(id, m.credentials[replica], seatwire.TimingOf(2*time.Second))
	host.Seat([]seatwire.Seat{seatOf(1, 1), seatOf(2, 2)})
	m.host = host
}

func seatOf(owner, playing byte) seatwire.Seat {
	return seatwire.Seat{Owner: chain.KeyOf(secret(owner)), Playing: chain.KeyOf(secret(playing))}
}

// initiation expects a refusal, or with nil an admission. It returns the packet, and the two ends' ciphers.
func (m *meeting) initiation(purpose seatwire.Purpose, want error) (packet []byte, seat, replica seatwire.Cipher) {
	m.t.Helper()
	packet, finish := m.caller.Initiation("replica", purpose)
	guest, reply, refusal := m.host.Admit(packet, m.now)
	seat, err := finish(reply)
	if !errors.Is(refusal, want) || !errors.Is(err, want) {
		m.t.Fatalf("the replica says %v and the seat %v, and not %v", refusal, err, want)
	}
	return packet, seat, guest.Cipher
}

func TestASeatLearnsItsTicketAndMayDialOnceASecondForEachPurpose(t *testing.T) {
	m := newMeeting(t)
	m.initiation(seatwire.Play, seatwire.Unproved)
	m.initiation(seatwire.Play, nil)
	m.now = m.now.Add(999 * time.Millisecond)
	m.initiation(seatwire.Play, seatwire.TooSoon)
	m.initiation(seatwire.Fetch, seatwire.Unproved)
	m.initiation(seatwire.Fetch, nil)
	m.now = m.now.Add(time.Millisecond)
	m.initiation(seatwire.Play, nil)

	m.boot(1) // The replica at that address now has another key.
	m.initiation(seatwire.Play, seatwire.Unproved)
	m.initiation(seatwire.Play, nil)
	m.host.Seat(nil)
	m.initiation(seatwire.Play, seatwire.Unseated)
}

func TestOnlyThePlayingKeyIsAdmittedAndANewOneEarnsNoConnection(t *testing.T) {
	m := newMeeting(t)
	m.initiation(seatwire.Play, seatwire.Unproved)
	m.initiation(seatwire.Play, nil)
	m.host.Seat([]seatwire.Seat{seatOf(2, 3), seatOf(1, 3)}) // The other seat has named the new key first.
	m.initiation(seatwire.Play, seatwire.Unproved)
	m.initiation(seatwire.Play, seatwire.Unproved)

	m.caller = seatwire.NewCaller(secret(3), id, m.authority)
	m.initiation(seatwire.Play, seatwire.Unseated)
	m.caller.Owner = chain.KeyOf(secret(1))
	m.initiation(seatwire.Play, seatwire.Unproved)
	m.initiation(seatwire.Play, seatwire.TooSoon)
	m.now = m.now.Add(time.Second)
	m.initiation(seatwire.Play, nil)
}

func TestAnInitiationThatWasOverheardOrAlteredIsOfNoUse(t *testing.T) {
	m := newMeeting(t)
	m.initiation(seatwire.Play, seatwire.Unproved)
	admitted, _, _ := m.initiation(seatwire.Play, nil)
	tooSoon, _, _ := m.initiation(seatwire.Play, seatwire.TooSoon)
	m.now = m.now.Add(time.Hour)
	fresh, _ := m.caller.Initiation("replica", seatwire.Play)
	useless := [][]byte{admitted, tooSoon, fresh[:len(fresh)-1], append(slices.Clone(fresh), 0)}
	for i := range fresh {
		altered := slices.Clone(fresh)
		altered[i] ^= 1
		useless = append(useless, altered)
	}
	for _, packet := range useless {
		if _, _, err := m.host.Admit(packet, m.now); err == nil {
			t.Fatalf("%x is admitted", packet)
		}
	}
	m.initiation(seatwire.Play, nil) // None of them has used up its ticket or its second.

	m.boot(0)
	if _, _, err := m.host.Admit(admitted, m.now); err == nil {
		t.Error("an initiation is good again after a restart")
	}
}

func TestOnlyTheChainsOwnReplicasAreBelieved(t *testing.T) {
	m, other := newMeeting(t), newMeeting(t)
	packet, finish := m.caller.Initiation("replica", seatwire.Play)
	_, notice, _ := other.host.Admit(packet, m.now)
	if _, err := finish(notice); err == nil || errors.Is(err, seatwire.Unproved) {
		t.Errorf("a certificate of another authority's gets %v", err)
	}

	m.initiation(seatwire.Play, seatwire.Unproved)
	packet, finish = m.caller.Initiation("replica", seatwire.Play)
	_, reply, _ := m.host.Admit(packet, m.now)
	reply[len(reply)-1]++
	if _, err := finish(reply); !errors.Is(err, seatwire.ErrForged) {
		t.Errorf("a forged reply gets %v", err)
	}

	m.caller = seatwire.NewCaller(secret(1), chain.ID{8}, m.authority)
	m.initiation(seatwire.Fetch, seatwire.Unproved)
	m.initiation(seatwire.Fetch, seatwire.Unproved)
}

func TestNothingMayFollowAnInitiation(t *testing.T) {
	m := newMeeting(t)
	m.initiation(seatwire.Play, seatwire.Unproved)
	packet, _ := m.caller.Initiation("replica", seatwire.Play)
	if _, _, err := m.host.Admit(append(packet, 0), m.now); !errors.Is(err, seatwire.Unreadable) {
		t.Errorf("it gets %v", err)
	}
}

func TestAFrameOpensOnlyInItsPlaceAndUnaltered(t *testing.T) {
	m := newMeeting(t)
	m.initiation(seatwire.Play, seatwire.Unproved)
	_, seat, replica := m.initiation(seatwire.Play, nil)
	frames := replica.Seal(nil, seatwire.Part(make([]byte, seatwire.PieceSize+1)))
	first, second := frames[:seatwire.FrameSize(frames)], frames[seatwire.FrameSize(frames):]
	if len(frames) != seatwire.FramedSize(seatwire.PieceSize+1) {
		t.Fatalf("the frames take %d bytes", len(frames))
	}
	raised := slices.Clone(first)
	raised[0]++
	for _, bad := range [][]byte{raised, slices.Clone(second), first[:seatwire.HeaderSize]} {
		if _, _, err := seat.Open(bad); err == nil {
			t.Error("a frame that was altered or moved is opened")
		}
	}
	for want, frame := range [][]byte{seatwire.TagPiece: first, seatwire.TagPart: second} {
		if frame == nil {
			continue
		}
		if tag, _, err := seat.Open(frame); err != nil || tag != seatwire.Tag(want) {
			t.Errorf("got tag %d and %v", tag, err)
		}
	}
}

func messages() []seatwire.Message {
	standing := chain.Standing{State: chain.StateRoot{1}, Stage: chain.Paying, Closed: chain.Inbox{Epoch: 2, Messages: 3, Root: chain.Hash{4}}}
	node, part := chain.Node{Epoch: 1, Start: 2, Height: 3, Base: chain.Base{4}, Span: chain.Span{5}}, parts.IndexOf(chain.StateRoot{6})
	return []seatwire.Message{
		seatwire.Head{Signed: place.Statement{Body: []byte{1}}, Replica: 1, Leader: 2, Term: 3, BlockTime: 4, Roster: place.Roster{{Place: 9}}, Serving: true, Height: 5, Standing: standing, Backed: true, Rival: 6, Due: 7, Refusal: 8},
		seatwire.Ask{Begins: true, Questions: []seatwire.Question{{Move: chain.Name{Kind: chain.KindSplit, Node: node}}, {Part: part}}},
		seatwire.Backing{Epoch: 1, Start: chain.StateRoot{2}, Inbox: chain.Hash{3}, Nodes: slices.Repeat([]chain.Node{node}, seatwire.MaxNodes)},
		longestBacking(), seatwire.Backing{}, seatwire.Want(part), seatwire.Answer{1}, seatwire.Part{2},
		seatwire.Head{Signed: place.Statement{Topic: place.OfHead, Serial: 1, Body: seatwire.Summary{Height: 5, Standing: standing}.Encode()}},
	}
}

func TestEveryMessageIsReadBack(t *testing.T) {
	for _, m := range messages() {
		if got, err := seatwire.Decode(m.Encode()); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%+v is read as %+v: %v", m, got, err)
		}
	}
	if _, body := longestBacking().Encode(); len(body) != seatwire.MaxBackingSize-seatwire.Slack {
		t.Errorf("the longest backing takes %d bytes", len(body))
	}
	if _, err := seatwire.Decode(seatwire.Backing{Nodes: make([]chain.Node, seatwire.MaxNodes+1)}.Encode()); err == nil {
		t.Error("a backing of too many nodes is read")
	}
}

func FuzzDecode(f *testing.F) {
	offer := seatwire.Offer{Epoch: 2, Terms: chain.Enactment{Terms: chain.Hash{1}, Since: 2}, Messages: 1, Packed: []byte{3}, Pages: []uint32{4}}
	for _, m := range append(messages(), offer, seatwire.Reply{5}) {
		tag, body := m.Encode()
		f.Add(uint8(tag), body)
	}
	f.Fuzz(func(t *testing.T, tag uint8, body []byte) {
		m, err := seatwire.Decode(seatwire.Tag(tag), body)
		if err != nil {
			return
		}
		again, encoded := m.Encode()
		// A head may end in sections of a later release, which are skipped.
		if head, ok := m.(seatwire.Head); ok && len(encoded) < len(body) {
			head.BackedTo = 0
			_, encoded = head.Encode()
			body = body[:len(encoded)]
		}
		if b, ok := m.(seatwire.Backing); ok && len(encoded) < len(body) {
			b.Epochs, b.Endorsement = nil, seatwire.Endorsement{}
			_, encoded = b.Encode()
			body = body[:len(encoded)]
		}
		if again == seatwire.TagAsk || again == seatwire.TagOffer || again == seatwire.TagWant {
			sections := wire.NewReader(body[len(encoded):])
			if sections.SectionsOrSkip(nil); sections.Done() == nil {
				body = body[:len(encoded)]
			}
		}
		if again != seatwire.Tag(tag) || !bytes.Equal(encoded, body) {
			t.Fatalf("%+v has two encodings", m)
		}
	})
}

func FuzzWhatALeaderSigns(f *testing.F) {
	seats, hash := seatwire.EncodeSeats([]seatwire.Seat{{Owner: chain.Key{1}, Playing: chain.Key{2}}})
	f.Add(seats)
	f.Add(seatwire.Summary{Term: 1, Height: 2, Seats: hash}.Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		s, err := seatwire.SummaryOf(place.Statement{Topic: place.OfHead, Body: body})
		if s.Settlement = (seatwire.Settlement{}); err == nil && !bytes.HasPrefix(body, s.Encode()) {
			t.Errorf("%+v has two encodings", s)
		}
		seats, ok := seatwire.DecodeSeats(body, sha256.Sum256(body))
		if again, _ := seatwire.EncodeSeats(seats); ok && !bytes.HasPrefix(body, again) {
			t.Errorf("%v has two encodings", seats)
		}
		if _, ok := seatwire.DecodeSeats(body, chain.Hash{}); ok {
			t.Error("a list of seats is read under another hash")
		}
	})
}

func FuzzHandshake(f *testing.F) {
	m := newMeeting(f)
	packet, _ := m.caller.Initiation("replica", seatwire.Play)
	_, notice, _ := m.host.Admit(packet, m.now)
	f.Add(packet)
	f.Add(notice)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, _, err := m.host.Admit(data, m.now); err == nil {
			t.Fatal("a stranger is admitted")
		}
		_, finish := m.caller.Initiation("replica", seatwire.Play)
		if _, err := finish(data); err == nil {
			t.Fatal("a stranger is taken for a replica")
		}
	})
}

// A token request is answered by a notice, which is read as the reply to an initiation is.
func FuzzTokenRequest(f *testing.F) {
	m := newMeeting(f)
	for _, purpose := range []seatwire.Purpose{seatwire.Play, seatwire.Fetch} {
		packet, _ := m.caller.Initiation("replica", purpose)
		f.Add(packet, seatwire.TokenRequestSize)
	}
	const echo = 8
	f.Fuzz(func(t *testing.T, start []byte, length int) {
		tokenRequest := make([]byte, uint(length)%(2*seatwire.TokenRequestSize))
		copy(tokenRequest, start)
		reply := m.host.TokenRequested(tokenRequest)
		if reply == nil {
			return
		}
		if len(reply) > len(tokenRequest)/8 || !bytes.Equal(reply, m.host.TokenRequested(tokenRequest)) {
			t.Fatalf("%d bytes earn %d, or change the next reply", len(tokenRequest), len(reply))
		}
		_, finish := m.caller.Initiation("replica", seatwire.Play)
		_, err := finish(append(make([]byte, seatwire.HeaderSize), reply[echo:]...))
		if !errors.Is(err, seatwire.Unproved) && !errors.Is(err, seatwire.Unseated) {
			t.Fatalf("the reply is read as %v", err)
		}
	})
}

// Nothing vouches for a notice, so whatever one says, the next true one must put the seat right.
func FuzzNotice(f *testing.F) {
	m := newMeeting(f)
	packet, _ := m.caller.Initiation("replica", seatwire.Play)
	for replica := range 2 {
		m.boot(replica)
		_, notice, _ := m.host.Admit(packet, m.now)
		f.Add(notice)
	}
	f.Fuzz(func(t *testing.T, notice []byte) {
		m.now = m.now.Add(time.Minute)
		for try := range 3 {
			packet, finish := m.caller.Initiation("replica", seatwire.Play)
			reply := notice
			if try > 0 {
				_, reply, _ = m.host.Admit(packet, m.now)
			}
			if _, err := finish(reply); err == nil && try > 0 {
				return
			}
		}
		t.Fatal("the seat is kept out")
	})
}
