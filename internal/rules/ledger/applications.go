package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Under the kernel anyone may deploy an application, call one, or buy room for one. The ledger runs none of them. It turns
// their ids into the numbers that the kernel knows, and it sells the kernel's heap, since it cannot see that being used.
// docs/kernel.md states these rules.

// Application is what the ledger knows of one. Only the kernel knows its code, its storage and its money.
type Application struct {
	ID       chain.AppID
	Number   uint32 // Applications count from 1.
	Deployer chain.Account
	Height   uint64 // of the block that deployed it
	Room     uint64 // how many cells its storage may take
}

// applications lists them by their numbers.
type applications struct {
	list    table[Application]
	numbers map[chain.AppID]uint32 // A frozen copy has none.
}

// kernelCounters is among the counters.
type kernelCounters struct {
	cellsSold uint64
	clock     int64 // the time of the last Block message
}

// Application finds one by its id.
func (l *Ledger) Application(id chain.AppID) (Application, bool) {
	number, ok := l.applications.numbers[id]
	if !ok {
		return Application{}, false
	}
	return l.ApplicationAt(number), true
}

// ApplicationAt finds one by a number from 1 to Applications.
func (l *Ledger) ApplicationAt(number uint32) Application {
	return l.applications.list.at(int(number - 1))
}

// Applications is how many have been deployed.
func (l *Ledger) Applications() uint32 { return uint32(l.applications.list.len) }

// CellsSold is how much of the kernel's heap has been sold.
func (l *Ledger) CellsSold() uint64 { return l.cellsSold }

// checkKernelMove checks and prices a deployment, a call or a purchase of room.
func checkKernelMove(v view, t *terms, move chain.Move) chain.Reason {
	c := v.Constants()
	app, deployed := v.Application(chain.AppOf(move))
	call, isCall := move.(chain.Call)
	switch {
	case !c.Kernel():
		return chain.NoKernel
	case isCall && call.App.IsZero():
		return chain.NotEnabled // The clients that send such calls know this reason, and may not know the next.
	case !deployed && move.Kind() != chain.KindDeploy:
		return chain.UnknownApplication
	case chain.CheckFields(move) != nil, isCall && uint64(call.Allowance) < call.LeastAllowance():
		return chain.Malformed
	case chain.Steps(move) > c.BlockSteps, chain.Slots(move) > c.BlockMoves:
		return chain.Oversized
	}
	cells := chain.CellsOf(move)
	if cells > abi.HeapCells-v.CellsSold() {
		return chain.HeapFull
	}
	price := chain.CellPrice(v.CellsSold(), cells)
	if price > chain.RoomOf(move).MaxFee {
		return chain.RoomTooDear
	}
	t.fee = t.fee*chain.Units(move) + price
	switch m := move.(type) {
	case chain.Deploy:
		t.send(m.Messages(v.Applications() + 1))
	case chain.BuyRoom:
		t.send([]chain.Message{chain.RoomMessage(app.Number, cells)})
	case chain.Call:
		return sendCall(v, t, m, app.Number)
	}
	return chain.OK
}

// sendCall looks up a call's payee, since an index that its sender had signed could be another's after a restore.
func sendCall(v view, t *terms, m chain.Call, app uint32) (reason chain.Reason) {
	parties := chain.Parties{From: t.sender.Index, Payer: t.source.Index}
	if m.HasPayee() {
		asset, _ := v.Asset(m.Payee.Asset)
		parties.Payee, reason = checkRecipient(v, t, m.Payee.Key, asset.Number, m.MaxAccountFee)
	}
	t.send(m.MessagesAmong(parties, app))
	return reason
}

// needsBlockMessage reports whether a Block message must go before a move's own: it is a call to an application, and either
// the first of its block, or the first since an account was opened.
func needsBlockMessage(used usage, m chain.Message, accounts int) bool {
	return m.App() > 0 && used.accountsTold != accounts
}

// applyKernelMove does what such a move does before its own messages are admitted.
func (d *Draft) applyKernelMove(t terms, move chain.Move, id chain.MoveID) {
	l, apps := d.l, &d.l.applications
	if needsBlockMessage(d.used, *t.message, l.Accounts()) {
		l.clock, d.used.accountsTold = max(l.clock, d.time), l.Accounts()
		d.admit(chain.BlockMessage(d.height, l.Accounts(), l.clock))
	}
	cells := chain.CellsOf(move)
	l.cellsSold += cells
	if m, ok := move.(chain.Deploy); ok {
		apps.add(Application{ID: chain.AppID(id), Deployer: t.sender.Index, Height: d.height, Room: m.Storage()})
		d.onUndo(func() {
			apps.list.pop()
			delete(apps.numbers, chain.AppID(id))
		})
	} else if cells > 0 {
		old, _ := l.Application(chain.AppOf(move))
		grown := old
		grown.Room += cells
		apps.list.set(int(old.Number-1), grown)
		d.onUndo(func() { apps.list.set(int(old.Number-1), old) })
	}
}

// add gives an application the next number.
func (a *applications) add(app Application) {
	if a.numbers == nil {
		a.numbers = map[chain.AppID]uint32{}
	}
	app.Number = uint32(a.list.len + 1)
	a.list.push(app)
	a.numbers[app.ID] = app.Number
}

func (a *applications) freeze() applications { return applications{list: a.list.freeze()} }

func (l *Ledger) writeApplications(w *wire.Writer) {
	if l.Applications() == 0 {
		return
	}
	w.U64(l.cellsSold)
	w.U64(uint64(l.clock))
	l.applications.list.write(w, func(w *wire.Writer, app Application) {
		w.B32(app.ID)
		app.Deployer.Write(w)
		w.U64(app.Height)
		w.U64(app.Room)
	})
}

func (l *Ledger) readApplications(r *wire.Reader) {
	l.cellsSold, l.clock = r.U64(), int64(r.U64())
	for range r.Len(32 + 4 + 8 + 8) {
		l.applications.add(Application{ID: r.B32(), Deployer: chain.ReadAccount(r), Height: r.U64(), Room: r.U64()})
	}
	if l.cellsSold > abi.HeapCells {
		r.Fail()
	}
}
