package replica

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/forecast"
	"github.com/kestrel-bridge/kestrel/internal/replica/leader"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/scrape"
)

const metricPrefix = "kestrel_ledger_"

type metrics struct {
	registry *prometheus.Registry

	moves, refusals         *prometheus.CounterVec
	ticklessBlocks, payouts prometheus.Counter
	carelessSettlements     prometheus.Counter

	applySeconds, answerSeconds prometheus.Histogram
	leader                      leader.Metrics
}

func newMetrics() *metrics {
	registry := daemon.NewRegistry()
	with := promauto.With(registry)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name + "_total", Help: help}
	}
	timed := func(name, help string) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{
			Name: metricPrefix + name + "_seconds", Help: help,
			Buckets: []float64{.001, .005, .01, .025, .05, .1, .25, .5, 1, 2, 2.5, 5, 10},
		}
	}
	seconds := func(name, help string) prometheus.Histogram { return with.NewHistogram(timed(name, help)) }
	offers := with.NewHistogramVec(timed("offer", "Time for which a block waited for the votes on its offer, which was accepted or missed."), []string{"result"})
	return &metrics{
		registry:       registry,
		moves:          with.NewCounterVec(counter("moves", "Moves in the blocks applied."), []string{"kind"}),
		refusals:       with.NewCounterVec(counter("refusals", "Moves and envelopes refused to this replica's clients."), []string{"reason"}),
		ticklessBlocks: with.NewCounter(counter("tickless_blocks", "Blocks applied that were not ticks.")),
		payouts:        with.NewCounter(counter("payouts", "Withdrawals settled in the blocks applied.")),

		carelessSettlements: with.NewCounter(counter("careless_settlements", "New blocks that settled an epoch without an awaited seat, as a leader of an earlier release does.")),

		applySeconds:  seconds("apply", "Time taken to execute and archive a block."),
		answerSeconds: seconds("answer", "Time from a submission until its answer."),
		leader: leader.Metrics{
			PoolMoves:       with.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + "pool_moves", Help: "Moves that the leader's last block left waiting."}),
			DelaySeconds:    seconds("seat_delay", "Time for which a block that was due waited for its round to end."),
			BuildSeconds:    seconds("build", "Time that the leader took to build a block."),
			AcceptedSeconds: offers.WithLabelValues("accepted"),
			MissedSeconds:   offers.WithLabelValues("missed"),
			CommitSeconds:   seconds("commit", "Time from proposing a block until it was committed and applied."),
		},
	}
}

func (m *metrics) applied(b *chain.Block, took time.Duration) {
	m.applySeconds.Observe(took.Seconds())
	var byKind [math.MaxUint8 + 1]int
	for i := range b.Entries {
		byKind[b.Entries[i].Move.Kind()]++
	}
	for kind, moves := range byKind {
		if moves > 0 {
			m.moves.WithLabelValues(chain.Kind(kind).String()).Add(float64(moves))
		}
	}
	m.payouts.Add(float64(len(b.Outcome.Payouts)))
	if !b.Tick {
		m.ticklessBlocks.Inc()
	}
}

func (m *metrics) refused(reason chain.Reason) {
	if reason != chain.OK {
		m.refusals.WithLabelValues(reason.String()).Inc()
	}
}

// scrape shows how the replica stands.
func (r *Replica) scrape(s *scrape.Readings) {
	r.applied.Look(func(l *ledger.Ledger) {
		scrapeLedger(s, l)
		scrapeEachSeat(s, l, r.seats.Validators())
	})
	scrapeConsensus(s, r.member.Status())
	scrapeDisk(s, r.disk())
	s.Flag("references_blocked", "Whether lost blocks keep it from taking any move with a new reference.", r.references.Blocked())
	scrapeSeats(s, &r.seats.Counts)
	if r.seats.Probes != nil {
		link := r.seats.Probes.Verdict()
		s.Gauge("probe_pace", "The share of its usual speed at which the probes let this replica's rounds run.", link.Pace)
		s.Gauge("probed_peers", "The other replicas that echo this one's probes.", float64(link.Sound))
	}
	r.room.Scrape(s)
	r.queries.ScrapeLimit(s)
	r.witnesses.Scrape(s)
	s.Gauge("block_age_seconds", "Time since a block was applied.", r.applied.BlockAge().Seconds())
	s.Gauge("state_parts_lacking", "Parts of the recorded states that this replica's disk lacks.", float64(len(r.supply.Store().Unsaved())))
	s.Gauge("linked_peers", "The other replicas with which this one has a link for heads and parts.", float64(r.links.Linked()))
	s.Counter("link_flooded_bytes", "Bytes of heads, calls, reports and moves that came on the links.", float64(r.links.Received()))
	s.Counter("link_fetched_bytes", "Bytes of parts that came on the links.", float64(r.links.Fetched()))
	s.Flag("serving", "1 while the replica is in touch with a leader, and can forward moves to it.", r.intake.Ready() == nil)
	s.Flag("payouts_stopped", "1 while withdrawals cannot be paid, as far as this replica knows.", r.queries.Stoppage().Why != "")
	s.Flag("leader_unfit", "1 while the replica leads, and too few followers can report to it, forward to it or answer it.", r.member.Unfit() != nil || r.seats.Unfit() != nil)
	s.Gauge("waiting_moves", "Moves taken from clients and not yet answered.", float64(r.intake.Waiting()))
	s.Gauge("followed_withdrawals", "Open calls of FollowWithdrawal.", float64(r.queries.HeldCalls()))
	s.Gauge("followers", "Open streams of blocks.", float64(r.queries.Streams()))
}

