package scenario

import (
	"fmt"
	"reflect"

	"github.com/kestrel-bridge/kestrel/chain"
)

// Expect is the [expect] table: limits on the report's figures, which the run
// must meet besides keeping every promise.
type Expect struct {
	AtMost  Limits `toml:"at_most"`
	AtLeast Limits `toml:"at_least"`
	Waits   []Wait `toml:"wait"`
}

// Wait is one [[expect.wait]] table. It limits the waits of the withdrawals that were requested in one part of the run.
type Wait struct {
	From  chain.Duration `toml:"from_s"`
	Until chain.Duration `toml:"until_s"` // 0 means the end
	P50   chain.Duration `toml:"p50_s"`   // 0 sets no limit, here and below
	P99   chain.Duration `toml:"p99_s"`
	Max   chain.Duration `toml:"max_s"`
}

// Limits are named after the report's keys. Nil sets no limit.
type Limits struct {
	FirstTryShare       *float64 `toml:"first_try_share"`
	PennilessCashBlocks *float64 `toml:"penniless_cash_blocks"`

	StepsExecuted    *float64 `toml:"steps_executed"`
	Paid             *float64 `toml:"paid"`
	Rejected         *float64 `toml:"rejected"`
	WaitP50          *float64 `toml:"wait_p50"`
	WaitP99          *float64 `toml:"wait_p99"`
	WaitMax          *float64 `toml:"wait_max"`
	WaitMaxS         *float64 `toml:"wait_max_s"`
	WaitTicks        *float64 `toml:"wait_ticks"`
	IdleBlocks       *float64 `toml:"idle_blocks"`
	TicksPerS        *float64 `toml:"ticks_per_s"`
	WaitSPerBlock    *float64 `toml:"wait_s_per_block"`
	PayoutBlocks     *float64 `toml:"payout_blocks"`
	ImposedBlocks    *float64 `toml:"imposed_blocks"`
	ExcessBlocks     *float64 `toml:"excess_blocks"`
	FalseTimerMax    *float64 `toml:"false_timer_max"`
	FalseClaims      *float64 `toml:"false_claims"`
	GameMoves        *float64 `toml:"game_moves"`
	Proofs           *float64 `toml:"proofs"`
	FullBlocks       *float64 `toml:"full_blocks"`
	HonestMoves      *float64 `toml:"honest_moves"`
	HonestBondsPeak  *float64 `toml:"honest_bonds_peak"`
	HonestCPUS       *float64 `toml:"honest_cpu_s"`
	HonestRSSMiB     *float64 `toml:"honest_rss_mib"`
	HonestDiskMiB    *float64 `toml:"honest_disk_mib"`
	DiskGrowth       *float64 `toml:"disk_growth"`
	PrunedBlocks     *float64 `toml:"pruned_blocks"`
	ReplicaRSSMiB    *float64 `toml:"replica_rss_mib"`
	RecoveryMoves    *float64 `toml:"recovery_moves"`
	RecoveryBlocks   *float64 `toml:"recovery_blocks"`
	WipeRecoveryS    *float64 `toml:"wipe_recovery_s"`
	KillRecoveryS    *float64 `toml:"kill_recovery_s"`
	ReplayedEpochs   *float64 `toml:"replayed_epochs"`
	DamagedFiles     *float64 `toml:"damaged_files"`
	HangsFelt        *float64 `toml:"hangs_felt"`
	LeaderFrozenS    *float64 `toml:"leader_frozen_s"`
	WholeArchives    *float64 `toml:"whole_archives"`
	Bought           *float64 `toml:"bought"`
	BoughtOverdrafts *float64 `toml:"bought_overdrafts"`
	BoughtShare      *float64 `toml:"bought_share"`
	ValidOffers      *float64 `toml:"valid_offers"`
	CashP50MS        *float64 `toml:"cash_p50_ms"`
	CashP99MS        *float64 `toml:"cash_p99_ms"`
	RequestWaitMaxS  *float64 `toml:"request_wait_max_s"`
	BidBlocksP99     *float64 `toml:"bid_blocks_p99"`
	BidBlocksMax     *float64 `toml:"bid_blocks_max"`
	FreeWaitBlocks   *float64 `toml:"free_wait_blocks"`
	FullQueues       *float64 `toml:"full_queues"`
	SaveP99MS        *float64 `toml:"save_p99_ms"`
	SavedShare       *float64 `toml:"saved_share"`
	SavedPerS        *float64 `toml:"saved_per_s"`
	Elections        *float64 `toml:"elections"`
	BystanderMaxMS   *float64 `toml:"bystander_max_ms"`
	BlockGapMaxMS    *float64 `toml:"block_gap_max_ms"`
	TickGapMaxMS     *float64 `toml:"tick_gap_max_ms"`

	UnexplainedElections *float64 `toml:"unexplained_elections"`

	RequestWaitP50S    *float64 `toml:"request_wait_p50_s"`
	RequestWaitP99S    *float64 `toml:"request_wait_p99_s"`
	RequestWaitMax     *float64 `toml:"request_wait_max"`
	SameBlockShare     *float64 `toml:"same_block_share"`
	DormantWaitP50S    *float64 `toml:"dormant_wait_p50_s"`
	AgreedEpochs       *float64 `toml:"agreed_epochs"`
	SettledEpochs      *float64 `toml:"settled_epochs"`
	Outages            *float64 `toml:"outages"`
	ResumeBlocks       *float64 `toml:"resume_blocks"`
	OutageGapS         *float64 `toml:"outage_gap_s"`
	PendingEpochsMax   *float64 `toml:"pending_epochs_max"`
	Records            *float64 `toml:"records"`
	UnrecordedMiBMax   *float64 `toml:"unrecorded_mib_max"`
	UnrecordedStepsMax *float64 `toml:"unrecorded_steps_max"`
	BurntBonds         *float64 `toml:"burnt_bonds"`
	FalseParentClaims  *float64 `toml:"false_parent_claims"`
	OutrunEpochs       *float64 `toml:"outrun_epochs"`
	DormantSeatsMax    *float64 `toml:"dormant_seats_max"`
	HonestSilenceMax   *float64 `toml:"honest_silence_max"`
	HonestTokensMin    *float64 `toml:"honest_tokens_min"`
	SeatsJoined        *float64 `toml:"seats_joined"`
	SeatsVacated       *float64 `toml:"seats_vacated"`
	ImposedTicksMax    *float64 `toml:"imposed_ticks_max"`
	LieSigners         *float64 `toml:"lie_signers"`

	OwnConnections *float64 `toml:"own_connections"`
	LeaderCPUUS    *float64 `toml:"leader_cpu_us"`
	FollowerCPUUS  *float64 `toml:"follower_cpu_us"`
	WrittenGrowth  *float64 `toml:"written_growth"`

	MovesSavedPerS *float64 `toml:"moves_saved_per_s"`
	MoveSaveP99MS  *float64 `toml:"move_save_p99_ms"`
	MovesShed      *float64 `toml:"moves_shed"`

	CallsAccepted     *float64 `toml:"calls_accepted"`
	CallsFailed       *float64 `toml:"calls_failed"`
	AcceptedCallsPerS *float64 `toml:"accepted_calls_per_s"`
	FailedCallProofs  *float64 `toml:"failed_call_proofs"`

	DebtsMade       *float64 `toml:"debts_made"`
	DebtsPaid       *float64 `toml:"debts_paid"`
	DebtsWrittenOff *float64 `toml:"debts_written_off"`

	AssetsPaid      *float64 `toml:"assets_paid"`
	Amendments      *float64 `toml:"amendments"`
	Stipends        *float64 `toml:"stipends"`
	RolledNodes     *float64 `toml:"rolled_nodes"`
	RolledInDispute *float64 `toml:"rolled_in_dispute"`
}

// Missed says which limits a report, decoded from its JSON, does not meet.
func (e Expect) Missed(report map[string]any) []string {
	var missed []string
	check := func(limits Limits, bound string, sign float64) {
		for field, value := range reflect.ValueOf(limits).Fields() {
			key := field.Tag.Get("toml")
			figure, ok := report[key].(float64)
			if !value.IsNil() && (!ok || sign*figure > sign*value.Elem().Float()) {
				missed = append(missed, fmt.Sprintf("%s is %.10g, and should be %s %.10g", key, figure, bound, value.Elem().Float()))
			}
		}
	}
	check(e.AtMost, "at most", 1)
	check(e.AtLeast, "at least", -1)
	return missed
}
