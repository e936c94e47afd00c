package seatwire

import (
	"context"
	"crypto/hmac"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A seat can see a new certificate that no replica has. If it only refused the old holder, that one could lead on and count
// ticks against it. So it informs each replica that still trusts an old key, and the old holder too, which then stops.
//
// It does so with a token request or an initiation in which the certificate follows the fields, and then a MAC of both. The authority's signature
// is what counts. The MAC only says whom to blame for a forgery, so that no liar can cost the replica more than one signature for
// each playing key, or crowd out another seat. There is no ticket, since a certificate that is known already changes nothing.

// informationSize is the length of the fields, the certificate and the MAC.
const informationSize = fieldsSize + place.CertificateSize + macSize

// MaxFirstPacket is the most that Host.Admit may need to see, since this is longer than an initiation.
const MaxFirstPacket = informationSize

// Inform hands a certificate to the holder of another, at an address. Nothing vouches for
// the reply, so the seat must do it again for as long as it sees that the replica has not heard.
func (c *Caller) Inform(ctx context.Context, address string, holder, news place.Certificate) error {
	tokenRequest, err := c.Information(holder, news)
	if err == nil {
		_, err = c.requestOrInitiate(ctx, address, tokenRequest, informationSize)
	}
	if err != nil {
		return fmt.Errorf("informing %s at %s of %s: %w", holder, address, news, err)
	}
	return nil
}

// Information returns the token request that Inform sends. It does no I/O.
func (c *Caller) Information(holder, news place.Certificate) ([]byte, error) {
	pair, err := newPair(c.chain, c.heldKeys()[0].exchange, holder.Key)
	if err != nil {
		return nil, err
	}
	w := wire.Writer(initiation{purpose: Inform, seat: c.Owner, ticket: rand.Uint64()}.encode())
	news.Write(&w)
	return slices.Concat(w, pair.mac(w), make([]byte, TokenRequestSize-informationSize)), nil
}

// takeInformation passes on the certificate in a packet if it is true and new, and returns the body of the reply.
func (h *Host) takeInformation(k initiation, packet []byte) []byte {
	news, isNew := h.judgeInformation(k, packet)
	if isNew && h.Informed != nil {
		h.Informed(news)
	}
	return []byte{byte(informed)}
}

func (h *Host) judgeInformation(k initiation, packet []byte) (news place.Certificate, isNew bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	c := h.callers[k.seat]
	if c == nil || c.pair == nil || c.forger || len(packet) < informationSize {
		return news, false
	}
	signed, mac := packet[:informationSize-macSize], packet[informationSize-macSize:informationSize]
	if !hmac.Equal(c.pair.mac(signed), mac) {
		return news, false
	}
	news = place.ReadCertificate(wire.NewReader(signed[fieldsSize:]))
	if news.Place < 1 || news.Place > h.certificate.Replicas || h.told.Holder(news.Place) == news || h.told.Refuses(news) {
		return news, false
	}
	h.told, isNew = h.told.With(h.authority, news)
	c.forger = !isNew
	return news, isNew
}
