package client

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/text/unicode/norm"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client/once"
)

// This file says what a payment's name means. Every program that takes a name goes by it, and testdata/names.json has the cases.
//
// The ledger saves one move for each reference, and a move that Kestrel rejects keeps its own. So a name has a few references,
// one for each try, and means the newest move under any of them. All are derived from the name alone, and all are looked up.
// A replacement is therefore found for as long as the ledger remembers it, even if the try that it replaced is forgotten.

// MaxTries is how many moves one name can have: the first, and those that replace a rejected one.
const MaxTries = 4

var errNoReference = errors.New("the reference is empty; give the payment a name, such as an invoice's number")

// Spellings lists the Unicode forms under which a name may have been saved. A new payment takes the first, which is composed.
func Spellings(name string) []string {
	return slices.Compact([]string{norm.NFC.String(name), name, norm.NFD.String(name)})
}

// FirstReference is that of a name's first try.
func FirstReference(sender chain.Key, name string) chain.ReferenceHash {
	return chain.HashReference(sender, Spellings(name)[0])
}

// triesFrom lists the references of MaxTries tries in a row.
func triesFrom(sender chain.Key, first chain.ReferenceHash) []chain.ReferenceHash {
	tries := []chain.ReferenceHash{first}
	for len(tries) < MaxTries {
		tries = append(tries, chain.HashReference(sender, "\x00follows "+tries[len(tries)-1].String()))
	}
	return tries
}

// References lists those that are derived from a name alone. A move under any other is found only through the one that it replaced, or the ledger's note of that.
func References(sender chain.Key, name string) []chain.ReferenceHash {
	return paymentNamed(sender, name).references()
}

// Payment is what the ledger remembers under a name.
type Payment struct {
	// Move is the one that the name means, or nil if there is none. Kestrel may have rejected it.
	Move *api.Move

	tries     []chain.ReferenceHash // There are MaxTries of them.
	spellings []chain.ReferenceHash // A first try may be under one of these too.
	spent     int                   // The last try that was found is tries[spent-1].
	namedAt   uint64                // the block of the newest move under one of those references, or else of one that a note leads to
}

func (p *Payment) references() []chain.ReferenceHash {
	return slices.Concat(p.tries[:1], p.spellings, p.tries[1:])
}

func paymentNamed(sender chain.Key, name string) *Payment {
	p := &Payment{tries: triesFrom(sender, FirstReference(sender, name))}
	for _, other := range Spellings(name)[1:] {
		p.spellings = append(p.spellings, chain.HashReference(sender, other))
	}
	return p
}

// Next is the reference for the name's first move, or for one that replaces a rejected Move. It is false once the name has had MaxTries.
func (p *Payment) Next() (chain.ReferenceHash, bool) {
	if p.spent >= len(p.tries) {
		return chain.ReferenceHash{}, false
	}
	return p.tries[p.spent], true
}

// take adds a move that was found under one of the payment's references.
func (p *Payment) take(reference chain.ReferenceHash, m *api.Move) {
	p.spent = max(p.spent, 1, slices.Index(p.tries, reference)+1)
	if slices.Contains(p.references(), reference) || p.namedAt == 0 {
		p.namedAt = max(p.namedAt, m.Saved.GetHeight())
	}
	if p.Move == nil || m.Saved.GetHeight() > p.Move.Saved.GetHeight() {
		p.Move = m
	}
}

// FindPayment asks what a sender has saved under a name, in the blocks for which the ledger remembers references.
func (c *Client) FindPayment(ctx context.Context, sender chain.Key, name string) (*Payment, error) {
	if name == "" {
		return nil, errNoReference
	}
	p := paymentNamed(sender, name)
	if _, err := c.findPayments(ctx, sender, []*Payment{p}, recipients{}); err != nil {
		return nil, err
	}
	return p, nil
}

// recipients are up to api.MaxBatch addresses that are to be paid in one asset.
type recipients struct {
	addresses []string
	asset     chain.AssetID
}

// findPayments fills in some payments, and says how many accounts must be opened to pay each recipient.
func (c *Client) findPayments(ctx context.Context, sender chain.Key, payments []*Payment, to recipients) (map[string]uint64, error) {
	type search struct {
		payment    *Payment
		references []chain.ReferenceHash
	}
	var queue []search
	for _, p := range payments {
		queue = append(queue, search{p, p.references()})
	}
	toOpen := map[string]uint64{}
	for ; len(queue) > 0; to = (recipients{}) {
		request := &api.LookupRequest{Sender: sender.String(), Keys: to.addresses, Asset: assetField(to.asset)}
		asked := map[chain.ReferenceHash]*Payment{}
		// A name's references go in one call, so that all are answered as of one block.
		for ; len(queue) > 0 && len(request.References)+len(queue[0].references) <= api.MaxBatch; queue = queue[1:] {
			for _, reference := range queue[0].references {
				request.References, asked[reference] = append(request.References, reference.String()), queue[0].payment
			}
		}
		answer, err := query(ctx, c, api.LedgerClient.Lookup, request)
		if err != nil {
			return nil, err
		}
		for _, address := range answer.KeysWithoutPurse {
			toOpen[address] = 1
		}
		for _, address := range answer.UnknownKeys {
			toOpen[address] = mostAccounts(to.asset)
		}
		for reference, payment := range asked {
			var by chain.ReferenceHash
			if text, ok := answer.Replaced[reference.String()]; ok && slices.Contains(payment.references(), reference) && by.UnmarshalText([]byte(text)) == nil {
				queue = append(queue, search{payment, []chain.ReferenceHash{by}})
			}
		}
		for _, m := range answer.Moves {
			var reference chain.ReferenceHash
			if reference.UnmarshalText([]byte(m.Reference)) != nil || asked[reference] == nil {
				return nil, errors.New("a replica has answered with a move that was not asked for")
			}
			asked[reference].take(reference, m)
			// Stored blocks also hold replacements whose reference was derived from the id of the rejected move.
			if d := m.Withdrawal; m.Message != nil && d.GetSale() == nil && d.GetStage() != api.Stage_STAGE_PAID {
				queue = append(queue, search{asked[reference], []chain.ReferenceHash{chain.HashReference(sender, "\x00replaces "+m.Id)}})
			}
		}
	}
	return toOpen, nil
}

// facts are what is known of a name to a client that stores nothing, and that replaces no payment.
func (p *Payment) facts(name string, o Order) once.Facts {
	f := once.Facts{Named: true, OddName: CheckName(name) != nil}
	if p.Move != nil {
		f.Saved = []once.Saved{{Differs: p.Move.Intent != o.Intent().String(), Fate: once.Stands}}
	}
	return f
}

// receiptFor is what the ledger would answer to an order with the reference of a saved move.
func receiptFor(o Order, saved *api.Move) (chain.Receipt, error) {
	if saved.Intent != o.Intent().String() {
		return chain.Receipt{Reason: chain.ReferenceTaken}, nil
	}
	return (&api.Receipt{Id: saved.Id, Reason: chain.Duplicate.String(), Height: saved.Saved.GetHeight(), Salt: saved.Salt}).Chain()
}
