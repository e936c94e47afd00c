package replica

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// This file carries loans between replicas. seatport/loan.go says when a part is borrowed, and what a seat pays for it.
const (
	loanPath = "/loan/1"
	// mostAskers lets a request go as far as a detour does: from the follower that the seat has called, through one other.
	mostAskers = 2
	// lenderPatience is how long a peer may take to accept a request. What it then sends may be slow, since the seat's share may be small.
	lenderPatience = 2 * time.Second
	// loanPatience ends a loan that a path holds open while no other peer has the part.
	loanPatience = 30 * time.Second
	// A peer that has not supplied the part is asked again after a pause. That doubles, since liars can name parts which nobody has.
	leastLoanPause, mostLoanPause = 100 * time.Millisecond, 800 * time.Millisecond
)

// borrow asks every peer at once, so none can hold it up. It returns the first part that is right, or nil once each peer has failed.
// Until then it asks again those that have, since one may be about to get the part while a path holds up another.
func (r *Replica) borrow(ctx context.Context, what seatport.Loan) []byte {
	if len(what.Askers) >= mostAskers {
		return nil
	}
	what.Askers = append(slices.Clone(what.Askers), uint8(r.member.ID()))
	lenders := slices.DeleteFunc(slices.Clone(r.lenders.IDs), func(id consensus.ID) bool { return slices.Contains(what.Askers, uint8(id)) })
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, loanPatience)
	defer cancel()
	answers := make(chan []byte, 2*len(lenders)) // Each peer's first failure is told as nil.
	for _, lender := range lenders {
		asking.Go(func() {
			for pause := leastLoanPause; ; pause = min(2*pause, mostLoanPause) {
				packed, err := r.borrowFrom(ctx, lender, what)
				if err == nil || pause == leastLoanPause {
					answers <- packed
				}
				if err == nil || !wait.For(ctx, pause) {
					return
				}
			}
		})
	}
	for range lenders {
		packed := <-answers
		if packed != nil {
			return packed
		}
	}
	return nil
}

func (r *Replica) borrowFrom(ctx context.Context, lender consensus.ID, what seatport.Loan) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, lender.URL()+loanPath+"?for="+encodeLoan(what), nil)
	if err != nil {
		return nil, fmt.Errorf("making a request for %s: %w", what.Part, err)
	}
	unaccepted := time.AfterFunc(lenderPatience, cancel)
	response, err := r.lenders.Client.Do(request)
	unaccepted.Stop()
	if err != nil {
		return nil, fmt.Errorf("asking replica %d for %s: %w", lender, what.Part, err)
	}
	defer response.Body.Close()
	packed, err := io.ReadAll(io.LimitReader(response.Body, partclient.MaxPacked))
	if err == nil {
		// This also refuses an empty answer, or an error's text. Otherwise the quickest peer could keep a better one from being heard.
		_, err = partclient.Unpack(what.Part, packed)
	}
	if err != nil {
		return nil, fmt.Errorf("borrowing from replica %d: %w", lender, err)
	}
	return packed, nil
}

// serveLoan accepts a request at once. The answer is empty if the part is lacking.
func (r *Replica) serveLoan(w http.ResponseWriter, request *http.Request) {
	what, err := decodeLoan(request.FormValue("for"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	send := func(piece []byte) error {
		_, err := w.Write(piece)
		return errors.Join(err, http.NewResponseController(w).Flush())
	}
	ctx, cancel := context.WithTimeout(request.Context(), loanPatience)
	defer cancel()
	if send(nil) == nil {
		_ = r.seats.Lend(ctx, what, send) // The borrower finds that the part is not whole.
	}
}

func encodeLoan(what seatport.Loan) string {
	var w wire.Writer
	w.B32(what.Seat)
	what.Part.Write(&w)
	w.U8(uint8(len(what.Askers)))
	w.Raw(what.Askers)
	return hex.EncodeToString(w)
}

func decodeLoan(text string) (seatport.Loan, error) {
	encoded, err := hex.DecodeString(text)
	r := wire.NewReader(encoded)
	what := seatport.Loan{Seat: r.B32(), Part: parts.ReadID(r)}
	for range r.U8() {
		what.Askers = append(what.Askers, r.U8())
	}
	if len(what.Askers) == 0 {
		r.Fail()
	}
	return what, errors.Join(err, r.Done())
}
