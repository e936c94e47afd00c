package replica

import (
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/scrape"
)

// scrapeEachSeat shows who delays. A seat whose validators are all dead exports nothing itself, so its alerts rest on these.
func scrapeEachSeat(s *scrape.Readings, l *ledger.Ledger, validators map[chain.Key]int) {
	voting, describe := l.Played().Voting(), l.Timeliness()
	if voting {
		bucket := l.Played().WaitBucket()
		s.Gauge("bucket_full_tokens", "The tokens in a full bucket.", float64(bucket.Tokens(0)))
		s.Gauge("bucket_safe_tokens", "The fewest tokens with which a bucket covers its seat's budgets.", float64(bucket.SafeTokens()))
	}
	for _, seat := range l.Seats() {
		s.With("owner", seat.Key.String(), func() {
			s.Gauge("seat_validators", "The seat's validators that are connected to this replica, and keep up with its votes.", float64(validators[seat.Key]))
			if !voting {
				return
			}
			t := describe(seat)
			s.Gauge("seat_voted_epoch", "The newest epoch on which the seat has a vote that counts.", float64(t.Voted))
			s.Gauge("seat_owed_ticks", "The ticks for which the seat has owed a vote, counted up to the grace.", float64(t.OwedTicks))
			s.Gauge("seat_late_ticks", "The ticks in a row for which the seat has been late with a vote.", float64(t.LateTicks))
			s.Gauge("seat_tokens", "The tokens in the seat's bucket.", float64(t.Tokens))
			s.Flag("seat_awaited", "1 if the leader settles nothing without the seat's vote.", t.Awaited)
			s.Gauge("seat_owed_blocks", "The blocks for which the seat has owed a vote.", float64(t.OwedBlocks))
			s.Gauge("seat_absent_ticks", "The ticks for which the seat's bucket has been empty. It lapses at lapse_ticks.", float64(seat.Absent))
		})
	}
}
