package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/btcsuite/btcd/btcutil/bech32"
)

// This file follows docs/api/signing.md. It ignores the errors
// of its decoders, since the ledger refuses whatever they would have spoilt.

// These are the first bytes of the moves.
const (
	pay      = 1
	stake    = 2
	unstake  = 3
	transfer = 5
	withdraw = 6
	split    = 10
)

const maxTip = 2

// An order is all that a move's id covers.
type order struct {
	chain        string
	key          ed25519.PrivateKey
	expiry, salt uint64
	move         []byte
}

func (o order) head() []byte {
	chain, _ := hex.DecodeString(o.chain)
	return slices.Concat(chain, public(o.key), u64(o.expiry), u64(o.salt))
}

func (o order) id() string {
	move := o.move
	if move[0] == pay || move[0] == withdraw {
		move = move[:41]
	}
	digest := sha256.Sum256(append(o.head(), move...))
	return hex.EncodeToString(digest[:])
}

// sign returns an envelope. Its move may differ from the order's in what the id leaves out.
func (o order) sign(move []byte, tip uint64) []byte {
	e := slices.Concat(o.head(), u64(tip), u32(1), move)
	digest := sha256.Sum256(e)
	return append(e, ed25519.Sign(o.key, append([]byte("kestrel envelope\x00"), digest[:]...))...)
}

func withdrawTo(to ed25519.PrivateKey, amount uint64, quotes ...quote) []byte {
	move := append(money(withdraw, to, amount), u32(uint32(len(quotes)))...)
	for _, q := range quotes {
		block, _ := hex.DecodeString(q.Block)
		move = slices.Concat(move, keyOf(q.Provider), u32(q.Seller), u64(q.Price), u64(q.Height), block,
			u64(q.Expiry), u64(q.Cover), u64(q.Floor), q.Signature)
	}
	return move
}

func payTo(to ed25519.PrivateKey, amount uint64) []byte {
	const mostForAnAccount = 10_000
	return append(money(pay, to, amount), u64(mostForAnAccount)...)
}

func money(kind byte, to ed25519.PrivateKey, amount uint64) []byte {
	return slices.Concat([]byte{kind}, public(to), u64(amount))
}

// madeUpSplit publishes two spans below a made-up node of height 1 at the start of an epoch.
func madeUpSplit(epoch uint64) []byte {
	node := slices.Concat(u64(epoch), u64(0), []byte{1}, make([]byte, 2*32))
	return slices.Concat([]byte{split}, node, u32(2), make([]byte, 2*32))
}

func u32(n uint32) []byte { return binary.LittleEndian.AppendUint32(nil, n) }
func u64(n uint64) []byte { return binary.LittleEndian.AppendUint64(nil, n) }

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func public(key ed25519.PrivateKey) []byte { return key.Public().(ed25519.PublicKey) }

func address(key ed25519.PrivateKey) string {
	groups, _ := bech32.ConvertBits(public(key), 8, 5, true)
	text, _ := bech32.EncodeM("kes", append([]byte{0}, groups...))
	return text
}

func keyOf(address string) []byte {
	_, groups, _ := bech32.Decode(address)
	key, _ := bech32.ConvertBits(groups[min(1, len(groups)):], 5, 8, false)
	return key
}

func byKey(key ed25519.PrivateKey) map[string]any { return map[string]any{"key": address(key)} }
