package seatwire

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// The block that confirms a lie also burns the true claim's bond, and a validator that has no other is then turned away. So it
// cannot learn of its defeat from a head. It inquires instead, with a token request or an initiation that has an epoch in the admission token's place.
//
// Anyone may inquire, since no replica remembers who once had a seat. The reply is the same for all, is shorter than a
// token request, and opens no connection. Each epoch result is signed only once, so a stranger costs less than with any other initiation.

// Nor does a validator with no seat hear of a replaced key from a head. So an inquiry about this epoch, which
// no chain reaches, is answered with the certificates that have replaced others. A replica that does not know of that sends none.
const keysEpoch = math.MaxUint64

// withSpan is added to the epoch of each inquiry, since a replica of fb3032d8 otherwise leaves out the winner. This release ignores it.
const withSpan = 1 << 62

// mostKeys keeps that reply shorter than half a token request.
const mostKeys = 5

// Outcome is an epoch's end, and what that epoch is computed from.
type Outcome struct {
	Inputs
	End chain.StateRoot
}

// Write encodes o in a fixed number of bytes.
func (o Outcome) Write(w *wire.Writer) {
	o.write(w)
	w.B32(o.End)
}

// ReadOutcome reads what Outcome.Write wrote.
func ReadOutcome(r *wire.Reader) Outcome {
	return Outcome{Inputs{r.B32(), chain.Inbox{Epoch: r.U64(), Messages: r.U32(), Root: r.B32()}}, r.B32()}
}

// EpochResult says which outcome was confirmed for an epoch.
type EpochResult struct {
	Outcome Outcome
	// Era is that of the replica's newest block. It changes whenever the ledger accepts a loss, after which the epoch may have been played again.
	Era    uint64
	Winner Winner
}

func (r EpochResult) write(w *wire.Writer) {
	r.Outcome.Write(w)
	w.U64(r.Era)
	r.Winner.Write(w)
}

// signed is what a replica signs.
func (r EpochResult) signed(id chain.ID) []byte {
	w := wire.Writer("kestrel ruling\x00")
	w.B32(id)
	r.write(&w)
	return w
}

// epochResults is what a Host can tell an inquirer. It has a lock of its own, so that nobody waits for a handshake.
type epochResults struct {
	secret ed25519.PrivateKey

	mu   sync.Mutex
	all  []signedEpochResult // They are of consecutive epochs, and there are at most mostEpochResults.
	last uint64              // This is the newest of those epochs.
	// newKeys is those certificates of the replica's roster that are not of the first generation.
	newKeys place.Roster
}

type signedEpochResult struct {
	EpochResult
	signature []byte // It is nil until someone has inquired.
}

// mostEpochResults take 2 MB. They cover a year of hourly epochs, or nine hours of the shortest.
const mostEpochResults = 1 << 13

// Rule brings the epoch results into line with a ledger, of which some epochs are confirmed. That may have
// another past than the last. The epoch result on an epoch that it has pruned has a zero outcome.
func (h *Host) Rule(confirmed uint64, on func(epoch uint64) EpochResult) {
	r := &h.epochResults
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := len(r.all); r.last > confirmed || n > 0 && r.all[n-1].EpochResult != on(r.last) {
		r.all, r.last = nil, 0
	}
	for r.last = max(r.last, confirmed-min(confirmed, mostEpochResults)); r.last < confirmed; r.last++ {
		if epochResult := on(r.last + 1); epochResult.Outcome != (Outcome{}) {
			r.all = append(r.all, signedEpochResult{EpochResult: epochResult})
		}
	}
	r.all = r.all[max(len(r.all)-mostEpochResults, 0):]
}

// ShowKeys gives the host the replica's roster, for those who inquire.
func (h *Host) ShowKeys(roster place.Roster) {
	r := &h.epochResults
	r.mu.Lock()
	defer r.mu.Unlock()
	r.newKeys = slices.DeleteFunc(slices.Clone(roster), func(c place.Certificate) bool { return c.Generation == 1 })
}

