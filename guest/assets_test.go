package guest_test

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
	"github.com/kestrel-bridge/kestrel/guest/appbuild"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// purses gives the asset of each. Some share a cell of holdings, or a cell above one, and some share nothing but the root.
var purses = map[uint64]uint64{3: 1, 4: 1, 5: 2, 6: 2, 7: 5, 8: 300, 9: abi.MaxAssets - 1}

// newWorldOfPurses has as much in each purse as in each dollar account.
func newWorldOfPurses(t testing.TB) *world {
	w := newWorld(t)
	for account, asset := range purses {
		w.send(chain.OpenMessage(chain.Account(account), chain.AssetNumber(asset)))
		w.send(chain.Message{Kind: abi.Deposit, Allowance: abi.BasicAllowance, To: chain.Account(account), Amount: each})
	}
	return w
}

// dealer is random system calls. Most name an account's own asset, and the rest another, or one that differs only in its high bits.
func dealer(r *rand.Rand) appfile.Image {
	const payerAt, assetAt = 40, 44
	var code []appabi.Instruction
	for i := range int32(1 + r.IntN(12)) {
		account := []int32{r.Int32N(10), r.Int32N(10), accounts, abi.MaxAccounts + 3}[r.IntN(4)]
		asset := []int32{int32(purses[uint64(account)]), int32(purses[uint64(account)]), int32(purses[r.Uint64N(10)]), 1<<16 + 1, abi.MaxAssets + 1}[r.IntN(5)]
		numbers := []int32{appabi.SysTake, appabi.SysTake, appabi.SysPay, appabi.SysPay, appabi.SysBalance, appabi.SysHolds, appabi.SysAssetOf}
		call := system(numbers[r.IntN(len(numbers))], asset, account, r.Int32N(300)*r.Int32N(3))
		switch number := call[3].Constant; {
		case number == appabi.SysTake && r.IntN(4) > 0:
			call[0], call[1] = appbuild.Make(appabi.Load+6, a0, 0, 0, appabi.InputStart+assetAt), appbuild.Make(appabi.Load+6, a1, 0, 0, appabi.InputStart+payerAt)
		case number == appabi.SysAssetOf:
			call[0] = set(a0, account)
		}
		code = append(append(code, call...), appbuild.Make(appabi.Add, uint32(18+i), a0, 0, 0)) // The registers keep the answers.
	}
	return imageOf(nil, code, system(appabi.SysExit, 1+r.Int32N(9)/8, appabi.InputStart+296, 8))
}

func TestTheKernelKeepsEachAssetApartAsItsModelDoes(t *testing.T) {
	seen := map[uint8]int{}
	for seed := range uint64(100) {
		w, r, balances := newWorldOfPurses(t), rand.New(rand.NewPCG(seed, 3)), slices.Repeat([]uint64{each}, accounts)
		var models []modelApp
		for range 60 {
			if len(models) == 0 || r.IntN(15) == 0 {
				image, room := dealer(r), r.Uint64N(16)
				w.deploy(image, room)
				models = append(models, modelOf(image, room))
			}
			c := call{app: 1 + r.Uint32N(w.deployed), fuel: abi.CallFuel + r.Uint32N(30_000), from: 1, limit: r.Uint64N(1000)}
			c.payer, c.payee = chain.Account(r.IntN(10)), chain.Account(r.IntN(10))
			payer, payee := uint32(cmp.Or(c.payer, c.from)), uint32(cmp.Or(c.payee, c.from))
			want := runModel(models[c.app-1], balances, purses, appabi.Input{
				From: 1, Allowance: c.fuel, Limit: c.limit, Height: 7, Time: 1_800_000_000_000,
				Payer: payer, Asset: uint32(purses[uint64(payer)]), Payee: payee, PayeeAsset: uint32(purses[uint64(payee)]),
			})
			models[c.app-1], balances = want.modelApp, want.balances
			w.mustCallAs(seed, c, want)
			w.mustKeepEachSupply(seed, c.app, want.holdings)
			seen[want.status]++
		}
	}
	if t.Logf("calls by their status: %v", seen); seen[abi.Accepted] < 1000 || seen[abi.NoRoom] == 0 || seen[abi.OutOfFuel] == 0 || seen[abi.Overdraft] == 0 {
		t.Error("the programs did too little")
	}
}

