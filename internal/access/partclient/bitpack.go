package partclient

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Edition 5's guard counts each message at its length in this packing (chain.Message.PackedBits), so no traffic can beat the count.
//
// After the byte inBits come fields of bits, lowest first, and zeros up to the next byte. A number is the place k of its
// highest bit in 6 bits, and then the k bits below that. For 0 and 1 it is a k of 0, and then one bit.
//
//   - First come three numbers: the seeds of the first deposit, transfer and withdrawal, or 0.
//   - A payment with that seed is its kind in 2 bits, and a bit that is set if `to` differs from `from`.
//     Then come `from` in 23 bits, `to` likewise if it differs, and its amount as a number.
//   - Any other message is 0 in 2 bits, and its six fields as numbers.

// inBits begins messages that are packed so. No column begins with it, and the first bit of what Shorten gives is clear.
const inBits = 3

// anyMessage is the form that is no payment's kind.
const anyMessage = 0

// PackByWeight is what follows the proof in a part of an inbox, on a chain that is Rolling. Earlier releases cannot read it.
func PackByWeight(messages []byte) []byte {
	var seeds [abi.Withdraw + 1]uint64
	for at := len(messages) - abi.MessageSize; at >= 0; at -= abi.MessageSize {
		if m := chain.ParseMessage(chain.Hash(messages[at:])); m.IsPayment() {
			seeds[m.Kind] = m.Seed
		}
	}
	w := bitWriter{bytes: append(make([]byte, 0, 64+len(messages)/3), inBits)}
	for _, seed := range seeds[abi.Deposit:] {
		w.number(seed)
	}
	for chunk := range slices.Chunk(messages, abi.MessageSize) {
		m := chain.ParseMessage(chain.Hash(chunk))
		if m.IsPayment() && m.Seed == seeds[m.Kind] {
			w.payment(m)
			continue
		}
		w.field(anyMessage, chain.FormBits)
		for _, n := range [...]uint64{uint64(m.Kind), uint64(m.Allowance), uint64(m.From), uint64(m.To), m.Amount, m.Seed} {
			w.number(n)
		}
	}
	return w.finish()
}

// unpackByWeight appends so many messages. It leaves it to the part's hash to refuse numbers that are too long for their fields.
func unpackByWeight(to, packed []byte, count int) ([]byte, error) {
	r := bitReader{bytes: packed[1:]}
	seeds := [...]uint64{abi.Deposit: r.number(), abi.Transfer: r.number(), abi.Withdraw: r.number()}
	to = slices.Grow(to, count*abi.MessageSize)
	for range count {
		var m chain.Message
		if form := r.field(chain.FormBits); form == anyMessage {
			m.Kind, m.Allowance = uint32(r.number()), uint32(r.number())
			m.From, m.To, m.Amount, m.Seed = chain.Account(r.number()), chain.Account(r.number()), r.number(), r.number()
		} else {
			m = r.payment(uint32(form), seeds[form])
		}
		chunk := m.Chunk()
		to = append(to, chunk[:]...)
	}
	if (r.at+7)/8 != len(r.bytes) {
		return nil, parts.ErrFalse
	}
	return to, nil
}

type bitWriter struct {
	bytes []byte
	word  uint64
	used  int // of the word's bits, and fewer than 64
}

// field writes a value that fits its width, which is less than 64.
func (w *bitWriter) field(value uint64, width int) {
	w.word |= value << w.used
	if w.used += width; w.used >= 64 {
		w.bytes, w.used = binary.LittleEndian.AppendUint64(w.bytes, w.word), w.used-64
		w.word = value >> (width - w.used)
	}
}

func (w *bitWriter) number(n uint64) {
	k := max(bits.Len64(n)-1, 0)
	width := max(k, 1)
	w.field(uint64(k), chain.LengthBits)
	w.field(n&(1<<width-1), width)
}

func (w *bitWriter) payment(m chain.Message) {
	w.field(uint64(m.Kind), chain.FormBits)
	if m.From == m.To {
		w.field(uint64(m.From)<<1, 1+chain.AccountBits)
	} else {
		w.field(1|uint64(m.From)<<1|uint64(m.To)<<(1+chain.AccountBits), 1+2*chain.AccountBits)
	}
	w.number(m.Amount)
}

func (w *bitWriter) finish() []byte {
	return binary.LittleEndian.AppendUint64(w.bytes, w.word)[:len(w.bytes)+(w.used+7)/8]
}

// bitReader reads zeros past the end.
type bitReader struct {
	bytes []byte
	at    int // in bits
}

func (r *bitReader) field(width int) uint64 {
	var window [16]byte
	copy(window[:], r.bytes[min(r.at/8, len(r.bytes)):])
	shift := r.at % 8
	r.at += width
	return (binary.LittleEndian.Uint64(window[:])>>shift | uint64(window[8])<<(64-shift)) & (1<<width - 1)
}

func (r *bitReader) number() uint64 {
	k := int(r.field(chain.LengthBits))
	if k == 0 {
		return r.field(1)
	}
	return 1<<k | r.field(k)
}

func (r *bitReader) payment(kind uint32, seed uint64) chain.Message {
	m := chain.Message{Kind: kind, Allowance: abi.BasicAllowance, Seed: seed}
	toAnother := r.field(1) == 1
	m.From = chain.Account(r.field(chain.AccountBits))
	if m.To = m.From; toAnother {
		m.To = chain.Account(r.field(chain.AccountBits))
	}
	m.Amount = r.number()
	return m
}
