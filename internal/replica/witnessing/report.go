package witnessing

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/scrape"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

const reportPath = "/witnessing/1"

// report is what a leader knows of the witnesses. It is no part of the ledger, so that no block need wait for it or carry it.
type report struct {
	// Witnessed is a block's height in the history of this incarnation, and in no other.
	Incarnation chain.Hash     `json:"incarnation"`
	Witnessed   uint64         `json:"witnessed"`
	Witnesses   []witnessState `json:"witnesses"`
}

type witnessState struct {
	Name   string    `json:"name"`
	Key    chain.Key `json:"key"`
	Height uint64    `json:"height"`
	Why    string    `json:"why"` // It is empty if the witness follows the ledger.
}

// take keeps the highest witnessed block of an incarnation, since a new leader has yet to hear from anyone.
func (r *report) take(next report) {
	if next.Incarnation == r.Incarnation {
		next.Witnessed = max(next.Witnessed, r.Witnessed)
	}
	*r = next
}

var reasons = map[relation]string{
	0:        "it has not answered",
	empty:    "it is empty, and waits for a quorum of the others",
	conflict: "it holds a block that the ledger lacks",
	unknown:  "its head is older than the leader's blocks, and waits for a quorum of the others",
}

// publish makes the report, once the term has a block.
func (t *Term) publish() {
	t.mu.Lock()
	defer t.mu.Unlock()
	n, _ := t.rounds.Get()
	if n.Empty() {
		return
	}
	list, _ := t.list.Get()
	next, members := report{Incarnation: chain.Hash(n.Incarnation), Witnessed: Heard{replies: t.replies}.witnessed(n.standing)}, list.Members()
	for _, m := range members {
		if !counts(m, list, n.Stage) {
			continue
		}
		r := t.replies[m.Key]
		state := witnessState{Name: m.Name, Key: m.Key, Why: reasons[r.relation]}
		if r.relation == inLog {
			state.Height = r.Height
		}
		if t.faults[m.Key] != nil { // The error may name its address, which is not for the public.
			state.Why = "it does not answer"
		}
		next.Witnesses = append(next.Witnesses, state)
	}
	for _, key := range slices.Concat(n.Stage.List.Keys, n.Stage.List.Previous) {
		if n.Stage.Names(key) && !slices.ContainsFunc(next.Witnesses, func(w witnessState) bool { return w.Key == key }) {
			next.Witnesses = append(next.Witnesses, witnessState{Key: key, Why: "the leader's " + witness.ListFile + " lacks it"})
		}
	}
	t.report.Update(func(r *report) { r.take(next) })
}

// Mount lets the followers fetch the report.
func (s *Service) Mount(peers *http.ServeMux) {
	peers.HandleFunc("GET "+reportPath, func(w http.ResponseWriter, _ *http.Request) {
		r, _ := s.report.Get()
		_ = json.NewEncoder(w).Encode(r) // The follower asks again.
	})
}

// KeepCopyingReport has a follower fetch the leader's report twice in each block.
func (s *Service) KeepCopyingReport(ctx context.Context) error {
	for wait.For(ctx, max(s.BlockTime/2, leastGap)) {
		var wanted bool
		s.Applied.Look(func(l *ledger.Ledger) { wanted = l.Constants().Witnessed() })
		if view, _ := s.Member.View(); wanted && view.Leader != 0 && view.Leader != s.Member.ID() {
			s.copyReport(ctx, view.Leader)
		}
	}
	return nil
}

// copyReport ignores a failure, since an old report only understates what is witnessed.
func (s *Service) copyReport(ctx context.Context, leader consensus.ID) {
	const patience, mostBytes = 2 * time.Second, 64 << 10
	var next report
	err := s.Member.Peers().Get(ctx, leader, reportPath, patience, func(r io.Reader) error {
		return json.NewDecoder(io.LimitReader(r, mostBytes)).Decode(&next)
	})
	if err == nil {
		s.report.Update(func(r *report) { r.take(next) })
	}
}

// Status describes the witnesses of a ledger, whose lock the caller holds. It is nil if that can have none.
func (s *Service) Status(l *ledger.Ledger) *api.Witnessing {
	if !l.Constants().Witnessed() {
		return nil
	}
	r, _ := s.report.Get()
	stage, incarnation := l.WitnessStage(), chain.Hash(l.Incarnation())
	status := &api.Witnessing{
		List: stage.List.Serial, Changing: stage.Joint, WaitTicks: l.WaryTicks(), Firm: l.WaitIsFirm(), Incarnation: incarnation.String(),
		Authority: l.Authority().String(),
	}
	if r.Incarnation == incarnation {
		status.Witnessed = min(r.Witnessed, l.Height())
	}
	for _, w := range r.Witnesses {
		status.Witnesses = append(status.Witnesses, &api.Witness{Name: w.Name, Key: w.Key.String(), Height: w.Height, Why: w.Why})
	}
	return status
}

// Scrape shows nothing for a ledger that can have no witnesses.
func (s *Service) Scrape(to *scrape.Readings) {
	var status *api.Witnessing
	height := s.Applied.Look(func(l *ledger.Ledger) { status = s.Status(l) })
	if status == nil {
		return
	}
	astray := slices.DeleteFunc(status.Witnesses, func(w *api.Witness) bool { return w.Why == "" })
	to.Gauge("unwitnessed_blocks", "The newest blocks, which old images of the replicas could undo unnoticed.", float64(height-status.Witnessed))
	to.Gauge("witnesses_astray", "Witnesses that do not follow the ledger.", float64(len(astray)))
	to.Gauge("wait_ticks", "What is left of the wait after an outage or a restore.", float64(status.WaitTicks))
	to.Flag("wait_firm", "1 while the ledger waits because it has been restored.", status.Firm)
}
