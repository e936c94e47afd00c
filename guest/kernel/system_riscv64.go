package main

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// Registers, as the function register takes them.
const (
	sp = 8 * 2
	a0 = 8 * 10
	a1 = 8 * 11
	a2 = 8 * 12
	a3 = 8 * 13
	a7 = 8 * 17
)

//go:nosplit
func (c *context) systemCall() {
	answer := register(a0)
	switch *register(a7) {
	case appabi.SysExit:
		c.exit(*register(a0), *register(a1), *register(a2))
	case appabi.SysTake:
		*answer = c.take(*register(a0), *register(a1), *register(a2))
	case appabi.SysPay:
		*answer = c.pay(*register(a0), *register(a1), *register(a2))
	case appabi.SysBalance:
		*answer = c.balanceOf(*register(a0), *register(a1))
	case appabi.SysHolds:
		*answer = c.holds(*register(a0))
	case appabi.SysEmit:
		c.emit()
	case appabi.SysAssetOf:
		*answer = c.assetOf(*register(a0))
	default:
		c.fault(appabi.BadSystemCall)
	}
}

// exit ends the call. An application cannot claim a status that says what the kernel did to it.
//
//go:nosplit
func (c *context) exit(status, address, length uint64) {
	if status-abi.Accepted > abi.Invalid-abi.Accepted && status != abi.OverLimit || length > abi.MaxResult {
		c.fault(appabi.BadSystemCall)
	}
	switch constants := uint64(c.app().Constants); {
	case length == 0:
	case address-appabi.Constants < constants && address-appabi.Constants+length <= constants:
		address += constantsOf(c.app()) - appabi.Constants
	case address < c.stackLow || address > appabi.StackEnd-length:
		c.faultAt(appabi.BadAddress, address)
	}
	for i := range length {
		c.charge(appabi.ResultByteFuel)
		*at[uint8](abi.Result + 8 + i) = *at[uint8](address + i)
	}
	*at[uint64](abi.Result) = length
	c.end(uint8(status))
}

// take is the only way in which a call lowers a balance.
//
//go:nosplit
func (c *context) take(asset, account, amount uint64) uint64 {
	c.charge(appabi.WalkFuel)
	switch {
	case account != c.payer || asset != uint64(*assetOf(account)):
		return abi.Invalid
	case amount > c.limit:
		return abi.OverLimit
	}
	status := c.move(balance(account), c.placeFor(asset), amount)
	if status == abi.Accepted {
		c.limit -= amount
	}
	return status
}

// pay refuses an account that is not opened yet, since nobody knows whose it will be.
//
//go:nosplit
func (c *context) pay(asset, account, amount uint64) uint64 {
	c.charge(appabi.WalkFuel)
	if account >= state().Accounts || asset != uint64(*assetOf(account)) {
		return abi.Invalid
	}
	return c.move(c.holding(asset), balance(account), amount)
}

// move is the only way in which a call changes money. What one side loses, the other gains.
//
//go:nosplit
func (c *context) move(from, to *uint64, amount uint64) uint64 {
	switch {
	case *from < amount:
		return abi.Overdraft
	case *to+amount < amount:
		return abi.Overflow
	}
	c.write(from, *from-amount)
	c.write(to, *to+amount)
	return abi.Accepted
}

//go:nosplit
func (c *context) balanceOf(asset, account uint64) uint64 {
	c.charge(appabi.WalkFuel)
	if account >= abi.MaxAccounts || asset != uint64(*assetOf(account)) {
		return 0
	}
	return *balance(account)
}

//go:nosplit
func (c *context) holds(asset uint64) uint64 {
	if asset >= abi.MaxAssets {
		return 0
	}
	return *c.holding(asset)
}

//go:nosplit
func (c *context) assetOf(account uint64) uint64 {
	c.charge(appabi.WalkFuel)
	if account >= state().Accounts {
		return abi.MaxAssets
	}
	return uint64(*assetOf(account))
}

// holding is the word that says how much of an asset the application holds. If it has never taken any, that
// lies in the cell that stays zero, and nothing but 0 can be taken out of it. So paying never needs room.
//
//go:nosplit
func (c *context) holding(asset uint64) *uint64 {
	if asset == appabi.Dollars {
		return &c.app().Cents
	}
	c.charge(appabi.WalkFuel)
	link := c.app().Assets
	for level := appabi.HoldingLevels - 1; level >= 0; level-- {
		link = *at[appabi.Link](link.Branch(level, asset/appabi.CellHoldings))
	}
	return at[uint64](link.Holding(asset))
}

// placeFor is holding for a word that may grow. It takes the cells that are missing out of the application's room.
//
//go:nosplit
func (c *context) placeFor(asset uint64) *uint64 {
	if asset == appabi.Dollars {
		return &c.app().Cents
	}
	link := c.follow(addressOf(&c.app().Assets))
	for level := appabi.HoldingLevels - 1; level >= 0; level-- {
		link = c.follow(link.Branch(level, asset/appabi.CellHoldings))
	}
	return at[uint64](link.Holding(asset))
}

//go:nosplit
func (c *context) emit() {
	c.charge(appabi.EventFuel)
	r := report()
	if r.Events >= appabi.MaxEvents {
		c.fault(appabi.TooManyEvents)
	}
	event := &r.Event[r.Events%appabi.MaxEvents]
	event[0], event[1], event[2], event[3] = *register(a0), *register(a1), *register(a2), *register(a3)
	r.Events++
}
