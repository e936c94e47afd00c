package replica

import (
	"context"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A follower whose ledger is out of date may not know a seat, or its playing key. It would turn that seat away,
// so no tunnel would fail, and the ticks would go on. While it does not serve, it therefore asks its peers who holds the seats.
// It uses their word only to admit callers. The leader judges every relay's knock by its own ledger.
const (
	seatListPath = "/seats/1"
	// seatListPause spaces the requests to each peer.
	seatListPause = 500 * time.Millisecond
	// seatListLife is how long a list is passed on, and holds out against lower ones, unless it is heard again.
	seatListLife = 5 * time.Second
)

// seatList is the seats as they stood after a block.
type seatList struct {
	height uint64
	seats  []seatwire.Seat
	// passedOn says that its sender does not serve, and had it from one that does. It goes no further, which is as far as a detour goes.
	passedOn bool
}

func (l seatList) encode() []byte {
	var w wire.Writer
	w.U64(l.height)
	w.Bool(l.passedOn)
	w.U32(uint32(len(l.seats)))
	for _, s := range l.seats {
		w.B32(s.Owner)
		w.B32(s.Playing)
	}
	return w
}

func decodeSeatList(encoded []byte, mostSeats uint32) (seatList, error) {
	r := wire.NewReader(encoded)
	l := seatList{height: r.U64(), passedOn: r.Bool()}
	for range min(r.U32(), mostSeats) {
		l.seats = append(l.seats, seatwire.Seat{Owner: r.B32(), Playing: r.B32()})
	}
	return l, r.Done()
}

// heardSeats is the best list that the peers have given. It reads no clock, and is safe for concurrent use.
type heardSeats struct {
	mu   sync.Mutex
	list seatList
	at   time.Time
}

// hear takes a list that is as high and as near to its source. But one that nobody repeats
// gives way to any, since a restore may have undone it, or a thief made it up.
func (h *heardSeats) hear(l seatList, now time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	better := l.height >= h.list.height && (!l.passedOn || h.list.passedOn)
	if better || now.Sub(h.at) > seatListLife {
		h.list, h.at = l, now
	}
}

func (h *heardSeats) get() (l seatList, at time.Time) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.list, h.at
}

func (h *heardSeats) forget() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.list, h.at = seatList{}, time.Time{}
}

// keepHearingSeats asks each peer on a goroutine of its own, so that none can hold up another's answer.
func (r *Replica) keepHearingSeats(ctx context.Context) error {
	var asking sync.WaitGroup
	for _, peer := range r.lenders.IDs {
		asking.Go(func() {
			for wait.For(ctx, seatListPause) {
				if r.inTouch() == nil {
					r.heardSeats.forget()
				} else {
					r.askForSeats(ctx, peer)
				}
			}
		})
	}
	asking.Wait()
	return nil
}

func (r *Replica) askForSeats(ctx context.Context, peer consensus.ID) {
	ctx, cancel := context.WithTimeout(ctx, seatListLife)
	defer cancel()
	// Package consensus logs a peer that cannot be reached.
	_ = r.lenders.Get(ctx, peer, seatListPath, lenderPatience, func(from io.Reader) error {
		const header, eachSeat = 13, 64
		encoded, err := io.ReadAll(io.LimitReader(from, header+eachSeat*int64(r.constants.Seats)))
		if err != nil {
			return err
		}
		l, err := decodeSeatList(encoded, uint32(r.constants.Seats))
		if err == nil {
			r.heardSeats.hear(l, time.Now())
		}
		return err
	})
}

func (r *Replica) serveSeatList(w http.ResponseWriter, _ *http.Request) {
	if v := r.seatsView(); v.Serving {
		_, _ = w.Write(seatList{height: v.Height, seats: v.Seats}.encode()) // The peer asks again.
		return
	}
	l, at := r.heardSeats.get()
	if l.passedOn || time.Since(at) > seatListLife {
		http.Error(w, "this replica may be out of date", http.StatusServiceUnavailable)
		return
	}
	l.passedOn = true
	_, _ = w.Write(l.encode()) // The peer asks again.
}
