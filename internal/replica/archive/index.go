package archive

import (
	"math/bits"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// indexVersion must change whenever index gives an existing block other keys. An index of an older version is built anew.
const indexVersion = 9

// keyContents is the one key that is in no run. Its value starts with indexVersion.
const keyContents = 'c'

// Within a run, a key is one of these bytes and then what its comment names. A place is a move's number in its block.
const (
	keyEpoch    = 'E' // epoch: the height that confirmed it, and the rest of an Epoch
	keyPaid     = 'P' // the newest paid epoch, height
	keyRecorded = 'R' // the recorded epoch, height

	keySent      = 'a' // account, event id: a withdrawal that it sent
	keyFeed      = 'b' // account, event id: any other event that touched it
	keyFeedByKey = 'k' // an account's key, event id: the same, if the block does not name its index
	keyID        = 'm' // the start of an id, height, place
	keyReference = 'n' // the start of a hash of sender and reference, height, place

	keyDebtsPaid  = 'D' // the epoch of the oldest debt, the height of a block that has paid some
	keyDebt       = 'd' // epoch, number: the height that paid or wrote off a withdrawal that was owed, and its status
	keyDeposit    = 'o' // epoch, message: the height and place of a refundable deposit
	keyPage       = 'p' // epoch, page: the height that paid it, and its records
	keyRefund     = 'r' // epoch, message: the height that refunded it, and its record's status
	keyTime       = 't' // height: the block's time, its hash and its parent's
	keyWithdrawal = 'w' // epoch, number: the height and place of the first withdrawal of a group
	keyMoves      = 'z' // height, group: groupMoves moves
)

func key(kind byte, numbers ...uint64) []byte { return appendNumbers([]byte{kind}, numbers...) }

// appendNumbers writes each as its length and its big-endian bytes. That is short, and sorts as the numbers do.
func appendNumbers(to []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		size := (bits.Len64(n) + 7) / 8
		to = append(to, byte(size))
		for i := size - 1; i >= 0; i-- {
			to = append(to, byte(n>>(8*i)))
		}
	}
	return to
}

func readNumber(r *wire.Reader) (n uint64) {
	for range r.U8() {
		n = n<<8 | uint64(r.U8())
	}
	return n
}

// index makes all of a block's keys. Blocks are indexed in any order, so the
// keys must follow from the block alone. put must copy what it keeps.
// Queries read them with the functions of search.go, which refuse to guess.
func index(chainID chain.ID, b *chain.Block, put func(key, value []byte)) {
	var entry wire.Writer
	entry.U64(uint64(b.Time))
	entry.B32(b.Hash())
	entry.B32(b.Parent)
	put(key(keyTime, b.Height), entry)
	indexMoves(chainID, b, indexEvents(b, put), put)
	indexRefunds(b, put)
	indexDebts(b, put)
	indexPayouts(b, put)
	indexEpochs(b, put)
}

// Time is the time of a stored block.
func (a *Archive) Time(height uint64) (time.Time, error) {
	var value []byte
	_, err := a.search(height, func(v *view) bool {
		value = v.get(height, key(keyTime, height))
		return value != nil
	})
	return time.UnixMilli(int64(wire.NewReader(value).U64())), err
}
