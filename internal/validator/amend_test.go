package validator_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/guesttest"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

var council = ed25519.NewKeyFromSeed([]byte("the seed of the council's secret"))

// amend announces the genesis's terms, with a change and a guest.
func (w *world) amend(change func(*chain.Constants), program []byte) {
	next := w.genesis.Terms()
	change(&next.Constants)
	pieces, err := image.Install(next, program)
	w.must(err)
	m := chain.Amend{Serial: 1, Terms: next.Encode()}
	m.Approvals = []chain.Approval{{Key: chain.KeyOf(council), Signature: chain.Signature(ed25519.Sign(council, m.ToSign(w.genesis.ID())))}}
	w.offer(firstUser, m)
	w.busyBlock()
	for _, p := range pieces {
		w.offer(firstUser, chain.Piece{Data: p.Data})
		w.busyBlock()
	}
}

// An hourly chain becomes continuous, and gets a guest whose every end differs from the old one's.
func TestExecutesEachEpochByItsOwnTermsThoughItIsWipedNearTheSwitch(t *testing.T) {
	for _, wipedAt := range []uint64{0, 2, 3, 12} {
		t.Run(fmt.Sprint("in epoch ", wipedAt), func(t *testing.T) {
			play(t, func(w *world) {
				p := w.startAfresh()
				w.amend(continuous, guesttest.Minting())
				for blocks := 0; w.progress().open < 14; blocks++ {
					if w.busyBlock().Outcome.Closed == nil && blocks < 300 {
						continue
					} else if blocks >= 300 {
						w.Fatalf("the ledger stands at %+v", w.progress())
					}
					w.lieInTheNewestGame(chain.Account(firstLiar+w.closed.Epoch%4), 0)
					if w.progress().open == wipedAt {
						w.must(p.Stop())
						p = w.startAfresh()
					}
				}
				time.Sleep(time.Minute)
				var since uint64
				w.Look(func(l *ledger.Ledger) { since = l.Amended().InForce.Since })
				if s := p.Status(); since != 2 || s.ConfirmedEpoch < 4 || s.Alarm != "" || s.TrustedEpoch > 0 {
					w.Errorf("the terms changed in epoch %d, and its status is %v", since, s)
				}
			}, func(c *chain.Constants) { c.TraceBits, c.UnbondBlocks, c.EpochBlocks = 22, 4, 8 })
		})
	}
}

func TestWarnsUntilItsStakeCoversAnAnnouncedBond(t *testing.T) {
	play(t, func(w *world) {
		p := w.startAfresh()
		w.amend(func(c *chain.Constants) { c.Bond += 100 }, guest.ELF())
		w.expectMetrics(p, "stake_short 1", "too_old 0")
		w.offer(0, chain.Stake{Amount: 100})
		w.block()
		w.expectMetrics(p, "stake_short 0")
	})
}

func TestExecutesNothingByTermsThatItCannotPlay(t *testing.T) {
	piece := make([]byte, chain.PieceSize+1)
	install := func(t *chain.Terms, address uint64, data []byte) {
		t.Image = []chain.PieceAt{{Address: address, Hash: sha256.Sum256(data)}}
		t.Guest = chain.GuestHash(t.Program, t.Image)
	}
	for name, change := range map[string]func(*chain.Terms){
		"sound":            func(*chain.Terms) {},
		"later rules":      func(t *chain.Terms) { t.Constants.Rules = chain.KnownRules + 1 },
		"a longer trace":   func(t *chain.Terms) { t.Constants.TraceBits = 99 },
		"a wild program":   func(t *chain.Terms) { t.Program.DataStart = 1 << 60 },
		"a distant piece":  func(t *chain.Terms) { install(t, abi.Balances, piece[:1]) },
		"too long a piece": func(t *chain.Terms) { install(t, abi.Balances-chain.PieceSize, piece) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				w.closeEpoch()
				named := w.genesis.Terms()
				change(named)
				for _, text := range [][]byte{named.Encode(), piece, piece[:1]} {
					w.SupplyText(text)
				}
				head := seatwire.Head{Replica: 3, BlockTime: w.timing.Block, Serving: true, Standing: w.Standing(), Settlement: seatwire.SettlementOf(w.Standing())}
				head.Settlement.OpenTerms = chain.Enactment{Terms: named.Hash(), Since: 1}
				head.Settlement.Pending[0].Terms = head.Settlement.OpenTerms
				o, _ := w.options()
				w.oldHolder(&o, w.Credentials(3), new(atomic.Bool), head)
				defer w.holdHeads()()
				p := w.start(o)
				time.Sleep(10 * time.Second)
				if s := p.Status(); (s.Span != "") != (name == "sound") {
					w.Errorf("its status is %v", s)
				}
				if name == "later rules" {
					w.expectMetrics(p, "too_old 1", "ready 0")
				}
				w.must(p.Stop())
			})
		})
	}
}

// Bug 2005.
func TestPlaysOnAndSaysSoIfItCouldNotRecoverWithinTheBudget(t *testing.T) {
	play(t, func(w *world) {
		p := w.startAfresh()
		expect := func(off int) {
			w.Helper()
			w.block()
			if line := fmt.Sprintln(`kestrel_defence_off{defence="recovery"}`, off); !strings.Contains(w.get(p, "/metrics").Body.String(), line) {
				w.Errorf("the metrics lack %s", line)
			}
		}
		expect(0)
		w.amend(func(c *chain.Constants) { c.AbsenceBudget = 1 }, guest.ELF())
		expect(1)
		w.must(p.Stop())
		p = w.startAfresh()
		expect(1)
		w.until(chain.Disputing)
		w.lie(0)
		w.confirmTruth()
	}, func(c *chain.Constants) { c.Window, c.AbsenceBudget = 150, 120 })
}
