package main

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appabi"
)

// access takes a load or a store that the inner loop left. An application's address is never used
// as the machine's, except in the stack: it only chooses a word of its own constants or its own tree.
//
//go:nosplit
func (c *context) access(in *appabi.Instruction) {
	address, size := *register(in.Rs1)+uint64(in.Constant), uint64(1)<<(in.Op&3)
	isStore := in.Op >= appabi.Store
	var word uint64 // the aligned word in which the address lies
	switch {
	case address&(size-1) != 0:
		c.faultAt(appabi.Misaligned, address)
	case address-appabi.Storage < appabi.StorageSize:
		word = c.loadWord(address &^ 7)
	case address-appabi.Constants < uint64(c.app().Constants) && !isStore:
		word = *at[uint64](constantsOf(c.app()) + (address-appabi.Constants)&^7)
	case address-appabi.StackStart < appabi.StackEnd-appabi.StackStart:
		c.growStack(address)
		return // The inner loop takes the instruction again.
	default:
		c.faultAt(appabi.BadAddress, address)
	}

	shift, unused := address%8*8, (64-8*size)&63
	switch {
	case isStore:
		mask := ^uint64(0) >> unused << shift
		if flipped := (word ^ *register(in.Rs2)<<shift) & mask; flipped != 0 {
			c.flipBits(address&^7, flipped)
		}
	case in.Op >= appabi.Load+4:
		*register(in.Rd) = word >> shift << unused >> unused
	default:
		*register(in.Rd) = uint64(int64(word>>shift<<unused) >> unused)
	}
	c.pc += appabi.InstructionSize
}

//go:nosplit
func (c *context) faultAt(cause uint32, address uint64) {
	report().Address = address
	c.fault(cause)
}

// growStack clears the stack down to an address, since it still holds what earlier calls left.
//
//go:nosplit
func (c *context) growStack(address uint64) {
	for c.stackLow > address {
		c.charge(appabi.GrowFuel)
		c.stackLow -= abi.CellSize
		*at[cell](c.stackLow) = cell{}
	}
}

// loadWord reads a word of storage, and leaves its cell in c.index and c.link.
//
//go:nosplit
func (c *context) loadWord(address uint64) uint64 {
	if index := (address - appabi.Storage) / abi.CellSize; index != c.index {
		c.charge(appabi.WalkFuel)
		link := c.app().Root
		for level := appabi.Levels - 1; level >= 0; level-- {
			link = *at[appabi.Link](link.Branch(level, index))
		}
		c.index, c.link = index, link
	}
	word := *at[uint64](c.link.Address() + address%abi.CellSize)
	if offset := address - appabi.Globals; offset < uint64(c.app().Constants) {
		word ^= *at[uint64](constantsOf(c.app()) + offset)
	}
	return word
}

// flipBits changes the word of storage that loadWord has just read.
//
//go:nosplit
func (c *context) flipBits(address, flipped uint64) {
	if c.link == 0 {
		link := c.follow(addressOf(&c.app().Root))
		for level := appabi.Levels - 1; level >= 0; level-- {
			link = c.follow(link.Branch(level, c.index))
		}
		c.link = link
	}
	word := at[uint64](c.link.Address() + address%abi.CellSize)
	c.write(word, *word^flipped)
}

// follow returns the link at an address. If its cell is missing, it first takes one out of the application's room.
//
//go:nosplit
func (c *context) follow(address uint64) appabi.Link {
	c.charge(appabi.LevelFuel)
	if link := *at[appabi.Link](address); link != 0 {
		return link
	}
	fresh := freeCell()
	if c.app().Room == 0 || fresh == abi.HeapEnd {
		c.end(abi.NoRoom)
	}
	c.logAndWrite(&c.app().Room, c.app().Room-1)
	c.logAndWrite(&state().Used, state().Used+abi.CellSize)
	*at[cell](fresh) = cell{}
	link, pair := fresh-abi.Heap, at[uint64](address&^7)
	c.write(pair, *pair|link<<(address%8*8))
	return appabi.Link(link)
}
