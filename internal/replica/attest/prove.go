package attest

import (
	"fmt"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/vm/batchhash"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

const (
	// keptTrees holds a state's index and all its parts of balances and of their assets, with a few to spare, in 82 MiB. So no flood can keep the proofs cold.
	keptTrees = 8 + (8+2)*abi.MaxAccounts/parts.Span
	// groupHeight is the one level of nodes that a tree keeps.
	groupHeight = 6
)

// tree is that of an index, or of a part of memory.
type tree struct {
	leaves, groups []merkle.Hash
	above          []merkle.Hash // An index has the registers' root here.
}

// trees keeps those that were last used.
type trees struct {
	readPart func(parts.ID) (packed []byte, ok bool)
	kept     *lru.Cache[parts.ID, tree]
}

func newTrees(readPart func(parts.ID) ([]byte, bool)) trees {
	kept, _ := lru.New[parts.ID, tree](keptTrees) // It fails only for a size of 0.
	return trees{readPart, kept}
}

// proveChunk returns a chunk of a kept state's memory, and its siblings up to the state's root.
func (ts trees) proveChunk(root chain.StateRoot, at uint64) (chunk merkle.Hash, path []merkle.Hash, _ error) {
	index, err := ts.get(parts.IndexOf(root), func() (tree, error) { return ts.readIndex(root) })
	if err != nil {
		return chunk, nil, err
	}
	place, within := at>>parts.Height, at%(1<<parts.Height)
	entry := parts.Entry{Place: uint32(place), Hash: index.leaves[place]}
	part, err := ts.get(entry.ID(), func() (tree, error) { return ts.readMemory(entry) })
	if err != nil {
		return chunk, nil, err
	}
	return part.leaves[within], slices.Concat(part.path(within), index.path(place)), nil
}

func (ts trees) get(id parts.ID, read func() (tree, error)) (t tree, err error) {
	if t, ok := ts.kept.Get(id); ok {
		return t, nil
	}
	if t, err = read(); err != nil {
		return t, err
	}
	for group := range slices.Chunk(t.leaves, 1<<groupHeight) {
		t.groups = append(t.groups, batchhash.Root(group, groupHeight))
	}
	ts.kept.Add(id, t)
	return t, nil
}

func (ts trees) read(id parts.ID) ([]byte, error) {
	packed, ok := ts.readPart(id)
	if !ok {
		return nil, fmt.Errorf("this replica lacks %s; ask another", id)
	}
	return partclient.Unpack(id, packed)
}

func (ts trees) readIndex(root chain.StateRoot) (tree, error) {
	data, err := ts.read(parts.IndexOf(root))
	if err != nil {
		return tree{}, err
	}
	index, err := parts.DecodeIndex(root, data)
	if err != nil {
		return tree{}, err
	}
	t := tree{leaves: slices.Repeat([]merkle.Hash{merkle.Zero(parts.Height)}, parts.Places), above: []merkle.Hash{index.Registers.Root()}}
	for _, e := range index.Entries {
		t.leaves[e.Place] = e.Hash
	}
	return t, nil
}

func (ts trees) readMemory(e parts.Entry) (tree, error) {
	t := tree{leaves: make([]merkle.Hash, 1<<parts.Height)}
	if e.Hash == merkle.Zero(parts.Height) {
		return t, nil
	}
	data, err := ts.read(e.ID())
	if err == nil {
		data, err = parts.Memory(data)
	}
	for i := 0; err == nil && 32*i < len(data); i++ {
		copy(t.leaves[i][:], data[32*i:])
	}
	return t, err
}

func (t tree) path(at uint64) []merkle.Hash {
	const size = 1 << groupHeight
	return slices.Concat(siblings(t.leaves[at-at%size:][:size], at%size), siblings(t.groups, at/size), t.above)
}

// siblings is the path from one node of a full level up to its root.
func siblings(level []merkle.Hash, at uint64) (path []merkle.Hash) {
	for height := 0; 1<<height < len(level); height++ {
		first := (at>>height ^ 1) << height
		path = append(path, merkle.Root(level[first:first+1<<height], height))
	}
	return path
}
