package main

import (
	"crypto/ed25519"
	"crypto/sha256"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/lab/golden/transcript"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/validator/strategy"
)

// The cast, by the numbers of their keys. The first four are also accounts, and the first three start with seats.
const (
	honest = iota
	liar
	drifter
	user
	council
	spareKeys
	keyCount = spareKeys + 3
)

var keys, secrets = func() (keys []chain.Key, secrets map[chain.Key]ed25519.PrivateKey) {
	secrets = map[chain.Key]ed25519.PrivateKey{}
	for i := range byte(keyCount) {
		secret := ed25519.NewKeyFromSeed(slices.Repeat([]byte{i}, ed25519.SeedSize))
		keys, secrets[chain.KeyOf(secret)] = append(keys, chain.KeyOf(secret)), secret
	}
	return keys, secrets
}()

// world offers a ledger moves of every kind, valid or not, and keeps the transcript.
type world struct {
	*ledger.Ledger
	random  *rand.Rand
	chain   transcript.Chain
	answers transcript.Answers // of the last step
	offered []chain.Entry      // for the next
	absent  chain.Account      // the seat that the rolls list, if it is not honest

	truths    map[uint64]chain.StateRoot // by epoch
	pages     map[chain.StateRoot]chain.PayPage
	histories map[chain.StateRoot]strategy.History
}

func newWorld(seed uint64, c chain.Constants, contract uint32) *world {
	g := &genesis.Genesis{
		Constants: c, Program: trace.Program{Entry: 4, DataStart: 8, Contract: contract}, Start: chain.StateRoot{1}, Authority: keys[council],
		Seats: []genesis.Seat{{Account: honest, Stake: 3 * bond, Playing: keys[spareKeys]}, {Account: liar, Stake: 30 * bond}, {Account: drifter, Stake: bond + 7}},
	}
	for _, key := range keys[:council] {
		g.Accounts = append(g.Accounts, genesis.Account{Key: key, Ledger: 1 << 40, Kestrel: 1000})
	}
	must(g.Finalize())
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), chain: transcript.Chain{Manifest: g.Manifest(), Accounts: g.Accounts},
		truths: map[uint64]chain.StateRoot{}, pages: map[chain.StateRoot]chain.PayPage{}, histories: map[chain.StateRoot]strategy.History{},
	}
	var err error
	w.Ledger, err = w.chain.Open()
	must(err)
	return w
}

func pick[T any](w *world, among ...T) T { return among[w.random.IntN(len(among))] }

func (w *world) chance(percent int) bool { return w.random.IntN(100) < percent }

func (w *world) offer(sender int, m chain.Move) {
	w.offered = append(w.offered, chain.Entry{Sender: keys[sender], Expiry: w.Height() + 1, Salt: uint64(len(w.offered)), Move: m})
}

func (w *world) lead(m chain.Move) { w.offered = append(w.offered, chain.Entry{Move: m}) }

func (w *world) play(o odds, blocks int) {
	for range blocks {
		w.roll(o)
		if w.Constants().Kernel() {
			w.outages()
			w.assets()
			w.applications()
		}
		w.users(o)
		w.stakers(o)
		w.amend(o)
		w.seats(o)
		w.agree(o)
		step := transcript.Step{NoTick: w.chance(o.noTick), Changed: transcript.Answers{}}
		if w.chance(o.record) {
			step.Record = w.TargetEpoch()
		}
		if w.Constants().Kernel() && w.chance(o.agree) {
			w.appendix(step, o)
		}
		step.Offered = (&chain.Block{Entries: w.offered}).Encode()
		answers, err := step.Play(w.Ledger)
		must(err)
		for name, answer := range answers {
			if last, asked := w.answers[name]; !asked || last != answer {
				step.Changed[name] = answer
			}
		}
		w.chain.Steps, w.answers, w.offered = append(w.chain.Steps, step), answers, nil
	}
}

func (w *world) roll(o odds) {
	if w.chance(o.restore) {
		w.lead(chain.Roll{Height: w.Height() + 1, Restored: true})
	} else if w.absent != honest {
		w.lead(chain.Roll{Height: w.Height() + 1, Absent: []chain.Account{w.absent}})
	}
}

