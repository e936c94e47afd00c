// Package upkeep tells an operator whether a replica may be stopped, and which keys the replicas know of.
//
// A replica that is stopped may never come back, so the question is whether the
// ledger can do without it and without its disk. That depends only on the others.
// Being ready is not enough of them: a replica that was emptied serves and votes
// long before it has the old blocks again. And they must reach each other, since
// replicas that reach only the leader serve just as well until it stops.
package upkeep

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
)

const (
	// callPatience is how long a replica may take over one answer.
	callPatience = 3 * time.Second
	// The others have this many block times, and a callPatience, to store a new block.
	patientBlocks = 3
	pollTime      = 100 * time.Millisecond
)

// Stop is an operator's plan to stop a replica. Replicas count from 1.
type Stop struct {
	Replica uint64
	// Despite lists other replicas that the operator knows to be lost or down, and
	// will do without. A majority must be sound even so.
	Despite []uint64
}

// Advice says whether a Stop is safe. It is true of a moment ago, and of one replica at a time.
type Advice struct {
	Safe bool   `json:"safe"`
	Why  string `json:"why"`
	// Others has each replica but the one asked about, in order.
	Others []Condition `json:"others"`
}

// Condition is how one replica stands. It is sound if it serves, can count towards a tick, has room, has stored a
// block that is newer than the first survey, and holds the recorded states and every block from its floor on.
type Condition struct {
	Replica uint64 `json:"replica"`
	Sound   bool   `json:"sound"`
	Why     string `json:"why"`
}

// Advise asks all the replicas of a client how they stand. It takes a block time or two.
// An error means that the plan names no replica of one chain.
func Advise(ctx context.Context, ledger *client.Client, stop Stop) (Advice, error) {
	answers, failures := survey(ctx, ledger) // The advice says who is silent.
	if len(answers) == 0 {
		advice, err := stop.judge(nil, 0)
		if len(failures) > 0 { // When all are silent the fault is often the caller's, such as a missing --ca.
			advice.Why += fmt.Sprintf(" (at the first address: %v)", failures[0])
		}
		return advice, err
	}
	newest := newestBlock(answers)
	// Whoever stores a newer block holds all that any replica did, and has a disk that still writes.
	deadline := time.Now().Add(callPatience + patientBlocks*time.Duration(answers[0].BlockTimeMs)*time.Millisecond)
	behind := func(a *api.ReplicaResponse) bool { return a.Id != stop.Replica && a.Serving && a.Height <= newest }
	// A replica that has just restarted may serve a moment before all the others have dialled it again.
	// Its probes need that moment too, and the seats need up to three blocks.
	deaf := func(a *api.ReplicaResponse) bool {
		return a.Id != stop.Replica && a.Serving && (a.CannotTick != "" || a.AwaitsSeats)
	}
	unsettled := func() bool {
		return slices.ContainsFunc(answers, behind) || slices.ContainsFunc(answers, deaf) || len(stop.brokenLinks(answers)) > 0
	}
	for unsettled() && time.Now().Before(deadline) && wait.For(ctx, pollTime) {
		answers, _ = survey(ctx, ledger)
	}
	return stop.judge(answers, newest)
}

// newestBlock is the highest block that any of the replicas has. One behind its gate counts only
// if all are, since its disk may be from before an accepted loss, and far ahead of the ledger.
func newestBlock(answers []*api.ReplicaResponse) (newest uint64) {
	anyOpen := slices.ContainsFunc(answers, (*api.ReplicaResponse).GetGateOpen)
	for _, a := range answers {
		if a.GateOpen || !anyOpen {
			newest = max(newest, a.Height)
		}
	}
	return newest
}

// survey asks at every address at once, and returns the answers that came, and for each address why none did.
func survey(ctx context.Context, ledger *client.Client) ([]*api.ReplicaResponse, []error) {
	ctx, cancel := context.WithTimeout(ctx, callPatience)
	defer cancel()
	answers, failures := make([]*api.ReplicaResponse, ledger.Len()), make([]error, ledger.Len())
	var asking sync.WaitGroup
	for i := range answers {
		asking.Go(func() { answers[i], failures[i] = ledger.Pin(i).Replica(ctx) })
	}
	asking.Wait()
	return slices.DeleteFunc(answers, func(a *api.ReplicaResponse) bool { return a == nil }), failures
}

