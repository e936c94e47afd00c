package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// indexVersion must change whenever index gives an existing block other keys. An index of an older version is built anew.
const indexVersion = 8

// A key is one of these bytes, then big-endian numbers or an id.
const (
	keyAccount = 'a' // account, epoch, number: the id of a withdrawal that it sent
	keyCovered = 'c' // indexVersion, and the blocks that have been indexed
	keyMove    = 'm' // id: the height of a move, and the rest of a Move
	keyPage    = 'p' // epoch, page: the height that paid it, and its statuses
	keyTime    = 't' // height: the block's time, its hash and its parent's

	keyFeed       = 'r' // account, event id: an event that touched it
	keyFeedByKey  = 'y' // an account's key, event id: the same, if the block does not name its index
	keyWithdrawal = 'w' // epoch, number: the id of a withdrawal
	keyReference  = 'n' // sender, reference, height: the id of a move
)

func key(kind byte, numbers ...uint64) []byte {
	k := append(make([]byte, 0, 1+8*len(numbers)), kind)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

// Serial orders all withdrawals: the Number'th of an epoch, counting from 0.
type Serial struct {
	Epoch  uint64
	Number uint32
}

// Page is the page of the outbox that holds the withdrawal's record.
func (s Serial) Page() uint32 { return s.Number / abi.PageRecords }

// Sale is the purchase of a withdrawal, as in a chain.Sale. It is zero if there was none.
type Sale struct {
	Buyer          chain.Account
	Price, Arrived uint64
}

// Move is a saved move of any kind. A field that its kind lacks is zero.
type Move struct {
	ID     chain.MoveID
	Height uint64
	Kind   chain.Kind
	Sender chain.Key
	To     chain.Key // For a rekey, this is the new playing key.
	Amount uint64
	Sale   Sale
	Tip    uint64
	Tag    chain.Tag
	chain.Charge
	Named

	// Where the open inbox stood before the move: its epoch, the withdrawals
	// that it held, and its messages. So a message has these as its numbers.
	Serial
	Message uint32
}

// tagged stands where a move's kind does, and says that a tag comes before that.
const tagged = 0

func moveKey(id chain.MoveID) []byte { return append([]byte{keyMove}, id[:]...) }

// index makes all of a block's keys. Blocks are indexed in any order, so the
// keys must follow from the block alone, and no two blocks may share one.
// Pruning deletes a block's keys by making them again.
// Queries read them with find and scan, which refuse to guess.
func index(chainID chain.ID, b *chain.Block, put func(key, value []byte)) {
	var stamp wire.Writer
	stamp.U64(uint64(b.Time))
	stamp.B32(b.Hash())
	stamp.B32(b.Parent)
	put(key(keyTime, b.Height), stamp)
	indexMoves(chainID, b, put)
	indexEvents(chainID, b, put)
	indexRefunds(chainID, b, put)
	indexPayouts(b, put)
	indexEpochs(b, put)
}

func indexMoves(chainID chain.ID, b *chain.Block, put func(key, value []byte)) {
	out := &b.Outcome
	serial, messages, sales, charges := Serial{out.Epoch, out.FirstWithdrawal}, uint32(0), out.Sales, out.Charges
	var w wire.Writer
	for _, e := range b.Entries {
		id, kind := e.ID(chainID), e.Move.Kind()
		to, amount := chain.Money(e.Move)
		if rekey, ok := e.Move.(chain.Rekey); ok {
			to = rekey.Key
		}
		var charge chain.Charge
		if !kind.Game() {
			charge, charges = charges[0], charges[1:]
		}
		var sale chain.Sale
		if chain.Quoted(e.Move) {
			sale, sales = sales[0], sales[1:]
		}
		messages += uint32(chain.DataMessages(e.Move))
		w = w[:0]
		w.U64(b.Height)
		if tag := chain.ExtrasOf(e.Move).Tag; tag != "" {
			w.U8(tagged)
			w.Bytes([]byte(tag))
		}
		w.U8(uint8(kind))
		w.B32(e.Sender)
		w.B32(to)
		w.U64(amount)
		w.U32(uint32(sale.Buyer))
		w.U64(sale.Price)
		w.U64(sale.Arrived)
		w.U64(e.Tip)
		w.U64(charge.Fee)
		w.U64(charge.Debit)
		w.U64(serial.Epoch)
		w.U32(serial.Number)
		w.U32(out.FirstMessage + messages)
		if !e.Reference.IsZero() {
			Named{e.Reference, e.Intent(), e.Salt, e.Expiry}.write(&w)
			put(referenceKey(e.Sender, e.Reference, b.Height), id[:])
		}
		put(moveKey(id), w)
		if kind == chain.KindWithdraw {
			put(key(keyAccount, uint64(out.Messages[messages].From), serial.Epoch, uint64(serial.Number)), id[:])
			put(key(keyWithdrawal, serial.Epoch, uint64(serial.Number)), id[:])
			serial.Number++
		}
		if kind.Message() {
			messages++
		}
	}
}

// Time is the time of a stored block.
func (a *Archive) Time(height uint64) (time.Time, error) {
	value, err := a.find(key(keyTime, height), height)
	return time.UnixMilli(int64(wire.NewReader(value).U64())), err
}

// HeightOf is the height of the block that holds a move, or 0. The caller
// knows that no block before since holds it.
func (a *Archive) HeightOf(id chain.MoveID, since uint64) (uint64, error) {
	value, err := a.find(moveKey(id), since)
	return wire.NewReader(value).U64(), err
}

// Move finds a move by its id. The caller knows that no block before since holds it.
func (a *Archive) Move(id chain.MoveID, since uint64) (Move, bool, error) {
	value, err := a.find(moveKey(id), since)
	if err != nil || value == nil {
		return Move{}, false, err
	}
	r := wire.NewReader(value)
	height, kind, tag := r.U64(), r.U8(), chain.Tag("")
	if kind == tagged {
		tag, kind = chain.Tag(r.Bytes()), r.U8()
	}
	m := Move{
		id, height, chain.Kind(kind), r.B32(), r.B32(), r.U64(), Sale{chain.Account(r.U32()), r.U64(), r.U64()},
		r.U64(), tag, chain.Charge{Fee: r.U64(), Debit: r.U64()}, Named{}, Serial{r.U64(), r.U32()}, r.U32(),
	}
	if r.Holds(1) {
		m.Named = readNamed(r)
	}
	if err := r.Done(); err != nil {
		return Move{}, false, fmt.Errorf("reading move %s from the index: %w", id, err)
	}
	return m, true, nil
}

// Withdrawals lists at most limit of those that an account sent before the
// given one, newest first. The list ends at the floor.
func (a *Archive) Withdrawals(sender chain.Account, before Serial, limit int) ([]Move, error) {
	var ids []chain.MoveID
	lower, upper := key(keyAccount, uint64(sender)), key(keyAccount, uint64(sender), before.Epoch, uint64(before.Number))
	err := a.scanKept(1, lower, upper, func(it *pebble.Iterator) {
		for it.Last(); it.Valid() && len(ids) < limit; it.Prev() {
			ids = append(ids, wire.NewReader(it.Value()).B32())
		}
	})
	if err != nil {
		return nil, err
	}
	var list []Move
	for _, id := range ids {
		w, _, err := a.Move(id, 1)
		if _, pruned := errors.AsType[Pruned](err); pruned || err == nil && w.Height < a.Floor() {
			break
		} else if err != nil {
			return nil, err
		}
		list = append(list, w)
	}
	return list, nil
}
