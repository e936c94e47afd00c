package replica

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/seatport"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

const metricPrefix = "kestrel_ledger_"

type metrics struct {
	registry *prometheus.Registry

	moves, refusals         *prometheus.CounterVec
	ticklessBlocks, payouts prometheus.Counter
	poolMoves               prometheus.Gauge

	delaySeconds, buildSeconds, commitSeconds, applySeconds, answerSeconds prometheus.Histogram
}

func newMetrics() *metrics {
	registry := daemon.NewRegistry()
	with := promauto.With(registry)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: metricPrefix + name + "_total", Help: help}
	}
	seconds := func(name, help string) prometheus.Histogram {
		return with.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + name + "_seconds", Help: help,
			Buckets: []float64{.001, .005, .01, .025, .05, .1, .25, .5, 1, 2, 2.5, 5, 10},
		})
	}
	return &metrics{
		registry:       registry,
		moves:          with.NewCounterVec(counter("moves", "Moves in the blocks applied."), []string{"kind"}),
		refusals:       with.NewCounterVec(counter("refusals", "Moves and envelopes refused to this replica's clients."), []string{"reason"}),
		ticklessBlocks: with.NewCounter(counter("tickless_blocks", "Blocks applied that were not ticks.")),
		payouts:        with.NewCounter(counter("payouts", "Withdrawals settled in the blocks applied.")),
		poolMoves:      with.NewGauge(prometheus.GaugeOpts{Name: metricPrefix + "pool_moves", Help: "Moves that the leader's last block left waiting."}),

		delaySeconds:  seconds("seat_delay", "Time for which a block that was due waited for its round to end."),
		buildSeconds:  seconds("build", "Time that the leader took to build a block."),
		commitSeconds: seconds("commit", "Time from proposing a block until it was committed and applied."),
		applySeconds:  seconds("apply", "Time taken to execute and archive a block."),
		answerSeconds: seconds("answer", "Time from a submission until its answer."),
	}
}

