package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Report is the verdict on a record, and what it measures.
type Report struct {
	OK         bool        `json:"ok"`
	Violations []Violation `json:"violations"`
	// Excused counts the slow moves, and the runs without ticks, that would be violations but for measured starvation.
	Excused int `json:"excused"`
	// Unjudged counts the answers that lie beyond the last block of an incomplete record. A record that has any does not pass.
	Unjudged int `json:"unjudged"`
	// Figures are those of the worst epoch, each for itself, except that the
	// counts of withdrawals, and their shares, are over all epochs. On a continuous chain so are those of steps and moves.
	Figures
	Continuity
	Calls
	Debts

	// These are from the request to the escrow's payout, over all epochs.
	RequestWaitP50S float64 `json:"request_wait_p50_s"`
	RequestWaitP99S float64 `json:"request_wait_p99_s"`
	RequestWaitMax  uint64  `json:"request_wait_max"`   // in blocks, from the one that saved it
	DormantWaitP50S float64 `json:"dormant_wait_p50_s"` // of those saved after a seat first became dormant
	// SameBlockShare is that of those withdrawals which the block that saved them also settled.
	SameBlockShare float64 `json:"same_block_share"`
	requests       []requestWait

	Refused map[string]int `json:"refused"` // the recorded refusals, by reason
	Blocks  uint64         `json:"blocks"`
	// Amendments counts those that took effect.
	Amendments int `json:"amendments"`
	// AssetsPaid counts those in which some withdrawal was paid, with dollars.
	AssetsPaid int `json:"assets_paid"`
	// WatcherReads counts the times that a watcher's verdict and balances were checked.
	WatcherReads int `json:"watcher_reads"`
	// Served is the last block that each replica was seen to serve, and so
	// how far it is known to agree.
	Served map[string]uint64 `json:"served"`
	Epochs []Epoch           `json:"epochs"`
}

// Epoch is the figures of one epoch. A height is 0 until it has come.
type Epoch struct {
	Epoch       uint64 `json:"epoch"`
	Opened      uint64 `json:"opened"`
	Closed      uint64 `json:"closed"`
	Confirmed   uint64 `json:"confirmed"`
	LastPayout  uint64 `json:"last_payout"`
	Withdrawals int    `json:"withdrawals"`
	Figures
}

// Figures measure an epoch. Waits are in blocks from its close.
type Figures struct {
	StepsExecuted uint64 `json:"steps_executed"`
	Paid          int    `json:"paid"`
	Rejected      int    `json:"rejected"`

	WaitP50       uint64  `json:"wait_p50"`
	WaitP99       uint64  `json:"wait_p99"`
	WaitMax       uint64  `json:"wait_max"`
	WaitMaxS      float64 `json:"wait_max_s"`
	ImposedBlocks uint64  `json:"imposed_blocks"`
	ExcessBlocks  int64   `json:"excess_blocks"` // WaitMax, less the window and ImposedBlocks
	PayoutBlocks  uint64  `json:"payout_blocks"` // from confirmation to the last payout

	// WaitTicks is the blocks of the wait that were ticks or full, and IdleBlocks the rest.
	WaitTicks  uint64 `json:"wait_ticks"`
	IdleBlocks uint64 `json:"idle_blocks"`
	// These leave out the time that full blocks took. The first is up to the confirmation, and is worst when lowest.
	TicksPerS    float64 `json:"ticks_per_s"`
	TickGapMaxMs int64   `json:"tick_gap_max_ms"`

	FalseTimerMax   uint64 `json:"false_timer_max"`
	FalseClaims     int    `json:"false_claims"`
	GameMoves       int    `json:"game_moves"` // claims, splits and proofs
	Proofs          int    `json:"proofs"`
	FullBlocks      int    `json:"full_blocks"`
	HonestMoves     int    `json:"honest_moves"` // those of GameMoves that honest validators made
	HonestBondsPeak uint64 `json:"honest_bonds_peak"`

	// These count from the user's request.
	CashP50Ms       int64   `json:"cash_p50_ms"` // from first asking for quotes, until a buyer has paid the recipient
	CashP99Ms       int64   `json:"cash_p99_ms"`
	RequestWaitMaxS float64 `json:"request_wait_max_s"` // until one that is not bought is settled

	Bought           int     `json:"bought"`
	BoughtOverdrafts int     `json:"bought_overdrafts"`
	ValidOffers      int     `json:"valid_offers"`    // the valid withdrawals that users tried to sell
	BoughtShare      float64 `json:"bought_share"`    // of ValidOffers
	FirstTryShare    float64 `json:"first_try_share"` // likewise
	firstTries       int

	// These are of the time when the epoch was open.
	BidBlocksP99  uint64 `json:"bid_blocks_p99"` // that a withdrawal with a tip waited; 1 is the next block
	BidBlocksMax  uint64 `json:"bid_blocks_max"`
	SaveP99Ms     int64  `json:"save_p99_ms"`
	BlockGapMaxMs int64  `json:"block_gap_max_ms"` // by the times in the headers
}

