package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

var stepNames = [steps]string{"a validator hears of it", "has the inbox", "has the end", "the leader holds its vote"}

// quantile is the least value that a share of them do not exceed.
func quantile(values []time.Duration, share float64) time.Duration {
	return slices.Sorted(slices.Values(values))[max(int(math.Ceil(share*float64(len(values))))-1, 0)]
}

func each[T any](list []T, of func(T) time.Duration) (values []time.Duration) {
	for _, item := range list {
		values = append(values, of(item))
	}
	return values
}

// typicalAndWorst is in milliseconds, over the epochs.
func typicalAndWorst(epochs []epoch, of func(epoch) time.Duration) string {
	values := each(epochs, of)
	return fmt.Sprintf("%d (%d)", quantile(values, 0.5).Milliseconds(), slices.Max(values).Milliseconds())
}

// took is the length of one step. The first begins when the closing block is built, so by a head it includes the commit.
func (e epoch) took(w work, step int) time.Duration {
	if step == heard {
		return w.at[heard].Time.Sub(e.closing.cut().Add(e.closing.Build))
	}
	return w.at[step].Time.Sub(w.at[step-1].Time)
}

// split parts the validators into the first nine tenths to have voted, and the rest.
func (e epoch) split() (early, late []work) {
	byVote := slices.SortedFunc(slices.Values(e.works), func(a, b work) int { return a.at[voted].Time.Compare(b.at[voted].Time) })
	n := int(math.Ceil(0.9 * float64(len(byVote))))
	return byVote[:n], byVote[n:]
}

func report(epochs []epoch) string {
	paid, missing := map[int]int{}, 0
	for _, e := range epochs {
		missing += e.missing
		paid[e.blocks]++
	}
	return fmt.Sprintf("%d epochs, of which %d were paid in the block that closed them, and %d in the next. %d votes are missing.\n\n", len(epochs), paid[0], paid[1], missing) +
		finishes(epochs) + "\n" + causes(epochs)
}

// finishes tells when each phase was over.
func finishes(epochs []epoch) string {
	var b strings.Builder
	b.WriteString("| ms after the closing block is cut: the median epoch (the worst) | half | 90% | last |\n|---|---|---|---|\n")
	leaders := func(name string, at func(epoch) time.Time) {
		fmt.Fprintf(&b, "| %s | | | %s |\n", name, typicalAndWorst(epochs, func(e epoch) time.Duration { return at(e).Sub(e.closing.cut()) }))
	}
	leaders("it is built", func(e epoch) time.Time { return e.closing.cut().Add(e.closing.Build) })
	leaders("the leader waits for its offer no more", func(e epoch) time.Time { return e.closing.Time.Add(-e.closing.Commit) })
	leaders("it is committed and applied", func(e epoch) time.Time { return e.closing.Time })
	validators := func(name string, at func(work) line) {
		b.WriteString("| " + name + " |")
		for _, share := range []float64{0.5, 0.9, 1} {
			fmt.Fprintf(&b, " %s |", typicalAndWorst(epochs, func(e epoch) time.Duration {
				return quantile(each(e.works, func(w work) time.Duration { return at(w).Time.Sub(e.closing.cut()) }), share)
			}))
		}
		b.WriteString("\n")
	}
	for step, name := range stepNames {
		validators(name, func(w work) line { return w.at[step] })
	}
	validators("has the history too, if it makes one", func(w work) line { return cmp.Or(w.history, w.at[executed]) })
	leaders("the paying block is cut", func(e epoch) time.Time { return e.paying.cut() })
	leaders("it is committed and applied", func(e epoch) time.Time { return e.paying.Time })
	return b.String()
}

// means adds up the steps of some validators.
type means struct {
	count     int
	took, cpu [steps]time.Duration
}

func (m *means) add(e epoch, works []work) {
	for _, w := range works {
		m.count++
		for step := range steps {
			m.took[step] += e.took(w, step)
		}
		for _, step := range []int{fetched, executed} {
			m.cpu[step] += w.at[step].CPU - w.at[step-1].CPU
		}
	}
}

func (m *means) cells(step int) string {
	mean := func(sum time.Duration) string {
		return fmt.Sprintf("%.1f", 1000*sum.Seconds()/float64(max(m.count, 1)))
	}
	if step != fetched && step != executed {
		return mean(m.took[step]) + " |"
	}
	return mean(m.took[step]) + " | " + mean(m.cpu[step])
}

// causes compares the last tenth of the validators with the others.
func causes(epochs []epoch) string {
	var early, late means
	lasts := map[string]int{}
	for _, e := range epochs {
		first, rest := e.split()
		early.add(e, first)
		late.add(e, rest)
		if len(rest) > 0 {
			lasts[rest[len(rest)-1].name]++
		}
	}
	var b strings.Builder
	b.WriteString("| mean ms of each step | the first 90% | their processor time | the last 10% | their processor time |\n|---|---|---|---|---|\n")
	for step, name := range stepNames {
		fmt.Fprintf(&b, "| %s | %s | %s |\n", name, early.cells(step), late.cells(step))
	}
	names := slices.SortedFunc(maps.Keys(lasts), func(a, b string) int { return cmp.Or(lasts[b]-lasts[a], cmp.Compare(a, b)) })
	fmt.Fprintf(&b, "\n%d validators were ever the very last.\n", len(names))
	for _, name := range names[:min(len(names), 3)] {
		fmt.Fprintf(&b, "- %s was in %d epochs.\n", name, lasts[name])
	}
	return b.String()
}
