package echo

import (
	"slices"
	"time"
)

// A queue that gives each flow an equal share lets the probes through a flood, since they need only a megabit a second. A seat needs twenty.
// So some probes go back to back, as a packet train. A train comes back spread out to the rate that one flow can have, and the clock slows in proportion.

const (
	// Of every trainEvery probes, the last trainLength are a train.
	trainEvery, trainLength = 20, 6
	// Pairs have the same share of the probes follow another.
	pairEvery = trainEvery / (trainLength - 1)
	// The newest trainsJudged trains, which are a second's, count by their median.
	trainsJudged = 5
	// soundRate is the bytes a second of a sound path.
	soundRate = 20e6 / 8
)

// inTrain reports whether the next probe is to follow the last at once. A trickle has pairs for its trains, and probes that are rising have none.
func (t *tally) inTrain() bool {
	number := t.first + uint64(len(t.probes))
	if t.trickles() {
		return number%pairEvery == pairEvery-1
	}
	return t.halvings == 0 && number%trainEvery > trainEvery-trainLength
}

func (t *tally) trickles() bool { return t.idle || t.halvings > doublings/2 }

// spread is how much longer each probe of a train took than the one before it.
func (t *tally) spread() time.Duration {
	var spreads []time.Duration
	last := -1 // This is the train's last probe that has an echo.
	for i, p := range slices.Backward(t.probes) {
		if last < 0 && p.echoes > 0 {
			last = i
		}
		if p.follows {
			continue
		}
		if p.echoes > 0 && last > i {
			spreads = append(spreads, (t.probes[last].trip-p.trip)/time.Duration(last-i))
		}
		if last = -1; len(spreads) == trainsJudged {
			break
		}
	}
	if len(spreads) == 0 || len(spreads) <= trainsJudged/2 && !t.trickles() {
		return 0
	}
	slices.Sort(spreads)
	return spreads[(len(spreads)-1)/2]
}

// narrowTrip is the trip that slows the clock to the share of a sound path's rate that one flow has.
// If the replica's own link has less than four times that rate, a quarter of it counts as sound.
func (t *tally) narrowTrip() time.Duration {
	slower := t.spread().Seconds() * min(soundRate, t.linkRate/4) / packetSize
	return min(time.Duration(slower*float64(prompt)), lostAfter)
}
