package replica

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// This file carries loans between replicas. seatport/loan.go says when a part is borrowed, and what a seat pays for it.
const (
	loanPath = "/loan/2"
	// mostAskers lets a request go as far as a detour does: from the follower that the seat has called, through one other.
	mostAskers = 2
	// lenderPatience is how long a peer may take to accept a request. What it then sends may be slow, since the seat's share may be small.
	lenderPatience = 2 * time.Second
	// loanPatience ends a loan that a path holds open while no other peer has the part.
	loanPatience = 30 * time.Second
)

// borrow asks every peer that the request has not come through.
func (r *Replica) borrow(ctx context.Context, what seatport.Loan) []byte {
	if len(what.Askers) >= mostAskers {
		return nil
	}
	what.Askers = append(slices.Clone(what.Askers), uint8(r.member.ID()))
	lenders := map[uint8]seatport.Lender{}
	for _, id := range r.lenders.IDs {
		if !slices.Contains(what.Askers, uint8(id)) {
			lenders[uint8(id)] = func(ctx context.Context) (io.ReadWriteCloser, error) { return r.callLender(ctx, id, what) }
		}
	}
	ctx, cancel := context.WithTimeout(ctx, loanPatience)
	defer cancel()
	return r.seats.Gather(ctx, what, lenders)
}

// loanStream is a request whose body carries the borrower's orders, and whose response carries the lender's answers.
type loanStream struct {
	io.Reader
	io.Writer
	end context.CancelFunc
}

func (s loanStream) Close() error {
	s.end()
	return nil
}

func (r *Replica) callLender(ctx context.Context, lender consensus.ID, what seatport.Loan) (io.ReadWriteCloser, error) {
	ctx, end := context.WithCancel(ctx)
	body, orders := io.Pipe()
	context.AfterFunc(ctx, func() { _ = body.CloseWithError(ctx.Err()) })
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, lender.URL()+loanPath+"?for="+encodeLoan(what), body)
	if err != nil {
		end()
		return nil, fmt.Errorf("making a request for %s: %w", what.Part, err)
	}
	unaccepted := time.AfterFunc(lenderPatience, end)
	response, err := r.lenders.Client.Do(request)
	unaccepted.Stop()
	if err != nil {
		end()
		return nil, fmt.Errorf("asking replica %d for %s: %w", lender, what.Part, err)
	}
	context.AfterFunc(ctx, func() { _ = response.Body.Close() })
	if response.StatusCode != http.StatusOK {
		end()
		return nil, fmt.Errorf("asking replica %d for %s: %s", lender, what.Part, response.Status)
	}
	return loanStream{response.Body, orders, end}, nil
}

// serveLoan accepts a request at once. The answer is empty if the part is lacking.
func (r *Replica) serveLoan(w http.ResponseWriter, request *http.Request) {
	what, err := decodeLoan(request.URL.Query().Get("for"))
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	control := http.NewResponseController(w)
	send := func(data []byte) error {
		_, err := w.Write(data)
		return errors.Join(err, control.Flush())
	}
	deadline := time.Now().Add(loanPatience)
	ctx, cancel := context.WithDeadline(request.Context(), deadline)
	defer cancel()
	if control.SetReadDeadline(deadline) == nil && send(nil) == nil {
		_ = r.seats.Lend(ctx, what, seatport.Offers(request.Body, send)) // The borrower finds that the stream has ended.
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
