package ledger

import (
	"slices"

	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// chunkItems weighs two costs. Freezing a full table copies 32,768 pointers, and
// the first change to a chunk after that copies a few kilobytes.
const chunkItems = 256

// table is a list with an item for each account. It is kept in chunks, so that
// neither growing it nor freezing it ever copies the whole.
type table[T any] struct {
	len    int
	chunks []*[chunkItems]T
	owned  []bool // by chunk: no frozen copy shares it, so it may be changed in place
}

func (t *table[T]) at(i int) T { return t.chunks[i/chunkItems][i%chunkItems] }

func (t *table[T]) set(i int, item T) {
	c := i / chunkItems
	if !t.owned[c] {
		t.chunks[c], t.owned[c] = new(*t.chunks[c]), true
	}
	t.chunks[c][i%chunkItems] = item
}

func (t *table[T]) push(item T) {
	if t.len == len(t.chunks)*chunkItems {
		t.chunks, t.owned = append(t.chunks, new([chunkItems]T)), append(t.owned, true)
	}
	t.set(t.len, item)
	t.len++
}

func (t *table[T]) pop() { t.len-- }

// freeze returns a copy that can only be read, and that later changes do not reach.
func (t *table[T]) freeze() table[T] {
	clear(t.owned)
	return table[T]{len: t.len, chunks: slices.Clone(t.chunks)}
}

func (t *table[T]) write(w *wire.Writer, item func(*wire.Writer, T)) {
	w.Len(t.len)
	for i := range t.len {
		item(w, t.at(i))
	}
}

func readTable[T any](r *wire.Reader, itemSize int, item func(*wire.Reader) T) (t table[T]) {
	for range r.Len(itemSize) {
		t.push(item(r))
	}
	return t
}