// judge decides from the replicas' answers. Newest is the highest block that any of them had at first.
func (stop Stop) judge(answers []*api.ReplicaResponse, newest uint64) (Advice, error) {
	advice := Advice{Others: []Condition{}}
	if len(answers) == 0 {
		advice.Why = "no replica answers"
		return advice, nil
	}
	replicas := uint64(answers[0].Replicas)
	// Each is counted under its own number, so two addresses of one replica do not pass for two.
	byNumber := map[uint64]*api.ReplicaResponse{}
	for _, a := range answers {
		if a.Chain != answers[0].Chain {
			return advice, fmt.Errorf("the addresses lead to two chains, %s and %s; list the replicas of one", answers[0].Chain, a.Chain)
		}
		byNumber[a.Id] = a
	}
	for _, number := range append([]uint64{stop.Replica}, stop.Despite...) {
		if number < 1 || number > replicas {
			return advice, fmt.Errorf("there is no replica %d; this ledger's are 1 to %d", number, replicas)
		}
	}

	var sound int
	var seated bool
	var awaited []uint64
	for number := uint64(1); number <= replicas; number++ {
		if number == stop.Replica {
			continue
		}
		c := conditionOf(number, byNumber[number], byNumber[stop.Replica], newest)
		advice.Others = append(advice.Others, c)
		switch {
		case slices.Contains(stop.Despite, number): // It is not counted even if it looks sound.
		case c.Sound:
			sound, seated = sound+1, seated || !byNumber[number].NoSeats
		default:
			awaited = append(awaited, number)
		}
	}
	// A majority makes blocks, lets the replica back through its gate, and can lose a minority of disks.
	broken := stop.brokenLinks(answers)
	switch majority := int(replicas/2 + 1); {
	case sound < majority:
		advice.Why = fmt.Sprintf("it would leave %s, and the ledger needs %d", phrase.Count(sound, "sound replica"), majority)
	case len(awaited) > 0:
		advice.Why = fmt.Sprintf("one more failure would then stop the ledger; wait for replica %d, or do without it by giving --despite %[1]d", awaited[0])
	case !seated && byNumber[stop.Replica] != nil && !byNumber[stop.Replica].NoSeats:
		advice.Why = "no validator is connected to any of the others; check their seat_listen, and the validators' seat_ports"
	case len(broken) > 0:
		advice.Why = fmt.Sprintf("replica %d does not reach replica %d, so the others may not make blocks by themselves; "+
			"mend that link, or do without one of the two by giving --despite", broken[0].from, broken[0].to)
	default:
		advice.Safe, advice.Why = true, fmt.Sprintf("%d others make blocks, and each holds every block that it keeps and every recorded state", sound)
		advice.Why += stop.loneHistory(byNumber)
	}
	// That is no reason to refuse, since a restart may be the cure.
	if i := slices.IndexFunc(answers, func(a *api.ReplicaResponse) bool { return a.Unpaid != "" }); i >= 0 {
		advice.Why += "; note that withdrawals cannot be paid just now. " + answers[i].Unpaid
	}
	return advice, nil
}

type link struct{ from, to uint64 }

// brokenLinks lists the links that do not work between replicas that answer, and on which the plan counts.
func (stop Stop) brokenLinks(answers []*api.ReplicaResponse) (broken []link) {
	counted := slices.DeleteFunc(slices.Clone(answers), func(a *api.ReplicaResponse) bool {
		return a.Id == stop.Replica || slices.Contains(stop.Despite, a.Id)
	})
	for _, from := range counted {
		for _, to := range counted {
			if slices.Contains(from.Unreached, to.Id) {
				broken = append(broken, link{from.Id, to.Id})
			}
		}
	}
	return broken
}

// loneHistory warns of the old blocks that no other replica has, since each has its own retention.
// The ledger can do without them, so they are no reason to refuse.
func (stop Stop) loneHistory(byNumber map[uint64]*api.ReplicaResponse) string {
	own, others := byNumber[stop.Replica].GetDisk().GetFloor(), uint64(math.MaxUint64)
	for number, a := range byNumber {
		if number != stop.Replica && !slices.Contains(stop.Despite, number) {
			others = min(others, a.Disk.GetFloor())
		}
	}
	if own == 0 || own >= others {
		return ""
	}
	return fmt.Sprintf("; but it alone keeps blocks %d to %d, so back it up before you empty it", own, others-1)
}

// conditionOf judges one replica. An answer is nil if the replica gave none.
// A handicap that the replica to be stopped shares does not count. That stop makes nothing worse, and may be how it is mended.
func conditionOf(number uint64, a, stopped *api.ReplicaResponse, newest uint64) Condition {
	c := Condition{Replica: number}
	switch {
	case a == nil:
		c.Why = "does not answer at any of the addresses given"
	case !a.Serving:
		c.Why = "is not serving: " + a.Why
	case a.Disk.GetBlocksLacking() > 0:
		c.Why = "still lacks " + phrase.Count(int(a.Disk.BlocksLacking), "block")
	case a.Disk.GetLost():
		c.Why = "still lacks part of a recorded state"
	case a.Height <= newest:
		c.Why = fmt.Sprintf("has not stored block %d", newest+1)
	case a.CannotTick != "" && stopped.GetCannotTick() == "":
		c.Why = "can count towards no tick: " + a.CannotTick
	case a.Disk.GetNearlyFull() && !stopped.GetDisk().GetNearlyFull(), a.Disk.GetFull() && !stopped.GetDisk().GetFull():
		c.Why = "has a nearly full disk"
	case a.AwaitsSeats:
		c.Why = "has just started, and still waits for the validators to call"
	default:
		c.Sound, c.Why = true, "is sound"
	}
	return c
}