func (w *world) users(o odds) {
	if short := w.Shortfall(); short > 0 && w.chance(o.topUp) {
		w.offer(user, pick[chain.Move](w, chain.Pay{To: chain.Escrow, Amount: short}, chain.Deposit{To: keys[user], Amount: short}))
	}
	if w.InDebt() && w.chance(o.topUp/5) {
		w.offer(user, chain.Pay{To: chain.Escrow, Amount: w.Lacking() / pick[uint64](w, 1, 2)})
	}
	if w.chance(o.largeCall) {
		w.offer(user, chain.Call{Allowance: uint32(w.Constants().BlockSteps)})
	}
	if !w.chance(o.traffic) {
		return
	}
	to, tag := keys[liar], pick[chain.Tag](w, "", "", "", "", "", "tag")
	w.offer(user, pick[chain.Move](w,
		chain.Withdraw{To: to, Amount: 5, Tag: tag}, chain.Withdraw{To: to, Amount: 5}, chain.Deposit{To: to, Amount: 9, Tag: tag},
		chain.Transfer{To: to, Amount: 3}, chain.Pay{To: pick(w, to, chain.Escrow), Amount: 1},
		chain.Call{Allowance: pick[uint32](w, 256, 1024), Data: string(tag)},
	))
}

func (w *world) stakers(o odds) {
	if seat, _ := w.Seat(keys[honest]); seat.Free < bond && w.chance(o.claim/4) {
		w.offer(honest, chain.Stake{Amount: bond})
	}
	if w.chance(o.nibble) {
		w.offer(liar, chain.Unstake{Amount: 5})
	}
	if !w.chance(o.stake) {
		return
	}
	who := pick(w, honest, liar, liar, drifter, drifter, drifter, user)
	seat, _ := w.Seat(keys[who])
	var m chain.Move = chain.Rekey{Key: pick(w, keys[who], keys[spareKeys], keys[spareKeys+1])}
	if who != honest {
		m = pick(w, m, chain.Move(chain.Stake{Amount: bond + 7}), chain.Move(chain.Stake{Amount: 3 * bond}),
			chain.Move(chain.Unstake{Amount: pick(w, 5, bond, seat.Free, chain.WholeStake)}))
	}
	w.offer(who, m)
}

// piece is the whole of every new guest's image.
var piece = []byte{1}

func (w *world) amend(o odds) {
	if w.Amended().PiecesLeft > 0 {
		w.offer(user, chain.Piece{Data: piece})
	}
	if w.PendingTerms() != nil && w.chance(o.hold) {
		w.lead(chain.Hold{Height: w.Height() + 1, Action: pick(w, chain.PauseNotice, chain.RestartNotice, chain.UpgradeTerms)})
	}
	if w.PendingTerms() != nil || !w.chance(o.amend) {
		return
	}
	w.announce(pick(w,
		func(t *chain.Terms) { t.Constants.MoveFee++ },
		func(t *chain.Terms) {
			t.Constants.Rules = min(t.Constants.Rules+pick[uint64](w, 1, 1, 4), chain.KnownRules)
		},
		func(t *chain.Terms) { t.Constants = inMode(t.Constants, w.random.IntN(modes)) },
		func(t *chain.Terms) {
			t.Constants.Window, t.Constants.Bond = pick[uint64](w, 9, 10), pick[uint64](w, bond, bond+5)
		},
		func(t *chain.Terms) { t.Defenders, t.Stipend, t.Constants.Seats = keys[:1], 1, t.Constants.Seats+1 },
		w.newGuest,
		func(t *chain.Terms) { w.newGuest(t); t.KeepScratch, t.NoData = w.chance(50), w.chance(50) },
		func(t *chain.Terms) {
			w.newGuest(t)
			t.Program.Contract = 1000
			t.Guest = chain.GuestHash(t.Program, t.Image)
		},
	))
}

func (w *world) newGuest(t *chain.Terms) {
	t.Program = trace.Program{Entry: 0x10000, DataStart: 0x20000, Contract: pick[uint32](w, abi.FirstContract, abi.RefundContract)}
	if t.Constants.Kernel() {
		t.Program.Contract, t.KeepScratch = abi.KernelContract, true
	}
	if w.InDebt() && w.chance(50) {
		t.WriteOff = keys[user : user+1]
	}
	t.Image = []chain.PieceAt{{Hash: sha256.Sum256(piece)}}
	t.Guest = chain.GuestHash(t.Program, t.Image)
}

