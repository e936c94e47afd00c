package seatport

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// A borrower asks every peer for a part, but each piece crosses its link once. A lender offers a piece when the seat has paid
// for it there, and sends it as soon as it is ordered. So a lender that is busy makes few offers and holds nothing up, and one that
// is late with an order has been slowed. The borrower paces its orders, so liars cannot fill its link. inflow.go makes the decisions.
//
// On a loan's stream the lender first lists the pieces. Then, for each of them, it sends one byte as an offer,
// the borrower sends the number of any piece as one byte, and the lender sends that piece.

const (
	// A peer that has not supplied the part is asked again after a pause. That doubles, since liars can name parts which nobody has.
	leastLoanPause, mostLoanPause = 100 * time.Millisecond, 800 * time.Millisecond
	mostPieces                    = (partclient.MaxPacked + loanPiece - 1) / loanPiece
	pieceIDSize                   = 4 + sha256.Size
)

// pieceID names a piece by its bytes, so a lender that has the part wrong cannot spoil what the others send.
type pieceID struct {
	size uint32
	sum  chain.Hash
}

func idOfPiece(piece []byte) pieceID { return pieceID{uint32(len(piece)), sha256.Sum256(piece)} }

// Offers returns the lender's end of one loan's stream, for [Port.Lend] to call.
func Offers(orders io.Reader, send func([]byte) error) func(packed []byte, _ int) error {
	var pieces [][]byte
	return func(packed []byte, _ int) error {
		var w wire.Writer
		if pieces == nil {
			pieces = slices.Collect(slices.Chunk(packed, loanPiece))
			w.U8(uint8(len(pieces)))
			for _, piece := range pieces {
				id := idOfPiece(piece)
				w.U32(id.size)
				w.B32(id.sum)
			}
		}
		w.U8(0)
		if err := send(w); err != nil {
			return fmt.Errorf("offering a piece: %w", err)
		}
		order, err := readBytes(orders, 1)
		if err != nil {
			return err
		}
		if int(order[0]) >= len(pieces) {
			return errBadLoan
		}
		return send(pieces[order[0]])
	}
}

var errBadLoan = errors.New("the other end of a loan broke its rules")

func readBytes(from io.Reader, n int) ([]byte, error) {
	data := make([]byte, n)
	if _, err := io.ReadFull(from, data); err != nil {
		return nil, fmt.Errorf("reading a loan's stream: %w", err)
	}
	return data, nil
}

// Lender opens a loan's stream to one peer. Its reads and writes must fail soon after ctx ends.
type Lender func(ctx context.Context) (io.ReadWriteCloser, error)

// Gather gets the part of a loan that was passed to [Config.Borrow]. It returns the first that is right, or nil once each
// lender has failed. Until then it asks again those that have, since one may be about to get the part while a path holds up another.
func (p *Port) Gather(ctx context.Context, what Loan, lenders map[uint8]Lender) []byte {
	g := p.inflow.begin(what.tab, time.Now())
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan []byte, 2*len(lenders)) // Each peer's first failure is told as nil.
	for id, open := range lenders {
		asking.Go(func() {
			for pause := leastLoanPause; ; pause = min(2*pause, mostLoanPause) {
				packed, err := p.gatherFrom(ctx, what, &ask{gathering: g, lender: id, first: make(chan struct{}, 1)}, open)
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

// gatherFrom takes up one lender's offers, until all the pieces that it has listed have come from anyone.
func (p *Port) gatherFrom(ctx context.Context, what Loan, a *ask, open Lender) ([]byte, error) {
	stream, err := open(ctx)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	a.listed, err = readList(stream)
	if err != nil {
		return nil, err
	}
	packed := p.inflow.whole(a)
	for ; packed == nil; packed = p.inflow.whole(a) {
		if err := p.takeOffer(ctx, a, stream); err != nil {
			return nil, err
		}
	}
	if _, err := partclient.Unpack(what.Part, packed); err != nil {
		p.inflow.rest(a, time.Now())
		return nil, fmt.Errorf("borrowing from replica %d: %w", a.lender, err)
	}
	return packed, nil
}

func readList(stream io.Reader) (listed []pieceID, err error) {
	count, err := readBytes(stream, 1)
	if err != nil {
		return nil, err
	}
	if count[0] == 0 || count[0] > mostPieces {
		return nil, errBadLoan
	}
	list, err := readBytes(stream, int(count[0])*pieceIDSize)
	if err != nil {
		return nil, err
	}
	r := wire.NewReader(list)
	for range count[0] {
		id := pieceID{r.U32(), r.B32()}
		if id.size == 0 || id.size > loanPiece {
			return nil, errBadLoan
		}
		listed = append(listed, id)
	}
	return listed, nil
}

// takeOffer waits for an offer and for the seat's turn, and then gets one piece, unless none is missing by then.
func (p *Port) takeOffer(ctx context.Context, a *ask, stream io.ReadWriter) error {
	if _, err := readBytes(stream, 1); err != nil {
		return err
	}
	defer p.inflow.withdraw(a)
	next := p.inflow.next(a, time.Now(), p.LinkRate)
	for ; next.pause > 0; next = p.inflow.next(a, time.Now(), p.LinkRate) {
		select {
		case <-time.After(next.pause):
		case <-a.first:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if next.done {
		return nil
	}
	if _, err := stream.Write([]byte{byte(next.piece)}); err != nil {
		return fmt.Errorf("ordering a piece: %w", err)
	}
	id := a.listed[next.piece]
	piece, err := readBytes(stream, int(id.size))
	if err != nil {
		return err
	}
	if idOfPiece(piece) != id {
		return errBadLoan
	}
	p.inflow.keep(a, id, piece, time.Now())
	return nil
}