func (w *world) mustKeepEachSupply(seed uint64, app uint32, holdings map[uint64]uint64) {
	w.Helper()
	held := maps.Collect(w.app(app).Holdings)
	sums, wanted := apps.Holdings(w), map[uint64]uint64{}
	for account := range uint64(accounts) {
		sums.Add(chain.AssetNumber(purses[account]), machine.Balance(w, uint32(account)))
		wanted[purses[account]] += each
	}
	for asset, want := range wanted {
		if number := chain.AssetNumber(asset); sums.Of(number) != want || asset > 0 && held[number] != holdings[asset] {
			w.Fatalf("seed %d: there are %d of asset %d, not %d, and the application holds %d, not %d", seed, sums.Of(number), asset, want, held[number], holdings[asset])
		}
	}
}

func TestDollarsThatLayAtAnIndexDoNotBecomeItsAssetAndNoPurseChangesIt(t *testing.T) {
	w := newWorld(t)
	if status := w.send(chain.OpenMessage(5, 1)); status != abi.Accepted || machine.Balance(w, 5) != 0 {
		t.Fatalf("the opening has the status %d, and leaves %d", status, machine.Balance(w, 5))
	}
	w.send(chain.Message{Kind: abi.Deposit, Allowance: abi.BasicAllowance, To: 5, Amount: 9})
	for _, m := range []chain.Message{chain.OpenMessage(5, 2), chain.OpenMessage(6, 0), chain.OpenMessage(6, abi.MaxAssets), chain.OpenMessage(abi.MaxAccounts, 1)} {
		if status := w.send(m); status != abi.Invalid || machine.Balance(w, 5) != 9 || machine.Balance(w, 6) != each {
			t.Errorf("%+v has the status %d", m, status)
		}
	}
}

func TestEachLanguageTradesOneAssetForAnother(t *testing.T) {
	for language, deploy := range map[string]func(*world, *testing.T) uint32{
		"C": func(w *world, t *testing.T) uint32 {
			return w.deployC(t, inCall("", `kestrel_take(call->asset, call->payer, call->limit), kestrel_pay(call->payee_asset, call->payee, 7), debit(call->payer, 1);
				answer(kestrel_holding(1)), answer(kestrel_balance_of(1, 4)), answer(kestrel_balance(4)); return answer(kestrel_asset_of(8));`))
		},
		"Go": func(w *world, t *testing.T) uint32 {
			return w.deployGo(t, inMain("", `app.Take(call.Asset, call.Payer, call.Limit); app.Pay(call.PayeeAsset, call.Payee, 7); app.Debit(call.Payer, 1)
				app.Answer(app.Holding(1)); app.Answer(app.BalanceOf(1, 4)); app.Answer(app.Balance(4)); app.Answer(uint64(app.AssetOf(8)))`))
		},
		"Rust": func(w *world, t *testing.T) uint32 {
			return w.deployRust(t, `#![no_std]
				#![no_main]
				use kestrel::*;
				fn on_call(_: &mut u64, call: &Call) -> Result {
					let _ = (take(call.asset, call.payer, call.limit), pay(call.payee_asset, call.payee, 7), debit(call.payer, 1));
					answer(holding(1))?; answer(balance_of(1, 4))?; answer(balance(4))?; answer(asset_of(8).into())
				}
				entry!(on_call);`)
		},
	} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			w := newWorldOfPurses(t)
			app := deploy(w, t)
			w.call(call{app: app, from: 1, payer: 3, payee: 5, limit: 50})
			status, outcome := w.call(call{app: app, from: 1, payer: 5, payee: 4, limit: 20})
			if want := []uint64{43, each + 7, 0, 300}; status != abi.Accepted || !slices.Equal(wordsOf(outcome.Result), want) || w.app(app).Cents != 0 {
				t.Errorf("it has the status %d and the result %d, want %d; %s", status, wordsOf(outcome.Result), want, outcome.Fault())
			}
		})
	}
}
