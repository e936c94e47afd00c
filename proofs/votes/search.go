package main

import "fmt"

// search visits every state of a model. Each comes with a cost, of which more is never better, so it keeps only the highest.
type search[S comparable] struct {
	costs   map[S]cost[S]
	queues  [][]S // These states are yet to be visited, by their costs.
	failure string
	from    S // This state's successors are being added.
}

type cost[S any] struct {
	from  S
	units uint32
}

type result struct {
	failure string
	states  int
	most    uint64 // the highest cost
	steps   string // the last before a failure
}

func (x *search[S]) add(s S, units uint64) {
	if old, seen := x.costs[s]; seen && uint64(old.units) >= units {
		return
	}
	x.costs[s] = cost[S]{x.from, uint32(units)}
	for uint64(len(x.queues)) <= units {
		x.queues = append(x.queues, nil)
	}
	x.queues[units] = append(x.queues[units], s)
}

// run takes the dearest state first, so that a failure is soon found, and few states are visited at a cost that later rises.
func (x *search[S]) run(first S, successors func(S, uint64)) (r result) {
	x.costs = map[S]cost[S]{}
	for x.add(first, 0); len(x.queues) > 0 && x.failure == ""; {
		units := len(x.queues) - 1
		if len(x.queues[units]) == 0 {
			x.queues = x.queues[:units]
			continue
		}
		x.from, x.queues[units] = x.queues[units][0], x.queues[units][1:]
		if int(x.costs[x.from].units) == units {
			r.most = max(r.most, uint64(units))
			successors(x.from, uint64(units))
		}
	}
	for s, n := x.from, 0; x.failure != "" && s != first && n < 80; s, n = x.costs[s].from, n+1 {
		r.steps = fmt.Sprintf("      %3d %+v\n", x.costs[s].units, s) + r.steps
	}
	r.failure, r.states = x.failure, len(x.costs)
	return r
}