// add takes in the next epoch.
func (r *Report) add(e Epoch) {
	r.Epochs = append(r.Epochs, e)
	if first := r.Paid+r.Rejected == 0; e.LastPayout > 0 && (first || e.ExcessBlocks > r.ExcessBlocks) {
		r.ExcessBlocks = e.ExcessBlocks
	}
	if e.Confirmed > 0 && (r.TicksPerS == 0 || e.TicksPerS < r.TicksPerS) {
		r.TicksPerS = e.TicksPerS
	}
	r.Paid += e.Paid
	r.Rejected += e.Rejected
	r.Bought += e.Bought
	r.BoughtOverdrafts += e.BoughtOverdrafts
	r.ValidOffers += e.ValidOffers
	r.firstTries += e.firstTries
	r.shareOut()
	raise(&r.CashP50Ms, e.CashP50Ms)
	raise(&r.CashP99Ms, e.CashP99Ms)
	raise(&r.RequestWaitMaxS, e.RequestWaitMaxS)
	raise(&r.BidBlocksP99, e.BidBlocksP99)
	raise(&r.BidBlocksMax, e.BidBlocksMax)
	raise(&r.StepsExecuted, e.StepsExecuted)
	raise(&r.WaitP50, e.WaitP50)
	raise(&r.WaitP99, e.WaitP99)
	raise(&r.WaitMax, e.WaitMax)
	raise(&r.WaitMaxS, e.WaitMaxS)
	raise(&r.WaitTicks, e.WaitTicks)
	raise(&r.IdleBlocks, e.IdleBlocks)
	raise(&r.TickGapMaxMs, e.TickGapMaxMs)
	raise(&r.ImposedBlocks, e.ImposedBlocks)
	raise(&r.PayoutBlocks, e.PayoutBlocks)
	raise(&r.FalseTimerMax, e.FalseTimerMax)
	raise(&r.FalseClaims, e.FalseClaims)
	raise(&r.GameMoves, e.GameMoves)
	raise(&r.Proofs, e.Proofs)
	raise(&r.FullBlocks, e.FullBlocks)
	raise(&r.HonestMoves, e.HonestMoves)
	raise(&r.HonestBondsPeak, e.HonestBondsPeak)
	raise(&r.SaveP99Ms, e.SaveP99Ms)
	raise(&r.BlockGapMaxMs, e.BlockGapMaxMs)
}

func raise[T cmp.Ordered](worst *T, v T) { *worst = max(*worst, v) }

