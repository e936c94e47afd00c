package validator_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/lab/sparring"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/validator"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

func TestLosesNoBlock(t *testing.T) {
	play(t, func(w *world) {
		p := w.startAfresh()
		for range 3 {
			w.closeEpoch()
			w.blockHoldsTheClaim()
			w.lieEverywhere()
			rounds := uint64(0)
			for ; ; rounds++ {
				if len(w.due()) == 0 {
					w.block() // The liars move.
				}
				if len(w.due()) == 0 {
					break
				}
				w.blockAnswersAll()
			}
			if rounds < w.genesis.Constants.PathMoves()-1 {
				w.Fatalf("the lies lasted only %d rounds", rounds)
			}
			w.win()
		}
		if s := p.Status(); s.Alarm != "" || s.ReplayedEpochs > 0 {
			w.Fatalf("status: %v", s)
		}
	})
}

func TestClaimsInTheNextRoundWhatCameInTheClosingBlock(t *testing.T) {
	play(t, func(w *world) {
		w.startAfresh()
		w.block()
		w.block()
		w.traffic()
		if b := w.block(); b.Outcome.Closed == nil || len(b.Outcome.Messages) < withdrawals {
			w.Fatal("the messages did not come in the closing block")
		}
		w.blockHoldsTheClaim()
	})
}

func TestDefendsATrueClaimThatALiarAbandons(t *testing.T) {
	play(t, func(w *world) {
		w.closeEpoch()
		w.claimAsAStranger()
		w.lieEverywhere()
		w.block()
		w.startAfresh()
		w.blockAnswersAll()
		w.Look(func(l *ledger.Ledger) {
			if seat, _ := l.Seat(w.key(0)); seat.Free != w.genesis.Constants.Bond {
				w.Errorf("it locked a bond: %+v", seat)
			}
		})
		w.win()
	})
}

func TestWinsThroughFullLanes(t *testing.T) {
	play(t, func(w *world) {
		w.startAfresh()
		w.closeEpoch()
		w.lie(5, 20_000, 40_000, 70_000, 100_000, 130_000)
		w.win()
	}, func(c *chain.Constants) { c.LaneMoves, c.SplitLevels, c.Window = 3, 2, 50 })
}

func TestTwoValidatorsKeepTheirBonds(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		o.Seat = w.Seat(w.secrets[1])
		w.start(o)
		w.startAfresh()
		w.closeEpoch()
		w.lieEverywhere()
		w.win()
		w.Look(func(l *ledger.Ledger) {
			if !l.Seated(w.key(0)) || !l.Seated(w.key(1)) {
				w.Error("an honest validator lost its bond")
			}
		})
	})
}

func TestPassesWhatItCannotAnswerTruly(t *testing.T) {
	play(t, func(w *world) {
		w.startAfresh()
		start := w.state.Root()
		w.closeEpoch()
		w.block()
		root := seatwire.BackClaim(w.Standing(), bits, w.truth.Span(0, bits)).Nodes[0]
		leaf := strategy.Descend(root, w.truth, 777, 0)
		about := func(kind chain.Kind, n chain.Node, change func(*chain.Node)) seatwire.Question {
			change(&n)
			return seatwire.Question{Move: chain.Name{Kind: kind, Node: n}}
		}
		page := func(epoch uint64, number uint32) seatwire.Question {
			return seatwire.Question{Move: chain.NameOf(chain.PayPage{Epoch: epoch, Number: number})}
		}
		expect := func(answered bool, questions map[string]seatwire.Question) {
			w.Helper()
			for name, q := range questions {
				if answers := w.Put(w.Context(), q); len(answers) != 1 || (len(answers[0]) > 0) != answered {
					w.Errorf("%s, while %s: got %d answers, and wanted one with a move: %v", name, w.Standing().Stage, len(answers), answered)
				}
			}
		}
		same := func(*chain.Node) {}
		expect(true, map[string]seatwire.Question{"a true leaf": about(chain.KindProve, leaf, same)})
		expect(false, map[string]seatwire.Question{
			"another claim":        {Move: chain.NameOf(chain.Claim{Epoch: 1, Span: chain.Span{1}})},
			"another epoch":        about(chain.KindProve, leaf, func(n *chain.Node) { n.Epoch++ }),
			"another span":         about(chain.KindProve, leaf, func(n *chain.Node) { n.Span[0]++ }),
			"another base":         about(chain.KindProve, leaf, func(n *chain.Node) { n.Base[0]++ }),
			"beyond the end":       about(chain.KindProve, leaf, func(n *chain.Node) { n.Start += 1 << bits }),
			"above the root":       about(chain.KindSplit, root, func(n *chain.Node) { n.Height++ }),
			"a split of a leaf":    about(chain.KindSplit, leaf, same),
			"an unconfirmed page":  page(1, 0),
			"a part during a game": {Part: parts.IndexOf(start)},
		})
		w.confirmTruth()
		expect(true, map[string]seatwire.Question{
			"a page": page(1, 1), "the recorded state": {Part: parts.IndexOf(start)}, "the confirmed state": {Part: parts.IndexOf(w.state.Root())},
		})
		expect(false, map[string]seatwire.Question{
			"a leaf of the game that is over": about(chain.KindProve, leaf, same),
			"a page beyond any outbox":        page(1, 1<<31),
			"a page of a later epoch":         page(2, 0),
			"another state":                   {Part: parts.IndexOf(chain.StateRoot{1})},
		})
	})
}

