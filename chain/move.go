// Package chain is the vocabulary of the settlement ledger: its constants, the
// moves that people send to it, the reasons for which it refuses them, and the
// blocks that it commits. It holds formats only; the rules are in the ledger.
//
// A Move travels in a signed Envelope, becomes an Entry once the signature is
// checked, and is answered with a Receipt.
package chain

import (
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// Hash is a SHA-256 digest, or 32 bytes of data at the bottom of a tree.
type Hash = merkle.Hash

// The kinds of hash that the game deals in.
type (
	// Span is the Merkle root of a stretch of a history.
	Span = trace.Span
	// Base commits to all that comes before a stretch.
	Base = trace.Base
	// StateRoot is the hash of a whole state of Kestrel.
	StateRoot = trace.StateRoot
)

// Move is one operation: one of the value types below.
type Move interface {
	Kind() Kind
	write(*wire.Writer)
}

// Kind is the first byte of a move's encoding.
type Kind uint8

// The users' lane holds the kinds before KindClaim, deployments, purchases of room, mints and burns.
// The game lane holds those from KindClaim to KindPayPage. The rest take no slot in a block.
const (
	KindPay Kind = iota + 1
	KindStake
	KindUnstake
	KindDeposit
	KindTransfer
	KindWithdraw
	KindCall
	KindRekey
	KindClaim
	KindSplit
	KindProve
	KindPayPage
	KindRoll
	KindAgreement
	KindAmend
	KindPiece
	KindHold
	KindDeploy
	KindRoom
	KindTally
	KindSettlement
	KindOutage
	KindResume
	KindRelist
	KindAppendix
	KindMint
	KindBurn
	KindListAsset
	KindSetIssuer
)

var kindNames = [...]string{
	"", "pay", "stake", "unstake", "deposit", "transfer", "withdraw", "call", "rekey", "claim", "split", "prove", "pay_page",
	"roll", "agreement", "amend", "piece", "hold", "deploy", "room", "tally", "settlement",
	"outage", "resume", "relist", "appendix", "mint", "burn", "list_asset", "set_issuer",
}

func (k Kind) String() string { return kindNames[k] }

// Game reports whether moves of this kind serve the game, and so are no user's and have no charge.
func (k Kind) Game() bool { return k >= KindClaim && !k.Fuelled() && k != KindMint && k != KindBurn }

// Leaders reports whether only the leader makes entries of this kind. They take no slot, and no envelope may hold one.
func (k Kind) Leaders() bool {
	return k == KindRoll || k == KindAgreement || k == KindHold || k == KindTally || k == KindSettlement || k == KindAppendix || k.Witnessing()
}

// Amending reports whether moves of this kind announce terms, supply their image, or change the list of assets. A block holds at most one.
func (k Kind) Amending() bool {
	return k == KindAmend || k == KindPiece || k == KindListAsset || k == KindSetIssuer
}

// Message reports whether a move of this kind puts a message in the inbox.
func (k Kind) Message() bool { return k >= KindDeposit && k <= KindWithdraw || k.Fuelled() }

// Fuelled reports whether moves of this kind wait for the steps that blocks release for calls.
func (k Kind) Fuelled() bool { return k == KindCall || k == KindDeploy || k == KindRoom }

// Pay moves money on the ledger, and opens To's account if it has none.
type Pay struct {
	To     Key
	Amount uint64
	// MaxAccountFee is the most that the sender will pay to open that account. Like a
	// tip it is signed, but is no part of the move's id, so it is safe to raise.
	MaxAccountFee uint64
	Tag           Tag
	InAsset       Sum `json:",omitzero"` // It takes the place of Amount if the asset is not dollars. See WithSum.
}

// Stake moves money into the sender's seat, taking a seat if need be. It takes first
// from what the sender has unbonding, and then from its ledger balance.
type Stake struct{ Amount uint64 }

// Unstake takes free stake back, which reaches the sender's balance UnbondBlocks later.
// A seat left with less than a bond is vacated, and the rest of its stake leaves too.
type Unstake struct{ Amount uint64 }

// WholeStake is the amount of an Unstake that takes all the free stake now, and each
// locked bond as it is freed.
const WholeStake uint64 = 1<<64 - 1

// MayResign reports whether the rules take an Unstake of WholeStake.
func (c Constants) MayResign() bool { return c.Continuous() && c.Has(Resignation) }

// Rekey names the key that may play for the sender's seat, in place of the last.
// Until its first Rekey, a seat is played with its owner's own key.
type Rekey struct{ Key Key }

// Deposit moves ledger money into escrow, and credits To in Kestrel.
type Deposit struct {
	To            Key
	Amount        uint64
	MaxAccountFee uint64 // Unless it is 0, the move opens To's account as a Pay does.
	Tag           Tag
	InAsset       Sum `json:",omitzero"` // It takes the place of Amount if the asset is not dollars. See WithSum.
}

// Transfer moves money within Kestrel.
type Transfer struct {
	To            Key
	Amount        uint64
	MaxAccountFee uint64 // Unless it is 0, the move opens To's account as a Pay does.
	Tag           Tag
	InAsset       Sum `json:",omitzero"` // It takes the place of Amount if the asset is not dollars. See WithSum.
}

// Withdraw takes the sender's money out of Kestrel, to be paid to To on the ledger.
type Withdraw struct {
	To     Key
	Amount uint64
	// Quotes, best first, sell it in the block that saves it: the first that holds
	// is taken, and if none does, the move is refused. There are at most MaxQuotes.
	Quotes []Quote
	// Unless MaxAccountFee is 0, the move opens To's account as a Pay does. It is then not free, and if it is sold, the account comes out of the price.
	MaxAccountFee uint64
	Tag           Tag
	InAsset       Sum `json:",omitzero"` // It takes the place of Amount if the asset is not dollars. See WithSum.
}

// Call runs an application in Kestrel for at most Allowance steps.
type Call struct {
	Allowance uint32
	Argument  uint64
	Seed      uint64 // Only a raw guest has one.
	// Data is up to abi.MaxData bytes for the application. Each message that carries it takes a slot, a fee, and abi.BasicAllowance of the Allowance.
	Data string

	// The rest are zero unless the guest is the kernel, and then App must be set.
	App   AppID
	Limit uint64 // the most that the application may take from the caller's balance in Kestrel
	Room  Room   // It is bought first, in one more such message, and stays bought if the call fails.

	InAsset Sum `json:",omitzero"` // It takes the place of Limit if the asset is not dollars. See WithSum.
	// Payee is an account for the application to pay. The ledger looks up its index, and passes that in one more such message.
	Payee         Holder `json:",omitzero"`
	MaxAccountFee uint64 `json:",omitzero"` // Unless it is 0, the move opens the payee's account as a Pay does.
}

// UnitSteps is the allowance that a call to a raw guest gets for one fee.
const UnitSteps = 1 << 20

// Slots is how many of a block's places a user's move takes: one for each of its messages, or one if it has none.
func Slots(move Move) uint64 {
	switch m := move.(type) {
	case Call:
		slots := 1 + DataMessages(m) + min(m.Room.Cells, 1)
		if m.HasPayee() {
			slots++
		}
		return slots
	case Deploy:
		return 1 + m.image().PieceCount()
	}
	return 1
}

// Steps is the sum of the allowances of a move's messages.
func Steps(move Move) uint64 {
	if call, ok := move.(Call); ok {
		return uint64(call.Allowance)
	}
	if !move.Kind().Message() {
		return 0
	}
	return Slots(move) * abi.BasicAllowance
}

// Units is how much of the users' lane a move counts for, in fees and in bids. It has one for each slot,
// except that a call's own message has one for each UnitFuel of the allowance, or on a raw guest each UnitSteps.
func Units(move Move) uint64 {
	call, ok := move.(Call)
	if !ok {
		return Slots(move)
	}
	unit := uint64(UnitFuel)
	if call.App.IsZero() {
		unit = UnitSteps
	}
	return max(1, ceilDiv(uint64(call.Allowance), unit)) + Slots(call) - 1
}

// Money is the recipient and the cents that a move names. Either is zero if its kind has none, and the cents are 0 if it is
// of another asset. Recipient and SumOf answer for any asset.
func Money(move Move) (to Key, cents uint64) {
	if move.Kind() == KindCall {
		return Key{}, 0
	}
	return Recipient(move).Key, SumOf(move).Cents()
}

// Claim asserts an epoch's history, and so its end state. Like a Split, it
// publishes the spans that lie some levels below its own.
type Claim struct {
	Epoch uint64 // names its game; see GameID
	Span  Span
	Spans []Span    // from left to right
	End   StateRoot // the last leaf
	Path  []Span    // its siblings from the bottom up, as far as the last of Spans
}

// Node is a statement about a stretch of an epoch's history. It has no author:
// equal nodes are one node. Nodes that differ only in Span are rivals.
type Node struct {
	Epoch  uint64 `json:"epoch"` // names its game; see GameID
	Start  uint64 `json:"start"`
	Height int    `json:"height"`
	Base   Base   `json:"base"` // commits to the leaves before Start
	Span   Span   `json:"span"` // the root of the 2^Height leaves from Start
}

// Split publishes the spans that lie some levels below a rivaled node.
// Constants.SplitWidth says how many levels.
type Split struct {
	Node  Node
	Spans []Span // from left to right
}

// Prove asks the judge to check a rivaled node of height 0.
type Prove struct {
	Node    Node
	Witness []byte
}

// Page is one page of the outbox as it lies in the machine's memory.
type Page = trace.Page

// PayPage proves a page of a confirmed epoch's outbox, and pays it whole.
type PayPage struct {
	Epoch  uint64
	Number uint32
	Page   *Page
	Path   [trace.PagePathLen]Hash
}

// Kind implements Move.
func (Pay) Kind() Kind { return KindPay }

// Kind implements Move.
func (Stake) Kind() Kind { return KindStake }

// Kind implements Move.
func (Unstake) Kind() Kind { return KindUnstake }

// Kind implements Move.
func (Deposit) Kind() Kind { return KindDeposit }

// Kind implements Move.
func (Transfer) Kind() Kind { return KindTransfer }

// Kind implements Move.
func (Withdraw) Kind() Kind { return KindWithdraw }

// Kind implements Move.
func (Call) Kind() Kind { return KindCall }

// Kind implements Move.
func (Rekey) Kind() Kind { return KindRekey }

// Kind implements Move.
func (Claim) Kind() Kind { return KindClaim }

// Kind implements Move.
func (Split) Kind() Kind { return KindSplit }

// Kind implements Move.
func (Prove) Kind() Kind { return KindProve }

// Kind implements Move.
func (PayPage) Kind() Kind { return KindPayPage }
