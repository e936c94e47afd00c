package replica

import (
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// validatorOf starts a real validator for a seat.
func (s *stream) validatorOf(i int, host string, disk cache.Disk) {
	config := seat.Config{Secret: secret(i), Chain: s.genesis.ID(), Authority: s.genesis.Authority, Env: s.network.machine(host)}
	for _, m := range s.members {
		config.Ports = append(config.Ports, m.seatAddr)
	}
	p := sparring.Start(s.ctx, validator.Options{Seat: config, Disk: disk, Cores: 1, Log: slog.New(slog.DiscardHandler)})
	s.t.Cleanup(func() { must(s.t, p.Stop()) })
}

func (s *stream) runUntil(done func(*chain.Block) bool) {
	for !slices.ContainsFunc(s.run(2), done) {
	}
}

// honestSigned lists the blocks in which the honest seat signs an epoch that it has executed. A vote with no inputs only repeats what it was told.
func honestSigned(blocks []*chain.Block) []uint64 {
	has := func(signers []chain.Signer) bool {
		return slices.ContainsFunc(signers, func(s chain.Signer) bool { return s.Seat == 0 })
	}
	return slices.Concat(
		heightsOf(blocks, func(m chain.Agreement) bool { return has(m.Signers) }),
		heightsOf(blocks, func(m chain.Tally) bool {
			return has(m.Signers) && m.Vote.Epochs[len(m.Vote.Epochs)-1].Inputs != chain.Hash{}
		}))
}

// honestCaughtUp adds to honestSigned the votes that only name an end. A seat with an empty bucket gets no offer, so those come first.
// An end that is newer than the recorded state cannot have been fetched, so the seat has executed up to it.
// It must also be no older than the epoch that had closed last when the seat came back.
func honestCaughtUp(blocks []*chain.Block, closed uint64) []uint64 {
	least := max(closed, blocks[len(blocks)-1].Recorded+1)
	return append(honestSigned(blocks), heightsOf(blocks, func(m chain.Tally) bool {
		return m.Vote.Last() >= least && slices.ContainsFunc(m.Signers, func(s chain.Signer) bool { return s.Seat == 0 })
	})...)
}

// watchedDisk calls a function before each read of one file.
type watchedDisk struct {
	cache.Dir
	name   string
	onRead func()
}

func (d watchedDisk) Read(name string, offset int64, buf []byte) (int, error) {
	if name == d.name {
		d.onRead()
	}
	return d.Dir.Read(name, offset, buf)
}

// Bugs 1040, 1041 and 1050. The honest validator has only the index of the recorded state, and is cut off from then until the next record.
func TestARecordDoesNotStrandAValidatorThatIsDownloading(t *testing.T) {
	needs.Time(t)
	older := func(t *testing.T) *stream { return newStream(t, func(c *chain.Constants) { c.RecordEpochs = 20 }) }
	voting := func(t *testing.T) *stream {
		// The user's moves all expire at the end of the first lifetime, and three records take longer than the usual one.
		return newDefaultStream(t, func(c *chain.Constants) { c.RecordEpochs, c.MoveLifetime = 44, 1000 })
	}
	// On this short trace every eighth block calls for a record, so the state that it wants is not the oldest or the newest of those kept.
	rolling := func(t *testing.T) *stream {
		return newDefaultStream(t, func(c *chain.Constants) {
			c.TraceBits, c.BlockSteps, c.CarrySteps, c.MoveLifetime = 14, 1<<11, 1<<11, 1000
		})
	}
	for name, test := range map[string]struct {
		start   func(*testing.T) *stream
		behind  bool
		records int // It is cut off until so many have been made.
	}{
		"the first record":                           {older, false, 1},
		"its one replica is behind":                  {older, true, 1},
		"the first record, with votes":               {voting, false, 1},
		"its one replica is behind, with votes":      {voting, true, 1},
		"two records, and its one replica is behind": {rolling, true, 2},
	} {
		simulateCase(t, name, func(t *testing.T) {
			s := test.start(t)
			s.validatorOf(1, "liars", cache.Dir(t.TempDir()))
			reached, base, state := s.members, uint64(0), s.start
			if test.behind {
				s.runUntil(func(b *chain.Block) bool { base = b.Recorded; return base > 0 })
				reached = s.followers[:1]
				s.link("seat", severed, s.allBut(reached[0])...)
				reached[0].hung.Lock()
				defer reached[0].hung.Unlock()
				first := base
				s.runUntil(func(b *chain.Block) bool { base = b.Recorded; return base > first })
				state = s.ends[base-1]
			}
			disk := watchedDisk{cache.Dir(t.TempDir()), fmt.Sprint(base) + ".state", sync.OnceFunc(func() { s.link("seat", severed, reached...) })}
			var index wire.Writer
			parts.IndexOf(state.Root()).Write(&index)
			files := validator.OpenCache(disk.Dir, s.genesis.ID(), slog.New(slog.DiscardHandler))
			files.File(disk.name).Save(slices.Values([][]byte{append(index, state.Index().Encode()...)}))
			files.Flush()

			s.runUntil(func(b *chain.Block) bool { return b.Outcome.Progress.Target > base })
			s.validatorOf(0, "seat", disk)
			began := s.height
			for range test.records {
				last := base
				s.runUntil(func(b *chain.Block) bool { base = b.Recorded; return base > last })
			}
			s.link("seat", soundPath, reached...)
			const patience = 3 // That is too soon for it to have given up the older state.
			if back, closed := s.height, uint64(len(s.ends)); len(honestCaughtUp(s.run(patience), closed)) == 0 {
				t.Errorf("it was cut off from block %d to %d, and then signed only in %v", began, back, honestCaughtUp(s.run(20), closed))
			}
		})
	}
}

// amend announces other terms, which install a guest unless that is nil. It returns the parts that they consist of.
func (s *stream) amend(program []byte) (ids []parts.ID) {
	next := s.genesis.Terms()
	next.Constants.Seats++
	var pieces trace.Image
	if program != nil {
		var err error
		pieces, err = image.Install(next, program)
		must(s.t, err)
	}
	m, council := chain.Amend{Serial: 1, Terms: next.Encode()}, authorityOf(s.genesis)
	m.Approvals = []chain.Approval{{Key: chain.KeyOf(council), Signature: chain.Signature(ed25519.Sign(council, m.ToSign(s.genesis.ID())))}}
	moves, ids := []chain.Move{m}, []parts.ID{parts.TermsOf(next.Hash())}
	for i, p := range pieces {
		moves, ids = append(moves, chain.Piece{Data: p.Data}), append(ids, parts.TermsOf(next.Image[i].Hash))
	}
	for _, m := range moves {
		_, err := s.dial(s.leader).Deliver(s.ctx, s.sign(streamUser, m))
		must(s.t, err)
	}
	return ids
}

// Bug 1043. The first epoch of the new terms waits for the honest seat, or for a window, so that must install the guest itself.
func TestAReplicaThatIsBehindSuppliesAmendedTerms(t *testing.T) {
	for name, program := range map[string][]byte{"a constant": nil, "a guest": guest.ELF()} {
		simulateCase(t, name, func(t *testing.T) {
			s := newDefaultStream(t, func(c *chain.Constants) { c.UnbondBlocks = 2 })
			s.trusting = program != nil
			reached := s.followers[0]
			s.link("seat", severed, s.allBut(reached)...)
			reached.hung.Lock()
			defer reached.hung.Unlock()
			s.amend(program)
			s.validatorOf(0, "seat", cache.Dir(t.TempDir()))
			for i := 1; i < streamSeats; i++ {
				s.validatorOf(i, "liars", cache.Dir(t.TempDir()))
			}
			var since uint64
			var first []*chain.Block
			s.runUntil(func(b *chain.Block) bool {
				since, first = b.Outcome.Amended.InForce.Since, []*chain.Block{b}
				return since > 0 && b.Outcome.Progress.Confirmed >= since
			})
			if len(honestSigned(first)) == 0 {
				t.Errorf("it did not sign epoch %d, the first of the new terms", since)
			}
			if len(honestSigned(s.run(2))) == 0 {
				t.Error("it signs no later epoch of the new terms")
			}
		})
	}
}

// Bug 1053. A validator reads them to warn that it is too old for them.
func TestAReplicaThatIsBehindSuppliesAnnouncedTerms(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newDefaultStream(t)
		behind := s.followers[0]
		source := s.dial(behind).Parts()[0]
		behind.hung.Lock()
		defer behind.hung.Unlock()
		announced := s.amend(nil)[0]
		s.runUntil(func(b *chain.Block) bool { return b.Outcome.Amended.Pending == announced.Hash })
		s.run(2)
		_, err := source.Part(s.ctx, api.NewPartRequest(announced))
		must(t, err)
	})
}
