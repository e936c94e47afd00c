package ledger

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/game"
)

// A refused move must leave no trace. The leader tries moves that never reach a
// block, so a trace would be in its result alone, and every replica that applied
// the block would stop for good. So each rule has two halves:
//
//   - Its check may refuse, but is given only a view, through which nothing can be changed.
//   - Its effect is given the draft, but returns nothing, and so cannot refuse.

// view is what a check can see of the ledger. No method of it changes anything,
// or returns a pointer, a slice or a map through which its caller could.
type view interface {
	ID() chain.ID
	Constants() chain.Constants
	Played() chain.Constants
	Height() uint64
	AppliedAt(chain.MoveID) uint64
	referenceUsed(reference) bool
	blockHash(height uint64) chain.Hash
	debitsAfter(height uint64, a chain.Account) uint64

	Account(chain.Key) (Account, bool)
	Purse(chain.Key, chain.AssetNumber) (Account, bool)
	assetOf(chain.Account) chain.AssetNumber
	Accounts() int
	Seat(chain.Key) (Seat, bool)
	seatAt(chain.Account) (Seat, bool)
	Seats() []Seat // a copy
	seatFor(chain.Key) bool
	Unbonding(chain.Account) Unbonding

	Asset(chain.AssetID) (Asset, bool)
	AssetAt(chain.AssetNumber) Asset
	AssetNamed(symbol string) (Asset, bool)
	Assets() int
	AssetSerial() uint64
	Books(chain.AssetNumber) chain.Books

	Application(chain.AppID) (Application, bool)
	Applications() uint32
	CellsSold() uint64

	Epoch(number uint64) (Epoch, bool)
	OpenEpoch() uint64
	openEpoch() openEpoch
	ConfirmedEpoch() uint64
	PaidEpoch() uint64
	Stage() chain.Stage
	unrecorded() load
	guardTokens() uint64
	Period() uint64
	UsedSteps() uint64
	stepsDrawn() uint64
	payee(epoch uint64, number uint32, r chain.Record) chain.Account
	refundsOf(chain.PayPage) []chain.Refund
	escrowAfter(_ chain.AssetNumber, epoch uint64) uint64
	KeepsDebts() bool
	debtCount() int
	InDebtOf(chain.AssetNumber) bool
	repairUnderWay() bool

	playing(id uint64) bool
	referee(id uint64) game.Referee
	movableBond(seat chain.Account, id uint64) (from claimAt, ok bool)
	judgeAgrees(chain.Prove) bool
	oldestClaim(chain.Span) (claim int, ok bool)
	Endorsement(chain.Span) chain.Endorsement
	WaryTicks() uint64
	WaitIsOpen() bool
	WaitIsFirm() bool
	WitnessStage() chain.WitnessStage
	Incarnation() chain.Incarnation
	Authority() chain.Key
	InputsOf(epoch uint64) chain.Hash
	standings() standings
	Settlement() (_ chain.Settlement, due bool)

	Amended() chain.Amended
	councilApproves(message []byte, _ []chain.Approval) bool
	mayEnact(*chain.Terms) bool
	wantsPiece(chain.Hash) chain.Reason
	upgradable() bool
	signedAtLowerFee(chain.Conditions) bool
	moveFee(expiry uint64) uint64
}

// An effect does all that a valid move does. It must run before anything else
// changes the ledger, since it relies on what its check saw.
type effect func(*Draft)

// usage is how much of a block its moves have taken.
type usage struct {
	moves                uint64
	laneMoves, laneBytes uint64 // of the game's moves
	callSteps            uint64 // the allowances of the calls
	withdrawals          uint64
	sales                int
	accountsTold         int  // what the block's last Block message said, or 0
	amended              bool // It has a move whose kind is Amending.
	held                 bool // It has a hold.

	claimers []chain.Account // the seats that have claimed
	roll     chain.Roll      // It is zero if the block has none.
	agreed   *int            // the claim that the block's agreement is for; no entry may follow that
	voters   []chain.Account // the seats that have voted
	settled  bool            // It has a settlement, which only pages, settlements and an appendix may follow.
	appendix bool            // It has one. The two fields above are then about what follows that.

	witnessing chain.Move // its outage, resume or relist, or nil
}

// check returns the effect of adding a move to a block, or the reason to refuse it. Only a user's move needs its id.
func check(v view, used usage, e chain.Entry, id chain.MoveID) (effect, chain.Reason) {
	if reason := screen(v, e); reason != chain.OK {
		return nil, reason
	}
	if used.agreed != nil || used.settled && e.Move.Kind() != chain.KindPayPage {
		return nil, chain.Busy
	}
	if used.appendix {
		if reason := checkAppended(v, used, e.Move); reason != chain.OK {
			return nil, reason
		}
	}
	if e.Move.Kind().Amending() {
		return checkAmending(v, used, e.Move)
	}
	if !e.Move.Kind().Game() {
		return checkUserMove(v, used, e, id)
	}
	if c := v.Constants(); used.moves >= c.BlockMoves || c.LaneFull(used.laneMoves, used.laneBytes) {
		return nil, chain.Busy
	}
	return checkGameMove(v, used, e)
}

// Screen makes the checks that need no draft: a move that fails them is not
// worth keeping for the next block.
func (l *Ledger) Screen(e chain.Entry) chain.Reason { return screen(l, e) }

func screen(v view, e chain.Entry) chain.Reason {
	next := v.Height() + 1
	switch {
	case e.Move.Kind().Leaders():
		return chain.Malformed
	case !chain.Fits(e.Move):
		return chain.Oversized
	case (e.Tip > 0 || !e.Reference.IsZero()) && e.Move.Kind().Game():
		return chain.Malformed
	case e.Expiry < next:
		return chain.Expired
	case e.Expiry > next+v.Constants().MoveLifetime:
		return chain.FarExpiry
	}
	switch kind := e.Move.Kind(); {
	case kind == chain.KindClaim:
		if _, ok := v.Seat(e.Sender); !ok {
			return chain.Unbonded
		}
	case kind.Game():
		// A split, a proof or a page is valid whoever sends it. Otherwise a liar could give one first, so
		// that the honest seat was not asked for it, and then void it by giving up his seat.
	default:
		if _, ok := v.Account(e.Sender); !ok {
			return chain.UnknownAccount
		}
	}
	return chain.OK
}

func checkGameMove(v view, used usage, e chain.Entry) (effect, chain.Reason) {
	switch m := e.Move.(type) {
	case chain.Claim:
		seat, _ := v.Seat(e.Sender)
		return checkClaim(v, used, seat, m)
	case chain.Split:
		return checkSplit(v, m)
	case chain.Prove:
		return checkProof(v, m)
	case chain.PayPage:
		return checkPayout(v, used, m)
	}
	return nil, chain.Malformed
}
