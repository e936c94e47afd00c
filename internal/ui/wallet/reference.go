package wallet

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
)

// Every payment has a reference, and the ledger saves one move for each. If the user gives none, it is derived from the move.
// Package client says what a name means. Whatever follows an unnamed payment has a reference that is derived from that one's id.
// Any machine can therefore find them all. A derived name begins with a zero byte, which no argument of a command can hold.

func (w *Wallet) named() bool { return w.Reference != "" }

// firstReference is where a command starts to look for its payment.
func (w *Wallet) firstReference(j *job) chain.ReferenceHash {
	if w.named() {
		return client.FirstReference(w.Key(), w.Reference)
	}
	return w.referenceAfter(j, w.After.String())
}

// hashesOf lists the references that a name's first try may have.
func (w *Wallet) hashesOf(name string) (hashes []chain.ReferenceHash) {
	for _, spelling := range client.Spellings(name) {
		hashes = append(hashes, chain.HashReference(w.Key(), spelling))
	}
	return hashes
}

// referenceAfter is that of the payment which follows the one with an id, or replaces it. Only earlier releases gave it to a named one.
func (w *Wallet) referenceAfter(j *job, id string) chain.ReferenceHash {
	if w.named() {
		return chain.HashReference(w.Key(), "\x00replaces "+id)
	}
	return chain.HashReference(w.Key(), "\x00unnamed "+intentOf(j.asked)+" after "+id)
}

func (w *Wallet) randomReference() chain.ReferenceHash {
	return chain.HashReference(w.Key(), "\x00anew "+rand.Text())
}

func intentOf(move chain.Move) string { return client.Order{Move: move}.Intent().String() }

// lookUp asks for the move that was saved under an order's reference, or for the order itself if it has none.
func (w *Wallet) lookUp(ctx context.Context, o client.Order) (*api.Move, error) {
	answer, err := ask(ctx, w, func(ctx context.Context) (*api.MoveResponse, error) {
		if o.Reference.IsZero() {
			return w.Ledger.FindOrder(ctx, o)
		}
		return w.Ledger.FindReference(ctx, w.Key(), o.Reference)
	})
	if err != nil {
		return nil, fmt.Errorf("asking whether the move has been made: %w", err)
	}
	return answer.Move, nil
}

// payments lists the move that was saved under a reference, and all that have followed it.
func (w *Wallet) payments(ctx context.Context, j *job, reference chain.ReferenceHash) (saved []*api.Move, err error) {
	for {
		m, err := w.lookUp(ctx, client.Order{Reference: reference})
		if m == nil {
			return saved, err
		}
		saved, reference = append(saved, m), w.referenceAfter(j, m.Id)
	}
}

// TrackReference is Track for the payment that has the wallet's reference, or for the last that replaced it.
func (w *Wallet) TrackReference(ctx context.Context, untilFinal bool) (err error) {
	j := new(job)
	if j.status, err = ask(ctx, w, w.Ledger.Status); err != nil {
		return err
	}
	p, err := w.namedPayment(ctx, j)
	if err != nil {
		return err
	}
	if p.Move == nil {
		return fmt.Errorf("%s has no move with the reference %q in the last %d blocks, which the ledger remembers\n"+
			"One may still be on its way. If it was first tried within those blocks, run its command again, which pays it once", w.Key(), w.Reference, j.status.ReferenceBlocks)
	}
	var id chain.MoveID
	if err := id.UnmarshalText([]byte(p.Move.Id)); err != nil {
		return err
	}
	return w.Track(ctx, id, untilFinal)
}
