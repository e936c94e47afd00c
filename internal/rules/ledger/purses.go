package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// A purse is a key's account of another asset than dollars. It has an index as any account has, so messages, records
// and proofs say nothing of assets. A move's two accounts are looked up under one asset, and so cannot differ in that.

// Purse finds a key's account of any asset.
func (l *Ledger) Purse(key chain.Key, asset chain.AssetNumber) (Account, bool) {
	index, ok := l.accounts.findPurse(key, asset)
	if !ok {
		return Account{}, false
	}
	return l.AccountAt(index), true
}

func (l *Ledger) assetOf(a chain.Account) chain.AssetNumber { return l.accounts.asset(a) }

// accountOf is Purse, by the quicker way that a view may have for dollars.
func accountOf(v view, key chain.Key, asset chain.AssetNumber) (Account, bool) {
	if asset == 0 {
		return v.Account(key)
	}
	return v.Purse(key, asset)
}

// checkAsset finds a move's asset, and the sender's account of it.
func checkAsset(v view, t *terms, move chain.Move) chain.Reason {
	if !chain.NeedsAssets(move) {
		return chain.OK
	}
	asset, listed := v.Asset(chain.SumOf(move).Asset)
	_, recipientListed := v.Asset(chain.Recipient(move).Asset)
	source, exists := accountOf(v, t.sender.Key, asset.Number)
	switch {
	case !v.Constants().Has(chain.Assets):
		return chain.NotEnabled
	case chain.CheckFields(move) != nil:
		return chain.Malformed
	case !listed, !recipientListed:
		return chain.UnknownAsset
	case !exists && move.Kind() != chain.KindMint:
		return chain.UnknownAccount
	}
	if t.asset = asset.Number; exists {
		t.source = source
	}
	return chain.OK
}

// spend has a move take money from its source's ledger balance.
func (t *terms) spend(amount uint64) {
	if t.asset == 0 {
		t.amount = amount
	} else {
		t.units = amount
	}
}

// opening says which accounts a move opens for its recipient's key.
type opening struct {
	dollars bool
	purse   chain.AssetNumber // It is 0 if the move opens no purse.
}

// checkRecipient returns the index that the recipient has, or that the move will give it.
func checkRecipient(v view, t *terms, key chain.Key, asset chain.AssetNumber, maxAccountFee uint64) (chain.Account, chain.Reason) {
	if to, exists := accountOf(v, key, asset); exists {
		return to.Index, chain.OK
	} else if maxAccountFee == 0 {
		return 0, chain.UnknownAccount
	}
	reason := checkOpening(v, t, key, asset, maxAccountFee)
	return chain.Account(v.Accounts() + t.opens.count() - 1), reason
}

func (o opening) count() int {
	if o.dollars {
		return 1 + int(min(o.purse, 1))
	}
	return int(min(o.purse, 1))
}

// checkOpening adds to a move's fee the price of an account that does not exist. A purse's
// key needs a dollar account too, which signs its moves, names its references and pays its fees.
func checkOpening(v view, t *terms, key chain.Key, asset chain.AssetNumber, limit uint64) chain.Reason {
	_, hasDollars := v.Account(key)
	opens, price := opening{!hasDollars, asset}, uint64(0)
	for i := range opens.count() {
		price = saturatingAdd(price, v.Constants().AccountPrice(v.Accounts()+i))
	}
	switch {
	case key.SmallOrder():
		return chain.UnsafeKey
	case v.Accounts()+opens.count() > abi.MaxAccounts:
		return chain.AccountsFull
	case price > limit:
		return chain.AccountTooDear
	}
	t.fee, t.opens = saturatingAdd(t.fee, price), opens
	return chain.OK
}

// open comes before all of a move's messages.
func (d *Draft) open(key chain.Key, o opening) {
	l := d.l
	if o.dollars {
		l.accounts.open(key, 0, uint32(l.period-1))
		d.onUndo(l.accounts.closeNewest)
	}
	if o.purse != 0 {
		d.admit(chain.OpenMessage(chain.Account(l.Accounts()), o.purse))
		l.accounts.open(key, o.purse, uint32(l.period-1))
		d.onUndo(l.accounts.closeNewest)
	}
}

// lackInInbox is what a block lacks for all of a move's messages, with those that the ledger adds.
func lackInInbox(v view, used usage, t *terms) Resource {
	before := uint64(len(t.before))
	switch {
	case t.opens.purse != 0 && (t.message == nil || !t.message.Fuelled()):
		// Even a withdrawal does not get the reserve then, which is counted out in withdrawals.
		if t.message != nil {
			before++
		}
		return lackFor(v, used, chain.Message{Kind: abi.Transfer, Allowance: abi.BasicAllowance}, before, 0)
	case t.message == nil:
		return NoResource
	}
	added := uint64(min(t.opens.purse, 1))
	if needsBlockMessage(used, *t.message, v.Accounts()+t.opens.count()) {
		added++
	}
	return lackFor(v, used, *t.message, before, added)
}

// checkOwners fails if a purse's key has no dollar account. Only a genesis can have such a purse.
func (a *accounts) checkOwners() error {
	for i := range chain.Account(a.assets.len) {
		if a.asset(i) == 0 {
			continue
		}
		if _, ok := a.find(a.key(i)); !ok {
			return fmt.Errorf("%s has a purse, and no dollar account", a.key(i))
		}
	}
	return nil
}

func (a *accounts) writeAssets(w *wire.Writer) {
	for i := range chain.Account(a.len()) {
		*w = binary.LittleEndian.AppendUint16(*w, uint16(a.asset(i)))
	}
}

func (a *accounts) readAssets(r *wire.Reader, listed int) {
	for i := range chain.Account(a.len()) {
		if asset := chain.AssetNumber(r.U8()) | chain.AssetNumber(r.U8())<<8; int(asset) < listed {
			a.setAsset(i, asset)
		} else {
			r.Fail()
		}
	}
}