func scrapeLedger(s *scrape.Readings, l *ledger.Ledger) {
	s.Gauge("height", "The last block applied.", float64(l.Height()))
	s.Gauge("open_epoch", "The epoch whose inbox is open.", float64(l.OpenEpoch()))
	s.Gauge("confirmed_epoch", "The last epoch confirmed.", float64(l.ConfirmedEpoch()))
	s.Gauge("recorded_epoch", "The newest epoch whose end state a majority of the replicas has stored.", float64(l.RecordedEpoch()))
	s.Flag("record_due", "1 while a state could be recorded, if a majority of the replicas held it.", l.RecordDue())
	s.Gauge("escrow_cents", "The money that backs Kestrel's balances.", float64(l.Totals().Escrow))
	s.Gauge("escrow_shortfall_cents", "What the escrow lacks to pay its debts, or a confirmed epoch.", float64(l.Lacking()))
	s.Gauge("debts", "The withdrawals and refunds that the escrow of dollars owes, and could not pay.", float64(len(l.Debts())))
	s.Gauge("debts_cents", "Their sum.", float64(l.DebtSum()))
	short := 0
	for asset := 1; asset < l.Assets(); asset++ {
		if l.LackingOf(chain.AssetNumber(asset)) > 0 {
			short++
		}
	}
	s.Gauge("short_assets", "The other assets than dollars whose escrows cannot pay their debts.", float64(short))
	s.Gauge("seats", "The seats that are taken.", float64(len(l.Seats())))
	claims := 0
	if g := l.Game(); g != nil {
		claims = len(g.Claims())
	}
	s.Gauge("claims", "The claims in the game being played.", float64(claims))
	s.Gauge("payout_wait_blocks", "Blocks since the close of the oldest epoch that is still to be confirmed or paid.", float64(forecast.LongestWait(l)))
	s.Gauge("payout_promise_blocks", "The wait within which promise 2 says that an epoch is paid.", float64(forecast.Promise(l.Played())))
}

func scrapeConsensus(s *scrape.Readings, status consensus.Status) {
	connected := slices.DeleteFunc(slices.Clone(status.Peers), func(p consensus.PeerStatus) bool { return !p.Connected })
	s.Gauge("peers_connected", "The other replicas that this one can reach.", float64(len(connected)))
	s.Gauge("term", "The Raft term.", float64(status.Term))
	s.Flag("gate_open", "1 once the boot gate has opened.", status.Open)
	s.Flag("leading", "1 while this replica leads.", status.Leading)
	s.Flag("disk_hangs", "1 while a call to the disk is overdue.", status.Hang != nil)
}

func scrapeDisk(s *scrape.Readings, disk *api.Disk) {
	s.Counter("damage", "Damaged files and blocks that were found.", float64(disk.DamageFound))
	s.Counter("fetched_blocks", "Blocks that the archive took from peers.", float64(disk.BlocksFetched))
	s.Counter("scrubs", "Times that every block was read and checked.", float64(disk.Scrubs))
	s.Gauge("lacking_blocks", "Blocks that are still to be fetched or indexed.", float64(disk.BlocksLacking))
	s.Gauge("floor", "The oldest block from which the replica holds every one.", float64(disk.Floor))
	var inGaps uint64
	for _, gap := range disk.Gaps {
		inGaps += gap.Last + 1 - gap.First
	}
	s.Gauge("gap_blocks", "Blocks within its retention that no replica could supply.", float64(inGaps))
	s.Flag("disk_lost", "1 while the replica counts as a lost disk.", disk.Lost)
}

func scrapeSeats(s *scrape.Readings, c *seatport.Counts) {
	s.Counter("seat_read_bytes", "Bytes read at the seats' port.", float64(c.BytesIn.Load()))
	s.Counter("seat_sent_bytes", "Bytes sent at the seats' port.", float64(c.BytesOut.Load()))
	s.Counter("seat_resets", "Seats' connections that were reset for breaking a rule.", float64(c.Resets.Load()))
	s.Counter("seat_refusals", "Calls at the seats' port that were not admitted.", float64(c.Refused.Load()))
	s.Counter("seat_jams", "Times that the link was found jammed, so that a round lost time or made no tick.", float64(c.Jams.Load()))
	s.Counter("seat_loop_seconds", "Time for which the seats' loop has worked.", time.Duration(c.SweepTime.Load()).Seconds())
	s.Flag("seat_flows_full", "1 while a firewall that tracks the seats' port has no room for a new connection.", c.TableFull.Load())
	s.Gauge("seats_connected", "Seats' playing connections to this replica.", float64(c.Playing.Load()))
}