func (w *world) announce(change func(*chain.Terms)) {
	t := *w.Terms()
	t.Follows, t.Image, t.KeepScratch, t.NoData, t.WriteOff = w.Amended().InForce, nil, false, false, nil
	change(&t)
	m := chain.Amend{Serial: w.Amended().Serial + 1, Terms: t.Encode()}
	m.Approvals = approve(m.ToSign(w.ID()))
	w.offer(user, m)
}

// history is blank up to its last leaf, which is an end state.
func (w *world) history(end chain.StateRoot) strategy.History {
	if bits := w.Constants().TraceBits; w.histories[end] == nil {
		w.histories[end] = overlay.Leaf(overlay.Blank{}, bits, 1<<bits-1, end.Seal())
	}
	return w.histories[end]
}

// seats claim, lie, answer and pay. Only true claims are defended at a leaf, so lies lose.
func (w *world) seats(o odds) {
	c := w.Played()
	for _, d := range w.Disputes() {
		id, epoch := d.Game.Epoch(), chain.EpochOf(d.Game.Epoch())
		if epoch > w.ConfirmedEpoch()+1 && d.Inputs.Start != w.truth(epoch-1, o) {
			if len(d.Claims) == 0 && w.chance(o.branch) {
				w.offer(liar, strategy.Claim(c, id, w.history(chain.StateRoot{})))
			}
			continue
		}
		truth := w.history(w.truth(epoch, o))
		if !slices.ContainsFunc(d.Claims, func(c ledger.Claimed) bool { return c.End == w.truths[epoch] }) {
			if w.chance(o.claim) {
				w.offer(pick(w, honest, honest, honest, liar), strategy.Claim(c, id, truth))
			}
			continue
		}
		for d.Game.EntryOpen() && w.chance(o.lie) {
			w.offer(pick(w, liar, liar, drifter), strategy.Claim(c, id, w.history(chain.StateRoot{byte(w.random.IntN(4))})))
		}
		for _, due := range d.Game.Work().Due {
			if truth.Span(due.Start, due.Height) == due.Span && w.chance(o.answer) {
				w.offer(honest, strategy.Answer(c, due.Node, truth))
			}
		}
	}
	if w.chance(o.lie / 4) { // It names a game that is over, or has not begun.
		w.offer(liar, strategy.Claim(c, chain.GameID(w.ConfirmedEpoch()+w.random.Uint64N(3), 9), w.history(chain.StateRoot{})))
	}
	e, _ := w.Epoch(w.PaidEpoch() + 1)
	for _, number := range w.UnpaidPages(e.Number) {
		if w.chance(o.pay) {
			page := w.pages[e.End]
			page.Epoch, page.Number = e.Number, number
			w.offer(honest, page)
		}
	}
}

func (w *world) agree(o odds) {
	epoch := w.ConfirmedEpoch() + 1
	if epoch == w.OpenEpoch() || !w.chance(o.agree) || !w.Constants().Continuous() && !w.chance(5) {
		return
	}
	if w.Played().Voting() {
		w.vote(epoch, o)
		return
	}
	m := chain.Agreement{Epoch: epoch, Span: w.history(w.truth(epoch, o)).Span(0, w.Constants().TraceBits)}
	for _, seat := range w.Seats() {
		if w.absent == honest || seat.Account != w.absent || !seat.Dormant(w.Played()) {
			m.Signers = append(m.Signers, chain.Signer{Seat: seat.Account, Signature: w.Endorsement(m.Span).Sign(secrets[seat.Playing])})
		}
	}
	w.lead(m)
}

// vote has every seat but the absent one vote for the truth from an epoch on, and offers to settle that epoch.
func (w *world) vote(first uint64, o odds) {
	vote := chain.Vote{First: first, Start: w.ConfirmedState()}
	for epoch := first; epoch < w.OpenEpoch(); epoch++ {
		vote.Epochs = append(vote.Epochs, chain.VotedEpoch{Inputs: w.InputsOf(epoch), End: w.truth(epoch, o)})
	}
	for _, seat := range w.Seats() {
		if w.absent == honest || seat.Account != w.absent {
			w.lead(chain.Tally{Vote: vote, Signers: []chain.Signer{{Seat: seat.Account, Signature: vote.Sign(w.ID(), secrets[seat.Playing])}}})
		}
	}
	w.lead(chain.Settlement{Epoch: first, End: vote.Epochs[0].End})
}
