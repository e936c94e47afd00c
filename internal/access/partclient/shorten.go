package partclient

import (
	"bytes"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// An epoch's withdrawals differ only in these bytes of their messages: the two accounts and the amount. The ledger counts
// only those when it keeps what a wiped validator must fetch within bounds (chain.PackedSize), so only those travel.
const ownFrom, ownEnd = 8, 24

// Shorten encodes some messages of an inbox. It begins with a bit for each, which is set if
// the message has only its own bytes, and takes the others from the last withdrawal before it.
func Shorten(messages []byte) []byte {
	count := len(messages) / abi.MessageSize
	short := make([]byte, (count+7)/8, (count+7)/8+len(messages))
	var model []byte
	for i := range count {
		m := messages[i*abi.MessageSize:][:abi.MessageSize]
		if model != nil && bytes.Equal(m[:ownFrom], model[:ownFrom]) && bytes.Equal(m[ownEnd:], model[ownEnd:]) {
			short[i/8] |= 1 << (i % 8)
			m = m[ownFrom:ownEnd]
		} else if isWithdrawal(m) {
			model = m
		}
		short = append(short, m...)
	}
	return short
}

func isWithdrawal(m []byte) bool { return chain.ParseMessage(chain.Hash(m)).Type() == abi.Withdraw }

// lengthen appends the messages that Shorten was given, of which there were so many.
func lengthen(to, short []byte, count int) ([]byte, error) {
	if len(short) < (count+7)/8 {
		return nil, parts.ErrFalse
	}
	bits, rest := short[:(count+7)/8], short[(count+7)/8:]
	to = slices.Grow(to, count*abi.MessageSize)
	var model chain.Hash
	for i := range count {
		m := model
		own := m[:]
		if bits[i/8]>>(i%8)&1 == 1 {
			own = m[ownFrom:ownEnd]
		}
		if copy(own, rest) < len(own) {
			return nil, parts.ErrFalse
		}
		if to, rest = append(to, m[:]...), rest[len(own):]; isWithdrawal(m[:]) {
			model = m
		}
	}
	if len(rest) > 0 {
		return nil, parts.ErrFalse
	}
	return to, nil
}
