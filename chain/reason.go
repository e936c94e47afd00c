package chain

import (
	"fmt"
	"slices"
)

// Reason is the ledger's answer to a move. Any reason but OK is a refusal: the
// move took no slot and changed nothing. A refusal is also an error, so that
// errors.Is(err, chain.Late) works.
type Reason uint8

// The numbers are part of the API.
const (
	OK Reason = iota
	Malformed
	Oversized
	BadSignature
	WrongChain
	Expired
	FarExpiry
	Duplicate
	UnknownAccount
	NoFunds
	AccountsFull
	Unbonded
	SeatsFull
	Locked
	OverQuota
	Early
	Late
	UnknownNode
	Unrivaled
	BadProof
	OverEscrow
	Busy
	UnsafeKey
	Refuted
	WrongPort
	BadQuote
	StaleQuote
	ProviderDry
	Uncovered
	AccountTooDear
	ReferenceTaken
	ReferenceForgotten
	UnknownBlock
	NotFree
	NotEnabled
	WrongSerial
	NoQuorum
	BadTerms
	UnknownRules
	UnknownPiece
	FeeRaised
	EscrowShort
	RepairDue
	NoKernel
	UnknownApplication
	HeapFull
	RoomTooDear
	UnknownAsset
	NotIssuer
	MintingStopped
	OverSupply
	SymbolTaken
	AssetsFull
	ListingTooSoon
)

type reasonText struct{ name, meaning string }

var reasons = []reasonText{
	OK:             {"ok", "the move is in a committed block"},
	Malformed:      {"malformed", "the move is not well formed"},
	Oversized:      {"oversized", "the move is larger than the ledger takes"},
	BadSignature:   {"bad_signature", "the signature is not the sender's"},
	WrongChain:     {"wrong_chain", "the move was signed for another chain"},
	Expired:        {"expired", "the move's expiry height has passed"},
	FarExpiry:      {"far_expiry", "the move's expiry height is too far ahead"},
	Duplicate:      {"duplicate", "the move has been made already"},
	UnknownAccount: {"unknown_account", "the sender or the recipient has no account"},
	NoFunds:        {"no_funds", "the sender's ledger balance does not cover the move and its fee"},
	AccountsFull:   {"accounts_full", "no more accounts can be opened"},
	Unbonded:       {"unbonded", "the move needs a seat, or a free bond, that the sender lacks"},
	SeatsFull:      {"seats_full", "every seat is taken"},
	Locked:         {"locked", "the stake is locked until the game is decided"},
	OverQuota:      {"over_quota", "the seat has made all its claims for this epoch"},
	Early:          {"early", "the epoch is not yet closed, or not yet confirmed"},
	Late:           {"late", "entry has closed, or the epoch is decided"},
	UnknownNode:    {"unknown_node", "the game has no such node"},
	Unrivaled:      {"unrivaled", "the node has no rival"},
	BadProof:       {"bad_proof", "the hashes or the witness do not prove what the move says"},
	OverEscrow:     {"over_escrow", "the escrow holds less than the confirmed state says is owed"},
	Busy:           {"busy", "there is no room for the move now; send it again later"},
	UnsafeKey:      {"unsafe_key", "anyone can sign for that key, so it may not have an account or play for a seat"},
	Refuted:        {"refuted", "a rival of the leaf has been proved already"},
	WrongPort:      {"wrong_port", "a seat sends this move to the seats' port (seat_listen), and not to the public one"},
	BadQuote:       {"bad_quote", "the quote is not its provider's for this withdrawal, or its price would leave nothing after the fee and the tip"},
	StaleQuote:     {"stale_quote", "the quote has expired, or names no recent block of this chain"},
	ProviderDry:    {"provider_dry", "the provider no longer has the money to pay that price"},
	Uncovered:      {"uncovered", "the sender may have spent the balance in Kestrel that the quote counts on"},
	AccountTooDear: {"account_too_dear", "opening the recipient's account costs more than the payment allows; send it again with a higher limit"},
	ReferenceTaken: {"reference_taken", "the sender has used that reference for another move"},

	ReferenceForgotten: {"reference_forgotten", "the ledger's memory does not reach another try of this payment, which may have been made"},
	UnknownBlock:       {"unknown_block", "the move was signed after a block that this chain does not have, as before a restore"},
	NotFree:            {"not_free", "the move was signed as free, and would cost a fee"},
	NotEnabled:         {"not_enabled", "under the kernel, a call must name an application; assets, mints and burns need rules 5; until this chain is amended to rules 1, it has no tags and no data in calls, and only a payment opens an account; a custom guest that was not approved for data gets it only once it is installed again with --call-data, and one that takes data for a call gets none"},

	WrongSerial:  {"wrong_serial", "the amendment or the change to the assets is not the next one; it has been announced already, or another has"},
	NoQuorum:     {"no_quorum", "the amendment lacks a quorum of the council, or has a signature that is not a member's"},
	BadTerms:     {"bad_terms", "the terms are unsafe, change what is fixed, or follow others than those in force; kestrel amend show says which"},
	UnknownRules: {"unknown_rules", "the terms need a later release than this replica's"},
	UnknownPiece: {"unknown_piece", "the pending terms name no such piece"},

	FeeRaised: {"fee_raised", "the fee has risen since the move was signed; to pay the new fee, sign it again"},

	EscrowShort: {"escrow_short", "the escrow has run short, so this move is not taken until the operator has repaired the guest or covered the shortfall; send it again then"},
	RepairDue:   {"repair_due", "a repair is under way, and until it is in force this top-up could go to a thief; send it again once kestrel status shows no amendment and the earlier epochs are paid, or below rules 5 once the open epoch is due; if that epoch is empty, send one withdrawal first"},

	NoKernel:           {"no_kernel", "this chain's guest is not the kernel, so it has no applications to deploy or to name"},
	UnknownApplication: {"unknown_application", "no application with that id is deployed on this chain"},
	HeapFull:           {"heap_full", "the kernel has fewer cells left than the move would buy"},
	RoomTooDear:        {"room_too_dear", "the cells cost more than the move allows; send it again with a higher limit"},

	UnknownAsset:   {"unknown_asset", "no asset with that id is listed on this chain"},
	NotIssuer:      {"not_issuer", "only the asset's issuer may mint or burn it"},
	MintingStopped: {"minting_stopped", "the council has stopped the asset's minting, or its new issuer's notice is still running"},
	OverSupply:     {"over_supply", "there would be more than 2^55 of the asset's smallest units"},
	SymbolTaken:    {"symbol_taken", "an asset with that symbol is listed already"},
	AssetsFull:     {"assets_full", "no more assets can be listed"},
	ListingTooSoon: {"listing_too_soon", "16 assets have been listed within a day; send it again later"},
}

