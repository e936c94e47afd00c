package archive

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// numbering is one by which a later block names a move: a payout its withdrawal, or a refund its deposit.
// A block that has such moves has one key, which says how far the numbers go in each of its groups.
type numbering struct {
	key  byte
	kind chain.Kind
	next func(*moves) uint32 // This is the lowest number that the first entry, or a later one, can have.
	of   func(Move) uint32
}

var (
	withdrawalNumbers = numbering{keyWithdrawals, chain.KindWithdraw, func(m *moves) uint32 { return m.Number }, func(m Move) uint32 { return m.Number }}
	depositNumbers    = numbering{keyDeposits, chain.KindDeposit, func(m *moves) uint32 { return m.message }, func(m Move) uint32 { return m.Message }}
)

func (n numbering) index(b *chain.Block, put func(key, value []byte)) {
	if !slices.ContainsFunc(b.Entries, func(e chain.Entry) bool { return e.Move.Kind() == n.kind }) {
		return
	}
	rest, value := movesOf(b), appendNumbers(nil, b.Height)
	k := key(n.key, rest.Epoch, uint64(n.next(&rest)))
	for len(rest.Entries) > 0 {
		first := n.next(&rest)
		rest.take(groupMoves)
		value = binary.AppendUvarint(value, uint64(n.next(&rest)-first))
	}
	put(k, value)
}

// locate returns the block and the group that have a number, among the blocks up to a height. That block is 0 if there is none.
func (n numbering) locate(v *view, epoch, number, latest uint64) (height, group uint64) {
	for k, value := range v.keys(Range{1, latest}, key(n.key, epoch), key(n.key, epoch, number+1), newestFirst) {
		next := readNumber(wire.NewReader(k[len(key(n.key, epoch)):]))
		height = readNumber(wire.NewReader(value))
		for counts := value[len(appendNumbers(nil, height)):]; len(counts) > 0 && v.covered.has(height); group++ {
			count, size := binary.Uvarint(counts)
			if next, counts = next+count, counts[max(size, 1):]; number < next {
				return height, group
			}
		}
		break
	}
	return 0, 0
}

// numbered finds the move that an event of some block names.
func (r *moveReader) numbered(n numbering, epoch, number, namedAt uint64) (Move, error) {
	var height, group uint64
	whole, err := r.a.look(1, func(v *view) { height, group = n.locate(v, epoch, number, namedAt) })
	var rest moves
	if err == nil && height > 0 {
		rest, _, err = r.from(height, group*groupMoves, groupMoves)
	}
	for ; len(rest.Entries) > 0; rest.skip() {
		if rest.Entries[0].Move.Kind() != n.kind {
			continue
		}
		if m := rest.describe(r.a.chain); uint64(n.of(m)) == number {
			return m, nil
		}
	}
	return Move{}, cmp.Or(err, r.a.vouchAbsence(whole, 1), errLacksMove(namedAt))
}

func errLacksMove(height uint64) error {
	return fmt.Errorf("the index lacks the move behind an event in block %d", height)
}
