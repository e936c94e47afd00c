package chain

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// This file has the moves that only a chain with the kernel takes. docs/kernel.md has their rules.

// AppID names an application. It is the id of the move that deployed it, so it covers the chain, the deployer and the whole image.
// Moves sign this, and not the application's number, which a restore could give to another.
type AppID [32]byte

// IsZero reports whether no application is named.
func (id AppID) IsZero() bool { return id == AppID{} }

func (id AppID) String() string { return Hash(id).String() }

// MarshalText implements encoding.TextMarshaler.
func (id AppID) MarshalText() ([]byte, error) { return Hash(id).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *AppID) UnmarshalText(text []byte) error { return (*Hash)(id).UnmarshalText(text) }

// Room is a purchase of storage for an application.
type Room struct {
	Cells uint64
	// MaxFee is the most that the sender will pay for all the cells of its move, a deployment's image included.
	// Like a tip it is signed, but is no part of the move's id, so it is safe to raise.
	MaxFee uint64
}

// Deploy makes an application, which can be called from the next move on.
type Deploy struct {
	Image string // in the format of package appfile
	Room  Room
}

// BuyRoom lets an application store more. Anyone may buy it, and it is never given back.
type BuyRoom struct {
	App  AppID
	Room Room
}

// Kind implements Move.
func (Deploy) Kind() Kind { return KindDeploy }

// Kind implements Move.
func (BuyRoom) Kind() Kind { return KindRoom }

// AppOf is the application that a call or a purchase of room names. It is zero for any other move.
func AppOf(move Move) AppID {
	switch m := move.(type) {
	case Call:
		return m.App
	case BuyRoom:
		return m.App
	}
	return AppID{}
}

// RoomOf is the room that a move asks for.
func RoomOf(move Move) Room {
	switch m := move.(type) {
	case Call:
		return m.Room
	case Deploy:
		return m.Room
	case BuyRoom:
		return m.Room
	}
	return Room{}
}

// WithRoom returns a move that asks for other room, if its kind can.
func WithRoom(move Move, room Room) Move {
	switch m := move.(type) {
	case Call:
		m.Room = room
		return m
	case Deploy:
		m.Room = room
		return m
	case BuyRoom:
		m.Room = room
		return m
	}
	return move
}

// LeastCells is the fewest cells that a deployment buys. So the heap is sold out before the applications' numbers are.
const LeastCells = 32

const _ = uint(abi.MaxApplications - abi.HeapCells/LeastCells)

// CellsOf is how many cells of the heap a move buys. A number that no heap could hold is given as one more than abi.HeapCells.
func CellsOf(move Move) uint64 {
	cells := min(RoomOf(move).Cells, abi.HeapCells+1)
	if m, ok := move.(Deploy); ok {
		cells = max(LeastCells, cells+m.image().Cells())
	}
	return min(cells, abi.HeapCells+1)
}

// Storage is how many of the cells that a deployment buys are left for its storage.
func (m Deploy) Storage() uint64 { return CellsOf(m) - m.image().Cells() }

// image is empty if the file is bad. The ledger refuses such a move.
func (m Deploy) image() appfile.Image {
	image, _ := appfile.Parse([]byte(m.Image))
	return image
}

// CellPrice is the price in cents of so many more cells, which must fit in the heap beside those that are sold.
// The first cell costs a cent, and that doubles with each 2^17, which are a twelfth of the heap. So all of it costs $5.4 million.
func CellPrice(sold, cells uint64) uint64 {
	const tier = 1 << 17
	priceOfFirst := func(n uint64) uint64 { return (tier+n%tier)<<(n/tier) - tier }
	return priceOfFirst(sold+cells) - priceOfFirst(sold)
}

// Messages is what the kernel sees of a deployment that gets a number: the pieces of its image, and then its own message.
func (m Deploy) Messages(number uint32) []Message {
	pieces := m.image().Pieces()
	messages := make([]Message, 0, len(pieces)+1)
	for _, piece := range pieces {
		messages = append(messages, ParseMessage(piece))
	}
	return append(messages, Message{Kind: abi.Deploy | number<<abi.KindBits, Allowance: abi.BasicAllowance, Amount: m.Storage()})
}

// RoomMessage tells the kernel that the application with some number may use more cells.
func RoomMessage(number uint32, cells uint64) Message {
	return Message{Kind: abi.Room | number<<abi.KindBits, Allowance: abi.BasicAllowance, Amount: cells}
}

// Parties are the accounts that a call names.
type Parties struct {
	From  Account // the sender's dollar account
	Payer Account // its account of the limit's asset
	Payee Account // It counts only if the call has one.
}

