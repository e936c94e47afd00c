package witness

import (
	"crypto/ed25519"
	"errors"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A request is a version, a random challenge, and perhaps an order. Orders and answers are signed, and neither
// can be replayed: an order names the witness's token, and an answer the challenge. So the port needs no TLS.
const (
	path           = "/witness"
	messageVersion = 1
	maxMessage     = 64 << 10
)

// Order tells a witness to take a head.
type Order struct {
	Held
	Replaces chain.Hash // the token of the witness's last answer
	Conflict bool       // The ledger lacks the head that is to go, so the witness keeps that as evidence.
	Roster   place.Roster

	signer place.Certificate
}

// Answer is what a witness has on its disk.
type Answer struct {
	Held
	Token   chain.Hash
	Voucher chain.Approval // It is for the incarnation, and has no signature if the witness is empty.
}

var errForged = errors.New("it is not signed by the right key for this chain")

// seal signs a message for a chain, and for one purpose.
func seal(purpose string, body []byte, secret ed25519.PrivateKey, id chain.ID) []byte {
	return append(ed25519.Sign(secret, sealed(purpose, body, id)), body...)
}

func sealed(purpose string, body []byte, id chain.ID) []byte {
	w := wire.Writer("kestrel witness " + purpose + "\x00")
	w.B32(id)
	w.Raw(body)
	return w
}

// unseal returns a reader of the message, and a test of who signed it.
func unseal(purpose string, data []byte, id chain.ID) (_ *wire.Reader, signedBy func(chain.Key) bool) {
	r := wire.NewReader(data)
	var signature chain.Signature
	r.Raw(signature[:])
	body := data[min(len(signature), len(data)):]
	return r, func(key chain.Key) bool {
		return chain.Approval{Key: key, Signature: signature}.Verify(sealed(purpose, body, id))
	}
}

func (o Order) seal(by place.Credentials, id chain.ID) []byte {
	var w wire.Writer
	o.write(&w)
	w.B32(o.Replaces)
	w.Bool(o.Conflict)
	o.Roster.Write(&w)
	by.Write(&w)
	return seal("order", w, by.Secret, id)
}

func unsealOrder(data []byte, id chain.ID, authority chain.Key) (Order, error) {
	r, signedBy := unseal("order", data, id)
	o := Order{readHeld(r), r.B32(), r.Bool(), place.ReadRoster(r), place.ReadCertificate(r)}
	if r.Done() != nil || !o.signer.SignedBy(authority) || !signedBy(o.signer.Key) {
		return Order{}, errForged
	}
	return o, nil
}

func (a Answer) seal(challenge chain.Hash, secret ed25519.PrivateKey, id chain.ID) []byte {
	var w wire.Writer
	w.B32(challenge)
	a.write(&w)
	w.B32(a.Token)
	w.Raw(a.Voucher.Signature[:])
	return seal("answer", w, secret, id)
}

func unsealAnswer(data []byte, challenge chain.Hash, witness chain.Key, id chain.ID) (Answer, error) {
	r, signedBy := unseal("answer", data, id)
	echoed, a := r.B32(), Answer{readHeld(r), r.B32(), chain.Approval{Key: witness}}
	r.Raw(a.Voucher.Signature[:])
	if r.Done() != nil || echoed != challenge || !signedBy(witness) || !a.Empty() && !a.Incarnation.VouchedBy(a.Voucher, id) {
		return Answer{}, errForged
	}
	return a, nil
}
