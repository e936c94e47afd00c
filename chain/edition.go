package chain

// KnownRules is the highest Constants.Rules, or edition, that this release can play.
const KnownRules = 5

// DefaultRules is the edition that new chains get.
const DefaultRules = KnownRules

// The editions that have names. Each has all the features of those before it.
const (
	StreamRules   = 2
	ClearingRules = 3
	ProgressRules = 4
)

// A Feature is one way in which an edition differs from those before it.
type Feature int

// The features, by the edition that brought them.
const (
	// MoveExtras lets a user's move have Extras, such as a tag.
	MoveExtras Feature = iota
	// CallData gives a guest the data of its calls, unless its terms say NoData.
	CallData

	// StreamedFrames is the cheaper form of a history. See Constants.Streamed.
	StreamedFrames

	// ClearedMemory starts a new guest on cleared memory. See Terms.Clears.
	ClearedMemory
	// PlaceForRepair keeps one close for a new guest while the escrow is short.
	PlaceForRepair
	// KeepOneWindow keeps the previous record only for the window in force, once no game of older terms is left.
	KeepOneWindow
	// SeparateUnbonding leaves the date of unbonding money alone when a seat is vacated.
	SeparateUnbonding
	// RemainderUnbonds has an unstake take along what is too little to back a claim.
	RemainderUnbonds

	// Resignation lets a seat of a continuous chain unstake WholeStake.
	Resignation
	// KeyShares limits how much of a seat's quota one playing key may use.
	KeyShares
	// RepeatedBondMoves lets a seat move its bond more than once in a period.
	RepeatedBondMoves
	// OverlappingFees lets epochs be pending together whose terms differ only in fees.
	OverlappingFees
	// RepairPassesLimits lets the close that installs a new guest pass the limits on unpaid and unrecorded epochs.
	RepairPassesLimits
	// RecordsWithoutTicks lets a record follow an agreement though no block is a tick.
	RecordsWithoutTicks
	// RoomForTwoWindows lets two windows of epochs be unrecorded on a chain with no pipeline.
	RoomForTwoWindows
	// DepositSums has the ledger add up the deposits that cannot be refunded.
	DepositSums
	// FeeReserve lets a client sign Conditions.LeavesFee, since every replica of such a chain knows it.
	FeeReserve

	// Applications lets the guest be the kernel, on which anyone may deploy an application.
	Applications
	// Votes lets seats settle an epoch by their votes on its end.
	Votes
	// SignedFees charges a move the lowest move_fee that was in force when it may have been signed.
	SignedFees
	// Debts turns what the escrow cannot pay into debts, so that a shortfall holds up no epoch.
	Debts
	// Witnesses lets the wait after an outage end as soon as witnesses vouch that no block is lost.
	Witnesses
	// Recalls has validators call again at once, so that replicas need wait only briefly after a restart or a burst of losses.
	Recalls
	// Appendices lets a block settle and pay the epoch that it closes.
	Appendices
	// Assets lets the council list other assets than dollars, and lets issuers mint and burn.
	Assets
	// RollingRecords records states in quick succession, and has the guard count each message at its packed length.
	RollingRecords

	features
)

// firstEdition gives the edition that brought each feature.
var firstEdition = [features]uint64{
	MoveExtras: 1,
	CallData:   1,

	StreamedFrames: 2,

	ClearedMemory:     3,
	PlaceForRepair:    3,
	KeepOneWindow:     3,
	SeparateUnbonding: 3,
	RemainderUnbonds:  3,

	Resignation:         4,
	KeyShares:           4,
	RepeatedBondMoves:   4,
	OverlappingFees:     4,
	RepairPassesLimits:  4,
	RecordsWithoutTicks: 4,
	RoomForTwoWindows:   4,
	DepositSums:         4,
	FeeReserve:          4,

	Applications: KernelRules,
	Votes:        5,
	Appendices:   5,
	Recalls:      5,
	Witnesses:    5,
	SignedFees:   5,
	Debts:        5,
	Assets:       5,

	RollingRecords: 5,
}

// Has reports whether the edition of these constants has a feature.
func (c Constants) Has(f Feature) bool { return c.Rules >= firstEdition[f] }