func TestSaysSoWhenAFalseStateIsConfirmed(t *testing.T) {
	for name, held := range map[string]string{"while its questions are held": "replica Ask", "while its backings are held": "replica Backing", "before it starts": ""} {
		early := held != ""
		t.Run(name, func(t *testing.T) {
			play(t, func(w *world) {
				var p *sparring.Player
				if early {
					w.intercept(func(s sparring.Step) {
						if strings.HasPrefix(kindOf(s), held) {
							<-w.over
						}
					})
					p = w.startAfresh()
				}
				w.closeEpoch()
				w.lie(1<<bits - 1)
				w.block()
				w.block()
				if early {
					time.Sleep(2 * w.timing.Redial) // Only a new call brings a head.
					// Only a head that shows its backing can tell the lie from its own claim.
					shown := held == "replica Ask"
					if s := p.Status(); !shown && s.Ready || shown && s.Agrees || s.TicksLeft != w.genesis.Constants.Window-1 {
						w.Fatalf("with a lie one tick ahead: %v", s)
					}
				}
				lie := w.decide()
				if !early {
					p = w.startAfresh()
				}
				w.block()
				s := p.Status()
				if !strings.Contains(s.Alarm, lie.End.String()) || !errors.Is(p.Ready(), validator.ErrFalseConfirmed) || s.Agrees || s.MovesSent > 0 {
					w.Fatalf("status: %v", s)
				}
			})
		})
	}
}

func TestIsReadyInAGameOnlyOnAReplicasFreshWord(t *testing.T) {
	play(t, func(w *world) {
		o, _ := w.options()
		if validator.New(o).Ready() == nil {
			w.Error("it is ready before it has run")
		}
		p := w.start(o)
		expect := func(why string) {
			w.Helper()
			time.Sleep(3 * time.Second)
			if s := p.Status(); s.Ready != (why == "") || !strings.Contains(s.Why, why) {
				w.Fatalf("it says %q, want %q", s.Why, why)
			}
		}
		hang := func(such func(sparring.Step) bool) (release func()) {
			released := make(chan struct{})
			w.intercept(func(s sparring.Step) {
				if such(s) {
					<-released
				}
			})
			return func() { close(released) }
		}
		expect("")

		release := hang(func(s sparring.Step) bool { return s.Purpose == seatwire.Fetch })
		w.closeEpoch()
		expect("executing epoch 1")
		release()
		expect("")

		release = hang(func(s sparring.Step) bool { return s.Replica == sparring.Leader })
		expect("")
		release()
		expect("")

		release = hang(func(sparring.Step) bool { return true })
		expect("waiting for the ledger")
		release()
		expect("")

		w.offer(0, strategy.Claim(w.genesis.Constants, 1, overlay.Leaf(w.truth, bits, 63, chain.Span{1})))
		_, err := w.Commit()
		w.must(err)
		expect("will not take its claim")
	})
}

func TestSaysWhyItIsNotAdmitted(t *testing.T) {
	for why, change := range map[string]func(*world, *validator.Options){
		"has no seat":   func(w *world, o *validator.Options) { o.Seat.Secret = w.secrets[firstUser] },
		"another chain": func(_ *world, o *validator.Options) { o.Seat.Chain[0]++ },
		"authority":     func(w *world, o *validator.Options) { o.Seat.Authority = w.key(firstUser) },
	} {
		t.Run(why, func(t *testing.T) {
			play(t, func(w *world) {
				o, _ := w.options()
				change(w, &o)
				p := w.start(o)
				w.block()
				if err := p.Ready(); err == nil || !strings.Contains(err.Error(), why) {
					w.Fatalf("it says %v", err)
				}
			})
		})
	}
}
