package archive

import (
	"math/bits"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// indexVersion must change whenever index gives an existing block other keys. An index of an older version is built anew.
const indexVersion = 10

// These keys are in no run, and sort after all the runs.
const (
	keyContents = 'c' // Its value starts with indexVersion.
	keyLists    = 'l' // It starts the key of each page of postings.
)

// Within a run, a key is one of these bytes and then what its comment names.
const (
	keyBulk = 'A' // height, and one of the kinds below

	keyEpoch    = 'E' // epoch: the height that confirmed it, and the rest of an Epoch
	keyPaid     = 'P' // the newest paid epoch, height
	keyRecorded = 'R' // the recorded epoch, height

	keyDebtsPaid   = 'D' // the epoch of the oldest debt, the height of a block that has paid some
	keyDebt        = 'd' // epoch, number: the height that paid or wrote off a withdrawal that was owed, and its status
	keyDeposits    = 'o' // epoch, a block's first message: its height, and how many messages each of its groups has
	keyPage        = 'p' // epoch, page: the height that paid it
	keyRefund      = 'r' // epoch, message: the height that refunded it, and its record's status
	keyTime        = 't' // height: the block's summary
	keyWithdrawals = 'w' // epoch, a block's first withdrawal: its height, and how many each of its groups has
)

// Large values come first in their run, in the order of the blocks. Pebble's compactions then pass over all but the newest.
const (
	bulkEvents = iota // a number: the descriptions of some events that are no moves
	bulkPage          // epoch, page: its records
	bulkGroup         // a number: that group of moves, if the block is not stored packed
)

func bulkKey(height, kind uint64, numbers ...uint64) []byte {
	return appendNumbers(key(keyBulk, height, kind), numbers...)
}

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

// index makes all of a block's keys and postings. Blocks are indexed in any order, so those must follow from the block alone,
// and from whether its file has it packed. put must copy what it keeps. The postings of each term come in order.
// Queries read them with the functions of search.go, which refuse to guess.
func index(chainID chain.ID, b *chain.Block, packed bool, put func(key, value []byte), post func(posting)) {
	put(key(keyTime, b.Height), summaryOf(b, packed).encode())
	if !packed {
		packGroups(b, b.Encode(), func(number int, group []byte) { put(bulkKey(b.Height, bulkGroup, uint64(number)), group) })
	}
	indexMoves(chainID, b, post)
	indexEvents(b, put, post)
	withdrawalNumbers.index(b, put)
	depositNumbers.index(b, put)
	indexRefunds(b, put)
	indexDebts(b, put)
	indexPayouts(b, put)
	indexEpochs(b, put)
}
