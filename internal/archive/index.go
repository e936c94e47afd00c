package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/wire"
)

// Serial orders all withdrawals: the Number'th of an epoch, counting from 0.
type Serial struct {
	Epoch  uint64
	Number uint32
}

// Page is the page of the outbox that holds the withdrawal's record.
func (s Serial) Page() uint32 { return s.Number / abi.PageRecords }

// Withdrawal is a saved withdrawal.
type Withdrawal struct {
	ID     chain.MoveID
	Height uint64
	Serial
	Sender chain.Key
	chain.Withdraw
}

// Settlement is how a withdrawal ended. Its height is 0 if it has not.
type Settlement struct {
	Height uint64
	Status uint32 // abi.Accepted and so on
}

func moveKey(id chain.MoveID) []byte { return append([]byte{keyMove}, id[:]...) }

func index(chainID chain.ID, b *chain.Block, put func(key, value []byte)) {
	out := &b.Outcome
	put(key(keyTime, b.Height), binary.LittleEndian.AppendUint64(nil, uint64(b.Time)))
	indexMoves(chainID, b, put)

	var w wire.Writer
	for _, m := range out.Messages {
		w.B32(m.Chunk())
	}
	if len(w) > 0 {
		put(key(keyInbox, out.Epoch, uint64(out.FirstMessage)+uint64(len(out.Messages))), w)
	}

	// A page is paid whole, so its payouts lie together. One key holds them all.
	for rest := out.Payouts; len(rest) > 0; {
		page := key(keyPage, rest[0].Epoch, uint64(rest[0].Number/abi.PageRecords))
		w = w[:0]
		w.U64(b.Height)
		for first := true; len(rest) > 0 && (first || rest[0].Number%abi.PageRecords != 0); first = false {
			w.U32(rest[0].Status)
			rest = rest[1:]
		}
		put(page, w)
	}
}

func indexMoves(chainID chain.ID, b *chain.Block, put func(key, value []byte)) {
	messages, serial := b.Outcome.Messages, Serial{b.Outcome.Epoch, b.Outcome.FirstWithdrawal}
	var w wire.Writer
	for _, e := range b.Entries {
		if e.Move.Kind().Game() {
			continue
		}
		id := e.ID(chainID)
		w = w[:0]
		w.U64(b.Height)
		if m, ok := e.Move.(chain.Withdraw); ok {
			w.U64(serial.Epoch)
			w.U32(serial.Number)
			w.B32(e.Sender)
			w.B32(m.To)
			w.U64(m.Amount)
			put(key(keyAccount, uint64(messages[0].From), serial.Epoch, uint64(serial.Number)), id[:])
			serial.Number++
		}
		put(moveKey(id), w)
		if e.Move.Kind().Message() {
			messages = messages[1:]
		}
	}
}

// Time is the time of a stored block.
func (a *Archive) Time(height uint64) (time.Time, error) {
	value, err := a.get(key(keyTime, height))
	return time.UnixMilli(int64(wire.NewReader(value).U64())), err
}

// HeightOf is the height of the block that holds a user move, or 0.
func (a *Archive) HeightOf(id chain.MoveID) (uint64, error) {
	value, err := a.get(moveKey(id))
	return wire.NewReader(value).U64(), err
}

// Withdrawal finds a withdrawal by its id.
func (a *Archive) Withdrawal(id chain.MoveID) (Withdrawal, bool, error) {
	value, err := a.get(moveKey(id))
	r := wire.NewReader(value)
	w := Withdrawal{id, r.U64(), Serial{r.U64(), r.U32()}, r.B32(), chain.Withdraw{To: r.B32(), Amount: r.U64()}}
	return w, r.Done() == nil, err
}

// Withdrawals lists at most limit of those that an account sent before the
// given one, newest first.
func (a *Archive) Withdrawals(sender chain.Account, before Serial, limit int) (list []Withdrawal, err error) {
	it, err := a.db.NewIter(&pebble.IterOptions{
		LowerBound: key(keyAccount, uint64(sender)),
		UpperBound: key(keyAccount, uint64(sender), before.Epoch, uint64(before.Number)),
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for it.Last(); it.Valid() && len(list) < limit; it.Prev() {
		w, _, err := a.Withdrawal(wire.NewReader(it.Value()).B32())
		if err != nil {
			return nil, err
		}
		list = append(list, w)
	}
	return list, nil
}

// Settlement finds how a withdrawal ended.
func (a *Archive) Settlement(s Serial) (Settlement, error) {
	value, err := a.get(key(keyPage, s.Epoch, uint64(s.Page())))
	at := 8 + 4*int(s.Number%abi.PageRecords)
	if err != nil || len(value) < at+4 {
		return Settlement{}, err
	}
	return Settlement{binary.LittleEndian.Uint64(value), binary.LittleEndian.Uint32(value[at:])}, nil
}

// Messages reads count of an epoch's messages, from the first'th on. All of
// them must be in stored blocks.
func (a *Archive) Messages(epoch uint64, first, count uint32) (messages []chain.Message, err error) {
	it, err := a.db.NewIter(&pebble.IterOptions{
		LowerBound: key(keyInbox, epoch, uint64(first)+1),
		UpperBound: key(keyInbox, epoch+1),
	})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, it.Close()) }()
	for it.First(); it.Valid() && len(messages) < int(count); it.Next() {
		end, chunks := binary.BigEndian.Uint64(it.Key()[1+8:]), it.Value()
		wanted := (end - uint64(first) - uint64(len(messages))) * abi.MessageSize
		for chunk := range slices.Chunk(chunks[max(len(chunks)-int(wanted), 0):], abi.MessageSize) {
			messages = append(messages, chain.ParseMessage(chain.Hash(chunk)))
		}
	}
	if len(messages) < int(count) {
		return nil, fmt.Errorf("the archive lacks messages of epoch %d", epoch)
	}
	return messages[:count], nil
}
