package seatport

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/hearing"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

const (
	// A connection has two parts in hand, so that one is packed while the other is sent.
	// A want is read only when there is room for its part, so wants have no queue here.
	partsInHand = 2
	mostReads   = partsInHand * seatwire.MaxFetching
	// leastPiece keeps a small share from being spent on the headers of frames and packets.
	leastPiece = 4 << 10
	wantSize   = seatwire.Overhead + parts.IDSize
)

// downloads is one seat's.
type downloads struct {
	fetching  []*fetching // There are at most seatwire.MaxFetching, oldest first.
	allowance allowance
	// reading counts the calls of ReadPart that have not returned, and is at most mostReads. It is the seat's and not
	// a connection's, so that dialling again cannot pile up calls.
	reading atomic.Int32
	sweeps  int // The seat's connections take turns to go first.
}

// fetching is a connection that carries downloads.
type fetching struct {
	*socket
	cipher  seatwire.Cipher
	process uint32      // See seatwire.Guest.
	inHand  []*outgoing // There are at most partsInHand, in the order in which they were wanted.
	busy    bool        // It has a part in hand, or bytes that have not arrived.
}

// outgoing is a part that has been wanted.
type outgoing struct {
	packed atomic.Pointer[[]byte] // It is nil until it has been looked for.
	sent   int
}

// addFetching makes room by ending the caller's own older connection, or if it has none, the oldest.
// Otherwise whoever held the paths of one validator could end each download of its twin's.
func (d *downloads) addFetching(a arrival) {
	if len(d.fetching) == seatwire.MaxFetching {
		own := slices.IndexFunc(d.fetching, func(f *fetching) bool { return f.process == a.Process })
		d.dropFetching(d.fetching[max(own, 0)])
	}
	a.near.limitSending(fetchingSendBuffer)
	a.near.limitReceiving(0)
	d.fetching = append(d.fetching, &fetching{socket: a.near, cipher: a.Cipher, process: a.Process})
}

func (d *downloads) dropFetching(f *fetching) {
	f.reset()
	d.fetching = slices.DeleteFunc(d.fetching, func(other *fetching) bool { return other == f })
}

// serveDownloads gives equal shares to the seats that have anything to come.
func (l *loop) serveDownloads(gap time.Duration) {
	downloading := 0
	for _, s := range l.seats {
		l.eachFetching(s, func(f *fetching) error { return l.hearWants(s, f) })
		if s.busyConnections() > 0 {
			downloading++
		}
	}
	if l.Strangers != nil {
		l.loan.follow(l.LinkRate, l.Strangers(), gap)
	}
	each := shareOf(l.LinkRate*seatwire.DownloadPercent/100, l.loan.rate, l.timing, gap, l.sentBytes, max(downloading, 1), l.committing && l.awaiting == nil)
	for _, s := range l.seats {
		s.allowance.grant(each)
		busy := s.busyConnections()
		l.eachFetching(s, func(f *fetching) error {
			if !f.busy {
				return nil
			}
			f.pace(each.pace / busy)
			return l.sendParts(s, f)
		})
		s.sweeps++
	}
}

func (d *downloads) busyConnections() (n int) {
	for _, f := range d.fetching {
		if f.busy {
			n++
		}
	}
	return n
}

// eachFetching resets a connection after any error.
func (l *loop) eachFetching(s *seat, serve func(*fetching) error) {
	all := slices.Clone(s.fetching)
	for i := range all {
		f := all[(s.sweeps+i)%len(all)]
		if err := serve(f); err != nil {
			s.dropFetching(f)
			l.noteReset(s, err)
		}
	}
}

func (l *loop) hearWants(s *seat, f *fetching) error {
	room := min(partsInHand-len(f.inHand), mostReads-int(s.reading.Load()))
	if room <= 0 {
		return nil
	}
	err := l.readFrames(f.socket, max(room*wantSize, seatwire.FrameSize(f.unread)), func(frame []byte) error {
		tag, body, err := f.cipher.Open(frame)
		if err != nil {
			return err
		}
		m, err := seatwire.Decode(tag, body)
		want, ok := m.(seatwire.Want)
		if err != nil || !ok {
			return hearing.ErrUnasked
		}
		part := new(outgoing)
		f.inHand, f.busy = append(f.inHand, part), true
		s.reading.Add(1)
		go func() {
			packed, _ := l.ReadPart(parts.ID(want)) // An empty part says that it is lacking.
			s.reading.Add(-1)
			part.packed.Store(&packed)
		}()
		return nil
	})
	if err == nil && seatwire.FrameSize(f.unread) > wantSize+seatwire.Slack {
		return hearing.ErrUnasked
	}
	return err
}

// sendParts sends as much as the seat's allowance covers and the kernel takes.
func (l *loop) sendParts(s *seat, f *fetching) error {
	// A seat chooses the size of its packets and how many get lost, so it pays for those too.
	overhead, queued := f.cost()
	s.allowance.spend(overhead)
	if err := f.write(nil); err != nil {
		return err
	}
	f.busy = queued || len(f.unsent) > 0 || len(f.inHand) > 0
	for len(f.inHand) > 0 && s.allowance > 0 && len(f.unsent) == 0 {
		part := f.inHand[0]
		packed := part.packed.Load()
		if packed == nil {
			break
		}
		size := min(len(*packed)-part.sent, max(int(s.allowance), leastPiece), seatwire.PieceSize)
		tag, piece := seatwire.TagPiece, (*packed)[part.sent:][:size]
		part.sent += size
		if part.sent == len(*packed) {
			tag, f.inHand = seatwire.TagPart, slices.Delete(f.inHand, 0, 1)
			s.allowance.finish(part.sent)
		}
		l.sealed = f.cipher.SealFrame(l.sealed[:0], tag, piece)
		s.allowance.spend(len(l.sealed))
		if err := l.send(f.socket, l.sealed); err != nil {
			return err
		}
	}
	// The next wants are read now, so that their parts are ready by the next sweep.
	return l.hearWants(s, f)
}
