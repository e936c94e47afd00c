package consensus

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-bridge/kestrel/internal/lab/storagetest"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus/handover"
)

// randomWrite compacts, truncates, appends to or replaces a log.
func randomWrite(random *rand.Rand, log *memLog) write {
	w := log.unchanged()
	somewhere := log.base.Index + random.Uint64N(uint64(len(log.entries))+1)
	switch random.IntN(8) {
	case 0:
		w.base = log.at(somewhere)
	case 1:
		w.keep, w.term, w.vote = somewhere, w.term+1, ID(random.IntN(5))
	case 2:
		w.keep = random.Uint64N(w.keep + 5)
		w.base = Position{Term: w.term, Index: w.keep}
		return w
	}
	for i := range random.Uint64N(4) {
		data := entryFor(random.Uint64(), random.IntN(50_000))[random.IntN(2)*8:]
		w.entries = append(w.entries, &pb.Entry{Term: new(w.term), Index: new(w.keep + 1 + i), Data: data})
	}
	return w
}

func TestTheStoreEqualsTheLogAfterEveryPowerCut(t *testing.T) {
	random, fs := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem()
	var want memLog
	for range 25 {
		s, got, err := openStore(fs, "some/log", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
		must(t, err)
		same := func(a, b *pb.Entry) bool { return positionOf(a) == positionOf(b) && bytes.Equal(a.Data, b.Data) }
		if got.term != want.term || got.vote != want.vote || got.base != want.base || !slices.EqualFunc(got.entries, want.entries, same) {
			t.Fatalf("read back %+v, want %+v", got.unchanged(), want.unchanged())
		}
		for range random.IntN(10) {
			writes := make([]write, random.IntN(4))
			for i := range writes {
				writes[i] = randomWrite(random, &want)
				want.change(writes[i])
			}
			must(t, s.write(writes))
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: random.IntN(2) * 50, RNG: random})
		must(t, s.close())
	}
}

func FuzzParseMessage(f *testing.F) {
	entries := []*pb.Entry{{Term: new(uint64(1)), Data: []byte("data")}}
	for _, m := range []message{
		probe{1, 2}, report{Term: 3}, fetch{After: Position{4, 5}}, fetched{entries: entries}, &pb.Message{Entries: entries},
		keep{After: 6, Copied: 7}, handover.TrialAnswer{SentAt: 8, Storing: 9}, handover.NewTrial(10, []byte("padding")), handover.Account{Term: 1, CannotForward: true},
		rejoinRequest{2, probe{12, 13}}, rejoinReply{Request: rejoinRequest{2, probe{12, 13}}, Rejoin: Position{Index: 14, Term: 15}, Leader: certificateOf(5, 1, 2)},
	} {
		encoded, err := appendMessage(nil, m)
		must(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, err := parseMessage(b)
		if err != nil {
			return
		}
		once, err := appendMessage(nil, m)
		must(t, err)
		m, err = parseMessage(once)
		must(t, err)
		if twice, _ := appendMessage(nil, m); !bytes.Equal(once, twice) {
			t.Errorf("%x became %x", once, twice)
		}
	})
}

func TestDroppedEntriesLeaveTheDisk(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s, log, err := openStore(fs, "log", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	const entrySize, entries, kept = 16 << 10, 8000, 200
	for index := uint64(1); index <= entries; index++ {
		w := log.unchanged()
		w.entries = []*pb.Entry{{Term: new(uint64(1)), Index: new(index), Data: entryFor(index, entrySize)}}
		if len(log.entries) == kept {
			w.base = log.at(index - kept/2)
		}
		log.change(w)
		must(t, s.write([]write{w}))
	}
	cut := fs.CrashClone(vfs.CrashCloneCfg{})
	must(t, s.db.Flush()) // A busy machine may be behind with that.
	must(t, s.close())
	var used int64
	for _, path := range storagetest.Files(fs, "log") {
		info, err := fs.Stat(path)
		must(t, err)
		used += info.Size()
	}
	if used > entrySize*entries/3 {
		t.Errorf("it keeps at most %d KiB of entries, and takes %d", entrySize*kept>>10, used>>10)
	}
	s, got, err := openStore(cut, "log", slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	must(t, err)
	defer s.close()
	if got.base != log.base || got.last() != log.last() {
		t.Errorf("after a power cut it has %v, want %v", got.unchanged(), log.unchanged())
	}
}
