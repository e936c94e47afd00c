package receipt

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
)

// mostRuns bounds a receipt's size, at about 13 kB. A receipt from before so many outages cannot be checked against a new one.
const mostRuns = 256

// StateHistory adds to a statement the block on which its fact rests, and the history that the ledger has now.
// It leaves the last run open, so that replicas which are asked at different heights sign the same text.
func StateHistory(statement map[string]string, height, unixMillis uint64, history api.Lineage) {
	history = slices.Clone(history[max(len(history)-mostRuns, 0):])
	if last := len(history) - 1; last >= 0 {
		history[last].Last, history[last].Ended = 0, 0
	}
	statement["block_height"], statement["block_time"] = strconv.FormatUint(height, 10), strconv.FormatUint(unixMillis, 10)
	statement["history"] = history.String()
}

// historyOf is empty for a statement of an earlier release. Its last run has no end.
func historyOf(statement map[string]string) api.Lineage {
	history, _ := api.ParseLineage(statement["history"]) // The replicas wrote it.
	if last := len(history) - 1; last >= 0 {
		history[last].Last, history[last].Ended = math.MaxUint64, math.MaxUint64
	}
	return history
}

// toldEra is the newest era that began with a restore of which the replicas were told. It outdates every earlier receipt.
// An era that the witnesses called for does not, so there the history decides.
func toldEra(statement map[string]string) uint64 {
	history := historyOf(statement)
	if len(history) == 0 || history[len(history)-1].Outages&api.FoundByWitnesses == 0 {
		return number(statement["era"])
	}
	for _, run := range slices.Backward(history) {
		if run.Outages&api.FoundByWitnesses == 0 {
			return run.Outages >> api.OutageBits
		}
	}
	return 0
}

// checkHistory returns nil if no restore had undone a statement's block by the time that a recent one was signed.
func checkHistory(statement, recent map[string]string) error {
	own, now := historyOf(statement), historyOf(recent)
	if len(now) == 0 {
		return fmt.Errorf("%w, since the recent receipt names no history; get a new one", ErrCannotTell)
	}
	var standing api.Standing
	if len(own) == 0 {
		standing = standingOfUnnamed(statement, now)
	} else {
		standing = standingOfNamed(statement, own, now, number(recent["era"]))
	}
	switch standing {
	case api.Stands:
		return nil
	case api.Lost:
		return ErrRestored
	default:
		return fmt.Errorf("%w: most replicas have been down since before its block, and the two receipts do not say "+
			"which history it is of; ask for both again", ErrCannotTell)
	}
}

// standingOfNamed is for a statement that has its own history.
func standingOfNamed(statement map[string]string, own, now api.Lineage, eraNow uint64) api.Standing {
	// It may be the later of the two. Its history then goes on from the other's last run, which has ended since.
	ownLast, last := own[len(own)-1], now[len(now)-1]
	if ownLast.First > last.First && own.Has(api.BlockName{Height: last.First, BlockTag: api.BlockTag{Time: last.Began}}) == api.Stands {
		return api.Stands
	}
	block := api.BlockName{Height: number(statement["block_height"]), BlockTag: api.BlockTag{Time: number(statement["block_time"])}}
	if run := own.RunAt(block.Height); run.First == 1 || run != own[0] {
		block.Began = run.Began
	}
	// An era alone does not show which of the two is later, since old images bring back an old era.
	switch standing, later := now.Has(block), ownLast.Began > last.Began; {
	case later && number(statement["era"]) > eraNow:
		return api.Stands
	case later && standing == api.Lost && number(statement["era"]) == eraNow:
		return api.Unknown // By the clocks, it is the other whose history has been lost.
	default:
		return standing
	}
}

// standingOfUnnamed is for a statement of an earlier release. That has a block's height, and for a move its time to the second.
func standingOfUnnamed(statement map[string]string, now api.Lineage) api.Standing {
	for _, event := range []string{"refunded", "paid", "saved"} {
		second, err := time.Parse(time.RFC3339, statement[event+"_time"])
		if err != nil {
			continue
		}
		height, from := number(statement[event+"_height"]), uint64(second.UnixMilli())
		at := func(unixMillis uint64) api.Standing {
			return now.Has(api.BlockName{Height: height, BlockTag: api.BlockTag{Time: unixMillis}})
		}
		// The block was made at some time in that second, which may also hold the start or the end of its height's run.
		began := min(max(now.RunAt(height).Began, from), from+999)
		if all := at(from); all == at(began) && all == at(from+999) {
			return all
		}
		return now.Has(api.BlockName{Height: height})
	}
	if height := cmp.Or(statement["expiry"], statement["closed_height"]); height != "" {
		return now.Has(api.BlockName{Height: number(height)})
	}
	return api.Unknown
}

func number(text string) uint64 {
	n, _ := strconv.ParseUint(text, 10, 64) // The replicas wrote it.
	return n
}