// measure takes the figures that need neither the truth nor the model.
func (c *checker) measure(e *epoch, withdrawals []settlement, t traffic) Epoch {
	f := Epoch{Epoch: e.number, Opened: e.opened, Closed: e.closed, Confirmed: e.confirmed, Withdrawals: len(withdrawals)}
	f.SaveP99Ms = percentile(t.saving[e.number], 99).Milliseconds()
	f.BidBlocksP99, f.BidBlocksMax = percentile(t.bidding[e.number], 99), percentile(t.bidding[e.number], 100)
	c.measureSales(withdrawals, t.requests[e.number], &f.Figures)
	for h := max(e.opened, 2); h <= cmp.Or(e.closed, c.height()); h++ {
		raise(&f.BlockGapMaxMs, c.block(h).Time-c.block(h-1).Time)
	}
	if e.closed == 0 {
		return f
	}
	finish := c.finish(e, withdrawals)
	c.measureTicks(e, finish, &f.Figures)
	for _, b := range c.blocks[e.closed:cmp.Or(e.confirmed, finish)] {
		c.countMoves(b, e.number, &f.Figures)
	}
	f.ImposedBlocks, _ = c.imposed(e.closed, finish)
	c.measureWaits(withdrawals, &f)
	return f
}

func (c *checker) countMoves(b *chain.Block, epoch uint64, f *Figures) {
	for _, e := range b.Entries {
		kind := e.Move.Kind()
		if gameOf(e.Move)%serialUnit != epoch {
			continue
		}
		f.GameMoves++
		if kind == chain.KindProve {
			f.Proofs++
		}
		if c.honest[e.Sender] {
			f.HonestMoves++
		}
	}
}

func (c *checker) measureWaits(withdrawals []settlement, f *Epoch) {
	var waits []uint64
	for _, s := range withdrawals {
		if s.settled < f.Closed {
			continue
		}
		waits = append(waits, s.settled-f.Closed)
		if s.paid {
			f.Paid++
		}
	}
	if len(waits) == 0 {
		return
	}
	f.Rejected = len(waits) - f.Paid
	f.WaitP50, f.WaitP99, f.WaitMax = percentile(waits, 50), percentile(waits, 99), percentile(waits, 100)
	f.LastPayout = f.Closed + f.WaitMax
	f.PayoutBlocks = f.LastPayout - min(f.Confirmed, f.LastPayout)
	f.WaitMaxS = float64(c.block(f.LastPayout).Time-c.block(f.Closed).Time) / 1000
	f.ExcessBlocks = int64(f.WaitMax) - int64(c.terms.of(f.Epoch).Constants.Window) - int64(f.ImposedBlocks)
}

// percentile sorts values, and returns the least that p in a hundred of them
// do not exceed.
func percentile[T cmp.Ordered](values []T, p int) (v T) {
	if len(values) == 0 {
		return v
	}
	slices.Sort(values)
	return values[(len(values)*p+99)/100-1]
}

// String is a table of the closed epochs, and the verdict.
func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "epoch\tsteps\tpaid\trejected\twait\texcess\tfalse claims\tfalse timer\thonest moves\tsave p99 ms\t")
	for _, e := range r.Epochs {
		if e.Closed > 0 {
			fmt.Fprintf(table, "%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t\n", e.Epoch, e.StepsExecuted, e.Paid, e.Rejected,
				e.WaitMax, e.ExcessBlocks, e.FalseClaims, e.FalseTimerMax, e.HonestMoves, e.SaveP99Ms)
		}
	}
	_ = table.Flush() // a Builder cannot fail
	for _, v := range r.Violations {
		fmt.Fprintln(&text, v)
	}
	if r.Unjudged > 0 {
		fmt.Fprintf(&text, "%d answers were not judged, since the record ends at block %d.\n", r.Unjudged, r.Blocks)
	}
	if r.CarelessEpochs > 0 {
		fmt.Fprintf(&text, "Epochs that were settled without an awaited seat's vote: %d. Only a leader of an earlier release may do that.\n", r.CarelessEpochs)
	}
	if r.OK {
		fmt.Fprintf(&text, "Every promise held, through block %d.\n", r.Blocks)
	}
	return text.String()
}