func (r Reason) text() reasonText {
	if int(r) >= len(reasons) {
		return reasonText{fmt.Sprintf("reason_%d", uint8(r)), "this program is older than the ledger"}
	}
	return reasons[r]
}

func (r Reason) String() string { return r.text().name }

func (r Reason) Error() string { return r.text().name + ": " + r.text().meaning }

// QuoteFailed reports whether a withdrawal was refused because none of its quotes held.
// The same move may then be signed again, with other quotes or with none.
func (r Reason) QuoteFailed() bool { return r >= BadQuote && r <= Uncovered }

// MarshalText writes the reason's name.
func (r Reason) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a reason's name.
func (r *Reason) UnmarshalText(text []byte) error {
	i := slices.IndexFunc(reasons, func(t reasonText) bool { return t.name == string(text) })
	if i < 0 {
		return fmt.Errorf("unknown reason %q", text)
	}
	*r = Reason(i)
	return nil
}

// Receipt answers one move.
type Receipt struct {
	// ID is that of the move that was sent, unless the same payment was saved under its reference
	// with another salt or expiry. The reason is then Duplicate, and ID is that of the saved move.
	ID     MoveID `json:"id"`
	Reason Reason `json:"reason"`
	// Height is the committed block that holds the move. It is set with OK,
	// and with Duplicate when the move was saved before.
	Height uint64 `json:"height,omitempty"`
	// Salt is that of the saved move, if that has a reference. It tells a sender whether its own try made the payment.
	Salt uint64 `json:"salt,omitempty,string"`
}

// Saved reports whether the move is in a committed block.
func (r Receipt) Saved() bool { return r.Height > 0 }
