package hearing

import (
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/replica/links"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
	"github.com/kestrel-bridge/kestrel/internal/rules/worklist"
)

// largestTree has every bond in the oldest epoch, and every seat's moved claim in each later one. Each game that has
// claims on its way has as many movers, and the oldest has the most due nodes. The backing follows one seat's claims.
func largestTree(epochs uint64) (*worklist.List, seatwire.Backing) {
	random := rand.NewChaCha8([32]byte{})
	hash := func() (h [32]byte) {
		_, _ = random.Read(h[:]) // It never fails.
		return h
	}
	list, seats, bonds := &worklist.List{Seats: listSeats()}, int(reference.Seats), int(reference.Seats*reference.ClaimQuota)
	var backing seatwire.Backing
	parents := make([]chain.Node, 1)
	for e := range epochs {
		inputs, roots := inputs, []chain.Node{}
		inputs.Inbox = hash()
		for serial, parent := range parents {
			inputs.Start = hash()
			g := worklist.Game{Epoch: chain.GameID(e+1, uint32(serial)), Parent: parent, Inputs: inputs, EntryOpen: true, Movers: make([]worklist.Slot, e)}
			for len(g.Claims) < bonds && e == 0 || len(g.Claims) == 0 && serial < seats {
				g.Claims = append(g.Claims, game.WorkClaim{Span: hash(), Last: game.NoWork})
				roots = append(roots, g.Root(g.Claims[len(g.Claims)-1].Span))
			}
			for e == 0 && len(g.Due) < 2*bonds {
				g.Due = append(g.Due, game.WorkNode{Node: chain.Node{Epoch: g.Epoch, Base: hash(), Span: hash()}, Before: game.NoWork})
			}
			if list.Games = append(list.Games, g); serial == 0 {
				backing.Epochs = append(backing.Epochs, worklist.Executed{Epoch: e + 1, Start: inputs.Start, Inbox: inputs.Inbox, Span: roots[0].Span})
			}
		}
		parents = roots
	}
	return list, backing
}

func TestTheLargestTreeFitsACallAndIsFollowedToItsEnd(t *testing.T) {
	list, backing := largestTree(chain.MaxUnpaid)
	encoded := callOf(1, 1, 1, list).Encode()
	call, err := DecodeCall(encoded)
	if t.Logf("%d games take %d bytes", len(list.Games), len(encoded)); err != nil || len(encoded) > links.MaxStatement {
		t.Fatalf("a link cannot carry it: %v", err)
	}
	b := newTable(t)
	b.TakeCall(holder(1), call, 0)
	if roots := b.backed(b.connectWith(honest, backing)); len(roots) != chain.MaxUnpaid {
		t.Errorf("the backing reaches %d games", len(roots))
	}
}

// BenchmarkTheLargestCall is what one tick's call costs a follower's loop and a link, with 6,601 games.
func BenchmarkTheLargestCall(b *testing.B) {
	list, backing := largestTree(chain.ReferenceContinuous().Bounds().PendingEpochs)
	before := callOf(1, 1, 1, list).Encode()
	for i := range list.Games {
		for j := range list.Games[i].Claims {
			list.Games[i].Ticks, list.Games[i].Claims[j].Total = 1, 1
		}
	}
	encoded := callOf(1, 1, 2, list).Encode()
	h := newTable(new(testing.T))
	for _, s := range list.Seats {
		h.connectWith(s.Owner, backing)
	}
	b.Run("read it and deal 200 turns", func(b *testing.B) {
		for b.Loop() {
			call, _ := DecodeCall(encoded)
			call.Height = h.followed().Height + 1
			h.TakeCall(holder(1), call, 0)
			h.BeginTurns(h.seats)
		}
		b.ReportMetric(float64(len(encoded)), "bytes")
	})
	b.Run("compress it", func(b *testing.B) {
		for b.Loop() {
			packer, _ := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(1, before), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
			b.ReportMetric(float64(len(packer.EncodeAll(encoded, nil))), "bytes")
		}
	})
}
