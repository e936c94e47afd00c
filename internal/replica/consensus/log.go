package consensus

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
)

// An entry's first byte says whose it is. The entry with which Raft opens a
// term has no bytes at all.
const (
	entryData   byte = 1 // the rest is for the state machine
	entryRejoin byte = 2 // the rest is a replica's ID and nonce
)

func isData(e *pb.Entry) bool { return len(e.Data) > 0 && e.Data[0] == entryData }

func positionOf(e *pb.Entry) Position { return Position{Term: e.GetTerm(), Index: e.GetIndex()} }

// memLog is a replica's log and vote as they will stand on disk once every
// write so far has finished. Raft and the gate read it; only a boot reads the
// disk.
type memLog struct {
	term uint64
	vote ID
	// vouched says that the gate has found the log complete since it was last
	// empty or dropped. Until then the replica reports that it has lost its disk.
	vouched bool
	// roster says who holds each place, as far as this replica has heard.
	roster place.Roster
	// base is the last entry that was compacted away. The state machine has
	// saved it.
	base    Position
	entries []*pb.Entry
}

// write is one atomic change to a memLog, and to its copy on disk.
type write struct {
	term    uint64
	vote    ID
	vouched bool
	roster  place.Roster
	// The entries after base and up to keep stay, and these entries follow.
	base    Position
	keep    uint64
	entries []*pb.Entry
}

// unchanged is the write that changes nothing, from which others are made.
func (l *memLog) unchanged() write {
	return write{term: l.term, vote: l.vote, vouched: l.vouched, roster: l.roster, base: l.base, keep: l.last().Index}
}

func (l *memLog) change(w write) {
	kept := l.between(w.base.Index, w.keep)
	if len(kept) < len(l.entries) {
		kept = slices.Clone(kept) // frees what is dropped, and spares slices that were lent out
	}
	*l = memLog{term: w.term, vote: w.vote, vouched: w.vouched, roster: w.roster, base: w.base, entries: append(kept, w.entries...)}
}

func (l *memLog) last() Position { return l.at(l.base.Index + uint64(len(l.entries))) }

// at is the position of an index from the base to the last.
func (l *memLog) at(index uint64) Position {
	if index == l.base.Index {
		return l.base
	}
	return positionOf(l.entries[index-l.base.Index-1])
}

func (l *memLog) holds(p Position) bool {
	return l.base.Index <= p.Index && p.Index <= l.last().Index && l.at(p.Index) == p
}

// holdsEntry also compares the contents, which can differ between two histories.
func (l *memLog) holdsEntry(e *pb.Entry) bool {
	own := l.between(e.GetIndex()-1, e.GetIndex())
	return l.holds(positionOf(e)) && (len(own) == 0 || bytes.Equal(own[0].Data, e.Data))
}

// pastOpening is the position after p if Raft opened a term there, and otherwise p. Any log that holds both has the same entry there.
func (l *memLog) pastOpening(p Position) Position {
	if next := l.between(p.Index, p.Index+1); len(next) > 0 && len(next[0].Data) == 0 {
		return positionOf(next[0])
	}
	return p
}

// between is those entries after one index, and up to another, that the log holds.
func (l *memLog) between(after, through uint64) []*pb.Entry {
	after, through = max(after, l.base.Index), min(through, l.last().Index)
	if after >= through {
		return nil
	}
	return l.entries[after-l.base.Index : through-l.base.Index]
}

// fitting is the longest start of entries that fits in limit bytes, or else
// the first entry alone.
func fitting(entries []*pb.Entry, limit uint64) []*pb.Entry {
	var size uint64
	for i, e := range entries {
		size += uint64(len(e.Data)) + entryOverhead
		if size > limit && i > 0 {
			return entries[:i:i]
		}
	}
	return slices.Clip(entries)
}

// entryOverhead is more than the bytes that an entry takes beside its data.
const entryOverhead = 40

func sizeOf(entries []*pb.Entry) (size int) {
	for _, e := range entries {
		size += len(e.Data) + entryOverhead
	}
	return size
}

// raftStorage shows a memLog to Raft. It may run ahead of the disk, because
// the core holds back each vote and acknowledgement until the disk has what it stands for.
type raftStorage struct {
	log    *memLog
	voters []uint64
	commit uint64
}

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := &pb.HardState{Term: new(s.log.term), Vote: new(uint64(s.log.vote)), Commit: new(s.commit)}
	return hard, s.confState(), nil
}

func (s raftStorage) confState() *pb.ConfState {
	return pb.EnsureConfState(&pb.ConfState{Voters: slices.Clone(s.voters)})
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.last().Index, nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.last().Index:
		return 0, raft.ErrUnavailable
	}
	return s.log.at(index).Term, nil
}

func (s raftStorage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	switch {
	case lo <= s.log.base.Index:
		return nil, raft.ErrCompacted
	case hi > s.log.last().Index+1:
		return nil, raft.ErrUnavailable
	}
	return fitting(s.log.between(lo-1, hi-1), maxSize), nil
}

// Snapshot names the base and carries no state. A follower that is sent it
// imports the state first, and only then lets Raft see it.
func (s raftStorage) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Term: new(s.log.base.Term), Index: new(s.log.base.Index), ConfState: s.confState(),
	}}, nil
}

func snapshotPosition(s *pb.Snapshot) Position {
	return Position{Term: s.GetMetadata().GetTerm(), Index: s.GetMetadata().GetIndex()}
}
