package guest_test

import (
	"cmp"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/guest/appfile"
	"github.com/kestrel-bridge/kestrel/internal/vm/apps"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// A world starts with so many open accounts, and so many cents in each.
const accounts, each = 64, 1 << 30

// world is the kernel in an epoch that stays open.
type world struct {
	testing.TB
	*machine.Live
	deployed uint32
}

func newWorld(t testing.TB) *world {
	w := &world{TB: t, Live: start(t, guest.Kernel())}
	w.send(chain.Message{Kind: abi.Block, Allowance: abi.BasicAllowance, From: accounts, Amount: 7, Seed: 1_800_000_000_000})
	return w
}

func start(t testing.TB, file []byte) *machine.Live {
	t.Helper()
	state, program, err := machine.Genesis(file, slices.Repeat([]uint64{each}, accounts))
	if err != nil {
		t.Fatal(err)
	}
	live, err := machine.NewLive(state, program, 32)
	if err != nil {
		t.Fatal(err)
	}
	live.Run(abi.EpochOverhead)
	return live
}

// send returns the last message's status. It fails the test if the kernel stops, or outruns an allowance.
func (w *world) send(messages ...chain.Message) uint8 {
	w.Helper()
	for _, m := range messages {
		w.Append(m.Chunk())
		if idle := w.Run(uint64(max(m.Allowance, abi.BasicAllowance)) + 1); !idle || w.Ended() {
			w.Fatalf("%+v outran its allowance, or halted the kernel, at %#x", m, w.Registers()[0])
		}
	}
	return machine.Verdicts(w, w.Messages()-1, w.Messages())[0]
}

// deploy returns the application's number.
func (w *world) deploy(image appfile.Image, room uint64) uint32 {
	w.Helper()
	w.deployed++
	if status := w.send(deployment(w.deployed, image, room)...); status != abi.Accepted {
		w.Fatalf("the deployment has the status %d", status)
	}
	return w.deployed
}

func (w *world) app(number uint32) apps.App {
	app, _ := apps.Find(w, number)
	return app
}

func (w *world) bytes(address, n uint64) []byte {
	b := make([]byte, n)
	w.Read(address, b)
	return b
}

// lasting is all that a call which is not accepted must leave alone.
func (w *world) lasting() []byte {
	return slices.Concat(w.bytes(abi.Balances, 16*accounts), w.bytes(abi.KernelState, 64), w.bytes(abi.Applications, 64),
		w.bytes(abi.Heap, apps.StateOf(w).Used+16*abi.CellSize))
}

func deployment(number uint32, image appfile.Image, room uint64) (messages []chain.Message) {
	for _, piece := range image.Pieces() {
		messages = append(messages, chain.ParseMessage(piece))
	}
	return append(messages, chain.Message{Kind: abi.Deploy | number<<abi.KindBits, Allowance: abi.BasicAllowance, Amount: room})
}

// call is a call of the kernel's. Unless it names others, its caller's account is also its payer and its payee.
type call struct {
	app, fuel       uint32
	from            chain.Account
	payer, payee    chain.Account
	limit, argument uint64
	words           []uint64
}

func (c call) messages() (messages []chain.Message) {
	if c.payee > 0 {
		messages = append(messages, chain.Message{Kind: abi.Payee, Allowance: abi.BasicAllowance, To: c.payee})
	}
	data, _ := binary.Append(nil, binary.LittleEndian, c.words)
	for piece := range slices.Chunk(data, abi.DataSize) {
		chunk := chain.Message{Kind: abi.Data | uint32(len(piece))<<abi.KindBits, Allowance: abi.BasicAllowance}.Chunk()
		copy(chunk[abi.MessageSize-abi.DataSize:], piece)
		messages = append(messages, chain.ParseMessage(chunk))
	}
	return append(messages, chain.Message{
		Kind: abi.Call | c.app<<abi.KindBits, Allowance: c.fuel, From: c.from, To: cmp.Or(c.payer, c.from), Amount: c.limit, Seed: c.argument,
	})
}

func (w *world) call(c call) (uint8, apps.Outcome) {
	w.Helper()
	if c.fuel == 0 {
		c.fuel = 1 << 24
	}
	status := w.send(c.messages()...)
	return status, apps.LastOutcome(w)
}

func parse(t testing.TB, file []byte) appfile.Image {
	t.Helper()
	image, err := appfile.Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	return image
}

func wordsOf(result []byte) []uint64 {
	words := make([]uint64, len(result)/8)
	for i := range words {
		words[i] = binary.LittleEndian.Uint64(result[8*i:])
	}
	return words
}