// answerInquiry returns the body of the reply. That is a single byte unless the epoch has been confirmed, or is keysEpoch.
func (h *Host) answerInquiry(k initiation) []byte {
	r, epoch := &h.epochResults, binary.LittleEndian.Uint64(k.admissionToken[:])
	r.mu.Lock()
	defer r.mu.Unlock()
	w := wire.Writer{byte(inquired)}
	if n := uint64(len(r.newKeys)); epoch == keysEpoch && n > 0 {
		// The ticket is random, so whoever keeps asking gets them all.
		from := k.ticket % n
		slices.Concat(r.newKeys[from:], r.newKeys[:from])[:min(n, mostKeys)].Write(&w)
	}
	if epoch &^= withSpan; epoch > r.last || r.last-epoch >= uint64(len(r.all)) {
		return w
	}
	found := &r.all[len(r.all)-1-int(r.last-epoch)]
	if found.signature == nil {
		found.signature = ed25519.Sign(r.secret, found.signed(h.chain))
	}
	w.Raw(found.signature)
	h.certificate.Write(&w)
	found.write(&w)
	return w
}

// ErrNoEpochResult means that a replica does not know the epoch to be confirmed. Nothing vouches for that.
var ErrNoEpochResult = errors.New("the replica has no result for that epoch")

// Inquire asks the replica at an address how an epoch was decided, and returns the answer and whose word it is. It needs no seat.
func (c *Caller) Inquire(ctx context.Context, address string, epoch uint64) (EpochResult, place.Certificate, error) {
	body, err := c.inquire(ctx, address, epoch|withSpan)
	if err != nil {
		return EpochResult{}, place.Certificate{}, fmt.Errorf("inquiring at %s: %w", address, err)
	}
	return c.readEpochResult(body, epoch)
}

// InquireKeys asks the replica at an address which keys have been replaced. It returns
// the caller's roster, which is unchanged if there is no good answer. It needs no seat.
func (c *Caller) InquireKeys(ctx context.Context, address string) place.Roster {
	body, err := c.inquire(ctx, address, keysEpoch)
	if err != nil || len(body) == 0 || Refusal(body[0]) != inquired {
		return c.Learn(nil)
	}
	return c.Learn(place.ReadRoster(wire.NewReader(body[1:])))
}

func (c *Caller) inquire(ctx context.Context, address string, epoch uint64) (body []byte, err error) {
	k := initiation{purpose: Inquire, ticket: rand.Uint64()}
	binary.LittleEndian.PutUint64(k.admissionToken[:], epoch)
	packet := make([]byte, TokenRequestSize)
	copy(packet, k.encode())
	return c.requestOrInitiate(ctx, address, packet, InitiationSize)
}

// requestOrInitiate sends a token request. If the path carries no token requests, it sends an initiation with so many of the first bytes.
func (c *Caller) requestOrInitiate(ctx context.Context, address string, tokenRequest []byte, initiationSize int) (body []byte, err error) {
	dial := dialer(c.Dial)
	if dial == nil {
		body, _, answered := c.exchange(ctx, address, tokenRequest, patientTokenRequests)
		if answered {
			return body, nil
		}
		dial = DialTCP
	}
	raw, err := dial(ctx, address)
	if err != nil {
		return nil, err
	}
	o := deliver(ctx, raw, tokenRequest[:initiationSize], c.copier(address, raw))
	if o.conn != nil {
		o.conn.Close()
	}
	return o.reply[min(HeaderSize, len(o.reply)):], o.err
}

// readEpochResult believes only a holder whom the authority vouches for, and who is not known to have been replaced.
func (c *Caller) readEpochResult(body []byte, epoch uint64) (EpochResult, place.Certificate, error) {
	const signatureEnd = 1 + ed25519.SignatureSize
	if len(body) < signatureEnd || Refusal(body[0]) != inquired {
		return EpochResult{}, place.Certificate{}, ErrNoEpochResult
	}
	r := wire.NewReader(body[signatureEnd:])
	holder, epochResult := place.ReadCertificate(r), EpochResult{Outcome: ReadOutcome(r), Era: r.U64(), Winner: ReadWinner(r)}
	vouched := r.Done() == nil && holder.Place != 0 && c.Learn(place.Roster{holder}).Holder(holder.Place) == holder
	if !vouched || epochResult.Outcome.Inbox.Epoch != epoch || !ed25519.Verify(holder.Key[:], epochResult.signed(c.chain), body[1:signatureEnd]) {
		return EpochResult{}, place.Certificate{}, errors.New("no replica of this chain has signed that result of the epoch")
	}
	return epochResult, holder, nil
}
