package replica

import (
	"crypto/ed25519"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seat"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/cache"
	"github.com/kestrel-bridge/kestrel/internal/validator"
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

func signedBy(blocks []*chain.Block, a chain.Account) []uint64 {
	return heightsOf(blocks, func(m chain.Agreement) bool {
		return slices.ContainsFunc(m.Signers, func(s chain.Signer) bool { return s.Seat == a })
	})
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

// Bugs 1040 and 1041. The honest validator has only the index of the recorded state, and is cut off from then until the next record.
func TestARecordDoesNotStrandAValidatorThatIsDownloading(t *testing.T) {
	needs.Time(t)
	for name, behind := range map[string]bool{"the first record": false, "its one replica is behind": true} {
		simulateCase(t, name, func(t *testing.T) {
			s := newStream(t, func(c *chain.Constants) { c.RecordEpochs = 20 })
			s.validatorOf(1, "liars", cache.Dir(t.TempDir()))
			reached, base, state := s.members, uint64(0), s.start
			if behind {
				s.runUntil(func(b *chain.Block) bool { base = b.Recorded; return base > 0 })
				reached = s.followers[:1]
				s.link("seat", severed, s.allBut(reached[0])...)
				reached[0].hung.Lock()
				defer reached[0].hung.Unlock()
				first := base
				s.runUntil(func(b *chain.Block) bool { base = b.Recorded; return base > first })
				state = s.ends[base-1]
			}
			disk := watchedDisk{cache.Dir(t.TempDir()), decimal(base) + ".state", sync.OnceFunc(func() { s.link("seat", severed, reached...) })}
			var index wire.Writer
			parts.IndexOf(state.Root()).Write(&index)
			files := validator.OpenCache(disk.Dir, s.genesis.ID(), slog.New(slog.DiscardHandler))
			files.File(disk.name).Save(slices.Values([][]byte{append(index, state.Index().Encode()...)}))
			files.Flush()

			s.runUntil(func(b *chain.Block) bool { return b.Outcome.Progress.Target > base })
			s.validatorOf(0, "seat", disk)
			began := s.height
			s.runUntil(func(b *chain.Block) bool { return b.Recorded > base })
			s.link("seat", soundPath, reached...)
			patience := 3
			if behind { // It must first give up the older state.
				patience = 8
			}
			if back := s.height; len(signedBy(s.run(patience), 0)) == 0 {
				t.Errorf("it was cut off from block %d to %d, and then signed only in %v", began, back, signedBy(s.run(20), 0))
			}
		})
	}
}

// Bug 1043.
func TestAReplicaThatIsBehindSuppliesAmendedTerms(t *testing.T) {
	simulate(t, func(t *testing.T) {
		s := newStream(t, func(c *chain.Constants) { c.UnbondBlocks = 2 })
		reached := s.followers[0]
		s.link("seat", severed, s.allBut(reached)...)
		reached.hung.Lock()
		defer reached.hung.Unlock()
		next := s.genesis.Terms()
		next.Constants.Seats++
		m, council := chain.Amend{Serial: 1, Terms: next.Encode()}, authorityOf(s.genesis)
		m.Approvals = []chain.Approval{{Key: chain.KeyOf(council), Signature: chain.Signature(ed25519.Sign(council, m.ToSign(s.genesis.ID())))}}
		_, err := s.dial(s.leader).Deliver(s.ctx, s.sign(streamUser, m))
		must(t, err)
		s.validatorOf(0, "seat", cache.Dir(t.TempDir()))
		for i := 1; i < streamSeats; i++ {
			s.validatorOf(i, "liars", cache.Dir(t.TempDir()))
		}
		s.runUntil(func(b *chain.Block) bool {
			since := b.Outcome.Amended.InForce.Since
			return since > 0 && b.Outcome.Standing.Open.Epoch > since
		})
		if len(signedBy(s.run(4), 0)) == 0 {
			t.Error("it signs no epoch of the new terms")
		}
	})
}