// AppMessages is MessagesAmong for a call that has a limit in dollars, and no payee.
func (c Call) AppMessages(from Account, number uint32) []Message {
	return c.MessagesAmong(Parties{From: from, Payer: from}, number)
}

// MessagesAmong is what the kernel sees of a call to the application with some number: the room that
// it buys, its payee, its data, and then the call itself with the rest of the allowance.
func (c Call) MessagesAmong(p Parties, number uint32) (messages []Message) {
	if c.Room.Cells > 0 {
		messages = append(messages, RoomMessage(number, c.Room.Cells))
	}
	if c.HasPayee() {
		messages = append(messages, Message{Kind: abi.Payee, Allowance: abi.BasicAllowance, To: p.Payee})
	}
	messages = append(messages, c.pieces()...)
	fuel := c.Allowance - uint32(len(messages))*abi.BasicAllowance
	return append(messages, Message{
		Kind: abi.Call | number<<abi.KindBits, Allowance: fuel, From: p.From, To: p.Payer, Amount: either(c.Limit, c.InAsset).Units, Seed: c.Argument,
	})
}

// BlockMessage tells the kernel what the calls after it see, and how many accounts they can pay.
func BlockMessage(height uint64, accounts int, timeMillis int64) Message {
	return Message{Kind: abi.Block, Allowance: abi.BasicAllowance, From: Account(accounts), Amount: height, Seed: uint64(timeMillis)}
}

// LeastAllowance is what a call's messages take before the application has any of it.
func (c Call) LeastAllowance() uint64 {
	if c.App.IsZero() {
		return Slots(c) * abi.BasicAllowance
	}
	return (Slots(c)-1)*abi.BasicAllowance + abi.CallFuel
}

// CheckFields says why a user's move cannot be signed as it is, on any chain.
func CheckFields(move Move) error {
	switch m := move.(type) {
	case Call:
		if m.App.IsZero() && (m.Limit != 0 || m.Room != Room{}) {
			return errors.New("only a call that names an application has a limit, or buys room")
		}
		if !m.App.IsZero() && m.Seed != 0 {
			return errors.New("a call to an application has no seed")
		}
	case Deploy:
		if _, err := appfile.Parse([]byte(m.Image)); err != nil {
			return fmt.Errorf("the file cannot be deployed: %w", err)
		}
	case BuyRoom:
		if m.Room.Cells == 0 {
			return errors.New("a purchase of room needs at least one cell")
		}
	}
	return cmp.Or(checkAssetFields(move), ExtrasOf(move).Validate())
}

// appCallByte is the first byte of a call that names an application, whose fields differ from those of any other call.
const appCallByte = 0x40 | KindCall

const (
	roomSize      = 8 + 8
	maxDeploySize = 1 + 4 + abi.MaxImage + roomSize
)

func (r Room) write(w *wire.Writer)    { w.U64(r.Cells); w.U64(r.MaxFee) }
func (m Deploy) write(w *wire.Writer)  { w.Bytes([]byte(m.Image)); m.Room.write(w) }
func (m BuyRoom) write(w *wire.Writer) { w.B32(m.App); m.Room.write(w) }

func readRoom(r *wire.Reader) Room { return Room{r.U64(), r.U64()} }

func (c Call) writeAppCall(w *wire.Writer) {
	if !c.InAsset.Asset.IsZero() || c.HasPayee() {
		c.writeAssetCall(w)
		return
	}
	w.U8(uint8(appCallByte))
	c.writeAppFields(w)
}

func (c Call) writeAppFields(w *wire.Writer) {
	w.B32(c.App)
	w.U32(c.Allowance)
	w.U64(c.Argument)
	w.U64(either(c.Limit, c.InAsset).Units)
	c.Room.write(w)
}

func readAppCall(r *wire.Reader) Call {
	c := Call{App: r.B32(), Allowance: r.U32(), Argument: r.U64(), Limit: r.U64(), Room: readRoom(r)}
	if c.App.IsZero() {
		r.Fail() // A move has only one encoding.
	}
	return c
}

// withoutPrices is what the id of a move to the kernel covers. The fuel and the room that a call needs change with its application's
// state, so they count among its prices. Otherwise a second try, after a second estimate, would be another call.
func withoutPrices(move Move) Move {
	if c, ok := move.(Call); ok && !c.App.IsZero() {
		c.Allowance, c.Room = 0, Room{}
		return c
	}
	return WithRoom(move, Room{Cells: RoomOf(move).Cells})
}
