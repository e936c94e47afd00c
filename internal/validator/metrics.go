package validator

import (
	"time"

	"github.com/kestrel-bridge/kestrel/internal/sys/scrape"
)

// scrape shows the status to Prometheus. The rules in deploy/ read it.
func (v *Validator) scrape(s *scrape.Readings) {
	o := v.look()
	status := v.status(o)
	var window uint64
	if o.constants != nil {
		window = o.constants.Window
	}
	s.Flag("ready", "1 if it hears the ledger, and would answer whatever is due.", status.Ready)
	s.Flag("game_open", "1 if the newest head shows an epoch that is closed and not confirmed, and it has not been turned away since.", o.gameOpen())
	s.Flag("defending", "1 if a fresh head shows this seat's backing of the open game, or it is ready on a continuous chain.", o.defending())
	s.Flag("seatless", "1 if the replicas turn it away, since its owner has no seat or the seat has another playing key.", o.seatless())
	s.Gauge("height", "The last block that it has heard of.", float64(status.Height))
	s.Gauge("confirmed_epoch", "The last confirmed epoch that it has heard of.", float64(status.ConfirmedEpoch))
	s.Gauge("trusted_epoch", "The newest epoch whose end it has only the ledger's word for, or 0.", float64(status.TrustedEpoch))
	s.Gauge("rebuild_ratio", "How much of the work of catching up is done.", status.Rebuild)
	s.Flag("false_confirmed", "1 once the ledger has confirmed another state than the true one.", status.Alarm != "")
	s.Gauge("ticks_left", "The fewest ticks after which another claim could be confirmed.", float64(status.TicksLeft))
	s.Gauge("window_ticks", "The total that confirms a claim.", float64(window))
	s.Gauge("silent_ticks", "On a continuous chain, the most ticks in a row for which its seat may have been late with a vote, or absent.", float64(o.silentTicks(v.started)))
	s.With("owner", status.Key, func() {
		s.Flag("seated", "1 unless the replicas turn it away. The label names its seat.", !o.seatless())
	})
	s.Gauge("paths", "The replicas with which it has a sound connection.", float64(status.Validator.Paths))
	votes := o.timeliness()
	s.Gauge("voted_epoch", "The newest epoch on which its seat has a vote that counts.", float64(votes.Voted))
	s.Gauge("owed_ticks", "The ticks for which its seat has owed a vote, counted up to the grace.", float64(votes.OwedTicks))
	s.Gauge("tokens", "The tokens in its seat's bucket.", float64(votes.Tokens))
	s.Flag("awaited", "1 if it has heard that the leader settles nothing without its seat's vote.", votes.Awaited || votes.Tokens > 0)
	s.Gauge("owed_blocks", "The blocks for which its seat has owed a vote.", float64(votes.OwedBlocks))
	s.Gauge("absent_ticks", "The ticks for which its seat's bucket has been empty. The seat lapses at lapse_ticks.", float64(votes.AbsentTicks))
	s.Gauge("safe_tokens", "The fewest tokens that cover its budgets, or 0 if it has heard of no bucket.", float64(votes.SafeTokens))
	s.Gauge("uncovered_cents", "How much more Kestrel owes than the escrow holds. It endorses nothing while this is above 0.", float64(o.uncovered))
	s.Flag("bucket_drained", "1 if the chain has votes, and its seat's bucket of waiting has nothing to spare beyond its budgets.", o.drained)
	s.Flag("stake_short", "1 if its seat's stake is below the bond that is in force, or one that has been announced.", o.stakeShort())
	s.Flag("too_old", "1 if the terms that are announced or in force need a later release.", o.tooOld != nil)
	s.Gauge("moves_due", "Moves that were due when its last turn began.", float64(status.MovesDue))
	s.Gauge("replayed_epochs", "The most confirmed epochs that one recovery had to execute again.", float64(status.ReplayedEpochs))
	s.Gauge("rebuild_seconds", "Its estimate of its slowest return from an empty disk.", time.Duration(v.recoveryTime.Load()).Seconds())
	s.Counter("parts_uploaded", "Parts of states that it has sent to replicas that asked.", float64(v.partsSent.Load()))
	s.Counter("moves_sent", "Questions that it has answered with a move.", float64(status.MovesSent))
}
