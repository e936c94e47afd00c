package main

import (
	"crypto/ed25519"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/samples"
	"github.com/kestrel-bridge/kestrel/internal/lab/golden/transcript"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
)

// underTheKernel are constants of the chain that init founds by default, with a history that is just long enough for the kernel.
func underTheKernel(edition uint64) chain.Constants {
	c := constants(edition, pipelined)
	c.TraceBits, c.SplitLevels, c.BlockSteps, c.CarrySteps = 21, 7, 2*chain.UnitFuel, 4*chain.UnitFuel
	return c.WithKernel()
}

func approve(message []byte) []chain.Approval {
	return []chain.Approval{{Key: keys[council], Signature: chain.Signature(ed25519.Sign(secrets[keys[council]], message))}}
}

// assets lists assets, changes their issuers, and moves them, also to keys that have no account.
func (w *world) assets() {
	asset := w.AssetAt(chain.AssetNumber(w.random.IntN(w.Assets()))).ID
	switch serial := w.AssetSerial() + 1; {
	case w.chance(3):
		m := chain.ListAsset{Serial: serial, Listing: chain.Listing{Symbol: pick(w, "EUR", "JPY", "GBP", "USD"), Decimals: 2, Issuer: keys[user]}}
		m.Approvals = approve(m.ToSign(w.ID()))
		w.offer(user, m)
	case w.chance(2):
		m := chain.SetIssuer{Serial: serial, Asset: asset, Issuer: pick(w, chain.Key{}, keys[user], keys[user])}
		m.Approvals = approve(m.ToSign(w.ID()))
		w.offer(user, m)
	}
	to, most := pick(w, keys[user], keys[user], keys[liar], keys[spareKeys+2]), pick[uint64](w, 0, 1000, 1000)
	sum := chain.Sum{Asset: asset, Units: pick[uint64](w, 5, 700)}
	w.offer(user, pick[chain.Move](w, chain.Mint{To: to, Sum: sum, MaxAccountFee: most}, chain.Mint{To: to, Sum: sum, MaxAccountFee: most}, chain.Burn{Sum: sum}))
	w.offer(user, chain.WithSum(pick[chain.Move](w,
		chain.Pay{To: to, MaxAccountFee: most}, chain.Pay{To: chain.Escrow}, chain.Deposit{To: to, MaxAccountFee: most},
		chain.Transfer{To: to, MaxAccountFee: most}, chain.Withdraw{To: to, MaxAccountFee: most},
	), sum))
}

// applications deploys, buys room, and calls, with more fuel than the blocks hand out.
func (w *world) applications() {
	room := chain.Room{Cells: pick[uint64](w, 0, 0, 3), MaxFee: pick[uint64](w, 1, 10_000, 10_000)}
	if w.Applications() == 0 || w.chance(3) {
		w.offer(user, chain.Deploy{Image: string(samples.Loop()), Room: room})
		return
	}
	app := w.ApplicationAt(1 + w.random.Uint32N(w.Applications())).ID
	if w.chance(10) {
		w.offer(user, chain.BuyRoom{App: app, Room: room})
	}
	for range w.random.IntN(3) {
		call := chain.Call{App: app, Room: room, Allowance: pick[uint32](w, 100, 4096, 2*chain.UnitFuel), Data: pick(w, "", "data")}
		if w.chance(20) {
			call.Payee, call.MaxAccountFee = chain.Holder{Key: keys[drifter], Asset: w.AssetAt(chain.AssetNumber(w.Assets() - 1)).ID}, 1000
		}
		w.offer(user, call)
	}
}

// outages begins waits, ends some by a voucher, and names witnesses.
func (w *world) outages() {
	vouchers := func(key int) []chain.Approval {
		return []chain.Approval{w.Incarnation().Vouch(secrets[keys[key]], w.ID())}
	}
	switch stage := w.WitnessStage(); {
	case w.chance(2):
		w.lead(chain.Outage{Nonce: chain.Hash{byte(w.Height())}})
	case w.WaryTicks() > 0 && w.chance(20):
		w.lead(chain.Resume{Vouchers: vouchers(pick(w, council, spareKeys, spareKeys+1))})
	case stage.Joint && w.chance(20):
		w.lead(chain.Relist{Stage: chain.WitnessStage{List: stage.List}, Vouchers: append(vouchers(spareKeys), vouchers(spareKeys+1)...)})
	case w.chance(2):
		list := chain.WitnessList{Serial: stage.List.Serial + 1, Keys: []chain.Key{keys[spareKeys+stage.List.Serial%2]}, Previous: stage.List.Keys}
		w.lead(chain.Relist{Stage: list.Sign(secrets[keys[council]], w.ID()).FirstStage(), Vouchers: append(vouchers(spareKeys), vouchers(spareKeys+1)...)})
	}
}

// appendix offers to settle and pay the epoch that the step's block closes, within that block.
func (w *world) appendix(step transcript.Step, o odds) {
	b, _ := step.Draft(w.Ledger, w.offered)
	_, err := w.Append(b, func(d *ledger.Draft) {
		m := chain.Appendix{Height: b.Height}
		w.lead(m)
		if epoch := w.OpenEpoch(); d.Lead(m) == chain.OK && w.OpenEpoch() > epoch && w.ConfirmedEpoch()+1 == epoch {
			w.vote(epoch, o)
			page := w.pages[w.truths[epoch]]
			page.Epoch = epoch
			w.offer(honest, page)
		}
	})
	must(err)
}
