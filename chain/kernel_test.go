package chain_test

import (
	"crypto/ed25519"
	"crypto/sha256"
	"reflect"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

var (
	someApp   = chain.AppID{7}
	someImage = string(appfile.Image{Code: make([]byte, 32), Constants: []byte("text")}.File())
)

func TestMovesToTheKernelSurviveAnEnvelopeAndABlock(t *testing.T) {
	_, secret, _ := ed25519.GenerateKey(nil)
	room := chain.Room{Cells: 3, MaxFee: 4}
	for _, move := range []chain.Move{
		chain.Call{App: someApp, Allowance: 9000, Argument: 1, Limit: 2, Room: room, Data: "data"},
		chain.Deploy{Image: someImage, Room: room},
		chain.Deploy{Image: string(appfile.Image{Code: make([]byte, abi.MaxImage-8)}.File())},
		chain.BuyRoom{App: someApp, Room: room},
	} {
		sent := chain.Envelope{Expiry: 5, Reference: chain.ReferenceHash{1}, Moves: []chain.Move{move}}.Sign(secret)
		opened, reason := chain.Open(sent.Encode(), chain.ID{})
		if reason != chain.OK || !reflect.DeepEqual(opened, sent) || move.Kind().Game() {
			t.Errorf("a %s reads back with %s", move.Kind(), reason.String())
		}
		b, err := chain.DecodeBlock((&chain.Block{Entries: sent.Entries()}).Encode())
		if err != nil || b.Entries[0].Move != move || chain.Size(move) != len(chain.AppendMove(nil, move)) {
			t.Errorf("a %s does not read back from a block, or is not of its size: %v", move.Kind(), err)
		}
	}
}

func TestAnIDCoversWhatIsAskedOfTheKernelAndNotItsPrice(t *testing.T) {
	call, room := chain.Call{App: someApp, Allowance: 9000}, chain.Room{Cells: 1}
	for _, c := range []struct {
		a, b chain.Move
		same bool
	}{
		{call, chain.Call{App: someApp, Allowance: 12_000, Room: chain.Room{Cells: 2, MaxFee: 9}}, true},
		{call, chain.Call{App: someApp, Allowance: 9000, Limit: 1}, false},
		{call, chain.Call{App: someApp, Allowance: 9000, Argument: 1}, false},
		{call, chain.Call{App: someApp, Allowance: 9000, Data: "1"}, false},
		{call, chain.Call{App: chain.AppID{8}, Allowance: 9000}, false},
		{chain.Call{Allowance: 9000}, chain.Call{Allowance: 9001}, false},
		{chain.Deploy{Image: someImage}, chain.Deploy{Image: someImage, Room: chain.Room{MaxFee: 9}}, true},
		{chain.Deploy{Image: someImage}, chain.Deploy{Image: someImage, Room: room}, false},
		{chain.Deploy{Image: someImage}, chain.Deploy{Image: someImage + "!"}, false},
		{chain.BuyRoom{App: someApp, Room: room}, chain.BuyRoom{App: someApp, Room: chain.Room{Cells: 1, MaxFee: 9}}, true},
		{chain.BuyRoom{App: someApp, Room: room}, chain.BuyRoom{App: someApp, Room: chain.Room{Cells: 2}}, false},
	} {
		a, b := chain.Entry{Move: c.a}, chain.Entry{Move: c.b}
		if (a.ID(chain.ID{}) == b.ID(chain.ID{})) != c.same || (a.Intent() == b.Intent()) != c.same {
			t.Errorf("whether %+v and %+v are one move should be %t", c.a, c.b, c.same)
		}
	}
}

func TestCellsCostTheSameHoweverTheyAreBought(t *testing.T) {
	var sum uint64
	for sold := range uint64(abi.HeapCells) {
		price := chain.CellPrice(sold, 1)
		if sum += price; price != 1<<(sold>>17) {
			t.Fatalf("cell %d costs %d", sold, price)
		}
	}
	if all := chain.CellPrice(0, abi.HeapCells); all != sum || all != 5_367_377_92 {
		t.Errorf("the heap costs %d at once, and %d by the cell", all, sum)
	}
}

func TestTheKernelsConstantsLeaveRoomForAnExodus(t *testing.T) {
	usual := chain.ReferenceContinuous().WithKernel()
	if err := usual.Validate(); err != nil || usual.BlockFuel != 1<<22 || usual.BlockSteps != 1<<23 || usual.StepRate() != 1<<22 {
		t.Fatalf("they are %+v: %v", usual, err)
	}
	for want, change := range map[string]func(*chain.Constants){
		"two windows":       func(c *chain.Constants) { c.BlockFuel += c.BlockFuel / 16 },
		"under the kernel":  func(c *chain.Constants) { c.BlockSteps, c.CarrySteps = chain.MaxBlockFuel+1, chain.MaxBlockFuel+1 },
		"rules of at least": func(c *chain.Constants) { c.Rules = chain.ProgressRules },
		"too short":         func(c *chain.Constants) { c.CarrySteps = c.FuelSteps() },
	} {
		c := usual
		if change(&c); c.Validate() == nil || !strings.Contains(c.Validate().Error(), want) {
			t.Errorf("got %v, want %q", c.Validate(), want)
		}
	}
}

func TestTheKernelFollowsOnlyTheBuiltInGuestAndOnlyAKernelFollowsIt(t *testing.T) {
	before, after := chain.ReferenceContinuous(), chain.ReferenceContinuous().WithKernel()
	before.Rules = after.Rules
	before = before.WithVotes()
	terms := func(c chain.Constants, contract uint32, keep bool) *chain.Terms {
		next := &chain.Terms{Constants: c, KeepScratch: keep, Council: []chain.Key{{9}}, Quorum: 1, Image: []chain.PieceAt{{}}}
		next.Program = trace.Program{Entry: 0x1_0000, DataStart: 0x2_0000, Contract: contract}
		next.Guest = chain.GuestHash(next.Program, next.Image)
		return next
	}
	founded, installed := &chain.Terms{Constants: before, Guest: sha256.Sum256(guest.ELF())}, &chain.Terms{Constants: before}
	if _, err := image.Install(installed, guest.ELF()); err != nil {
		t.Fatal(err)
	}
	custom, first, later := terms(before, abi.RefundContract, false), terms(after, abi.KernelContract, false), terms(after, abi.KernelContract, true)
	for _, c := range []struct {
		old, next *chain.Terms
		refusal   string
	}{
		{founded, first, ""},
		{installed, first, ""},
		{first, later, ""},
		{custom, first, "only the built-in guest"},
		{founded, later, "must start on cleared memory"},
		{first, first, "needs keep_scratch"},
		{first, terms(before, abi.RefundContract, true), "only a kernel can follow"},
		{first, terms(after, abi.RefundContract, true), "only a kernel can follow"}, // bug 3501
		{founded, terms(after, abi.RefundContract, false), "only for a chain whose guest is the kernel"},
		{founded, terms(before, abi.KernelContract, false), "the guest is a kernel"},
	} {
		if err := c.next.MayFollow(c.old); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("got %v, want %q", err, c.refusal)
		}
	}
	if err := first.Validate(); err != nil {
		t.Errorf("a snapshot could not hold the first kernel's terms: %v", err)
	}
}