func (m *metrics) applied(b *chain.Block, took time.Duration) {
	m.applySeconds.Observe(took.Seconds())
	for _, e := range b.Entries {
		m.moves.WithLabelValues(e.Move.Kind().String()).Inc()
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

// watch adds the gauges that are read off a replica when it is scraped.
func (m *metrics) watch(r *Replica) {
	r.public.Register(m.registry)
	gauge := func(name, help string, value func() float64) {
		promauto.With(m.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, value)
	}
	ofLedger := func(name, help string, value func(*ledger.Ledger) uint64) {
		gauge(name, help, func() float64 {
			r.state.mu.RLock()
			defer r.state.mu.RUnlock()
			return float64(value(r.state.ledger))
		})
	}
	ofMember := func(name, help string, value func(consensus.Status) uint64) {
		gauge(name, help, func() float64 { return float64(value(r.member.Status())) })
	}
	ofLedger("height", "The last block applied.", (*ledger.Ledger).Height)
	ofLedger("open_epoch", "The epoch whose inbox is open.", (*ledger.Ledger).OpenEpoch)
	ofLedger("confirmed_epoch", "The last epoch confirmed.", (*ledger.Ledger).ConfirmedEpoch)
	ofLedger("recorded_epoch", "The newest epoch whose end state a majority of the replicas has stored.", (*ledger.Ledger).RecordedEpoch)
	ofLedger("escrow_cents", "The money that backs Kestrel's balances.", func(l *ledger.Ledger) uint64 { return l.Totals().Escrow })
	ofLedger("escrow_shortfall_cents", "What the escrow lacks to pay a confirmed epoch.", (*ledger.Ledger).Shortfall)
	ofLedger("seats", "The seats that are taken.", func(l *ledger.Ledger) uint64 { return uint64(len(l.Seats())) })
	ofLedger("claims", "The claims in the game being played.", func(l *ledger.Ledger) uint64 { return uint64(newPayoutForecast(l).claims) })
	ofLedger("payout_wait_blocks", "Blocks since the close of the oldest epoch that is still to be confirmed or paid.", longestWait)
	ofLedger("payout_promise_blocks", "The wait within which promise 2 says that an epoch is paid.", func(l *ledger.Ledger) uint64 { return promise(l.Constants()) })
	ofMember("gate_open", "1 once the boot gate has opened.", func(s consensus.Status) uint64 { return oneIf(s.Open) })
	ofMember("leading", "1 while this replica leads.", func(s consensus.Status) uint64 { return oneIf(s.Leading) })
	ofMember("disk_hangs", "1 while a call to the disk is overdue.", func(s consensus.Status) uint64 { return oneIf(s.Hang != nil) })
	ofMember("term", "The Raft term.", func(s consensus.Status) uint64 { return s.Term })
	ofMember("peers_connected", "The other replicas that this one can reach.", func(s consensus.Status) (n uint64) {
		for _, p := range s.Peers {
			n += oneIf(p.Connected)
		}
		return n
	})
	counter := func(name, help string, value func(*api.Disk) uint64) {
		options := prometheus.CounterOpts{Name: metricPrefix + name + "_total", Help: help}
		promauto.With(m.registry).NewCounterFunc(options, func() float64 { return float64(value(r.disk())) })
	}
	counter("damage", "Damaged files and blocks that were found.", (*api.Disk).GetDamageFound)
	counter("fetched_blocks", "Blocks that the archive took from peers.", (*api.Disk).GetBlocksFetched)
	counter("scrubs", "Times that every block was read and checked.", (*api.Disk).GetScrubs)
	gauge("lacking_blocks", "Blocks that are still to be fetched or indexed.", func() float64 { return float64(r.disk().BlocksLacking) })
	gauge("floor", "The oldest block that the replica keeps.", func() float64 { return float64(r.state.archive.Floor()) })
	gauge("disk_lost", "1 while the replica counts as a lost disk.", func() float64 { return float64(oneIf(r.disk().Lost)) })
	gauge("state_parts_lacking", "Parts of the recorded states that this replica lacks.", func() float64 { return float64(len(r.kept.store.Lacking(true))) })
	gauge("serving", "1 while the replica is in touch with a leader.", func() float64 { return float64(oneIf(r.ready() == nil)) })
	gauge("waiting_moves", "Moves taken from clients and not yet answered.", func() float64 { return float64(r.waiting.Load()) })
	m.watchSeats(&r.seats.Counts)
	gauge("followers", "Open streams of blocks.", func() float64 { return float64(r.streams.Load()) })
	gauge("block_age_seconds", "Time since a block was applied.", func() float64 {
		h, _ := r.state.head.Get()
		return time.Since(h.appliedAt).Seconds()
	})
}

// keepMeasuringSpace asks the disk apart from any scrape, since the call may hang.
func (m *metrics) keepMeasuringSpace(ctx context.Context, disk vfs.FS, dir string) error {
	const every = 10 * time.Second
	// A vector without labels shows nothing until it is set, so a disk that cannot say does not pass for a full one.
	gauge := func(name, help string) *prometheus.GaugeVec {
		return promauto.With(m.registry).NewGaugeVec(prometheus.GaugeOpts{Name: metricPrefix + name, Help: help}, nil)
	}
	free := gauge("disk_free_bytes", "The room left on the disk that holds the data directory.")
	size := gauge("disk_size_bytes", "The size of that disk.")
	for ; ctx.Err() == nil; wait.For(ctx, every) {
		if usage, err := disk.GetDiskUsage(dir); err == nil {
			free.WithLabelValues().Set(float64(usage.AvailBytes))
			size.WithLabelValues().Set(float64(usage.TotalBytes))
		}
	}
	return nil
}

func (m *metrics) watchSeats(c *seatport.Counts) {
	with := promauto.With(m.registry)
	counter := func(name, help string, value func() float64) {
		with.NewCounterFunc(prometheus.CounterOpts{Name: metricPrefix + "seat_" + name + "_total", Help: help}, value)
	}
	count := func(n *atomic.Uint64) func() float64 { return func() float64 { return float64(n.Load()) } }
	counter("read_bytes", "Bytes read at the seats' port.", count(&c.BytesIn))
	counter("sent_bytes", "Bytes sent at the seats' port.", count(&c.BytesOut))
	counter("resets", "Seats' connections that were reset for breaking a rule.", count(&c.Resets))
	counter("refusals", "Calls at the seats' port that were not admitted.", count(&c.Refused))
	counter("jams", "Times that the link was found jammed, so that a round made no tick.", count(&c.Jams))
	counter("loop_seconds", "Time for which the seats' loop has worked.", func() float64 { return time.Duration(c.SweepTime.Load()).Seconds() })
	options := prometheus.GaugeOpts{Name: metricPrefix + "seats_connected", Help: "Seats' playing connections to this replica."}
	with.NewGaugeFunc(options, func() float64 { return float64(c.Playing.Load()) })
}

func oneIf(b bool) uint64 {
	if b {
		return 1
	}
	return 0
}
