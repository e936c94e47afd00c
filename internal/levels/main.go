// Command levels fights one flood twice: under our single level, and under
// two-level BoLD with state roots for leaves. journal/levels.md has the results.
//
// The guest, the trace, the hashing and the judging are real. Time is not: the
// defender gets one block time of real work for each block, and a block is made
// as soon as that work is done. Only work on the history counts as the
// defender's. Walking the graph, which is alike in both designs, does not.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"log"
	"os"

	"github.com/kestrel-bridge/kestrel/internal/bench"
)

func main() {
	var f flood
	var w bench.Workload
	levels := flag.Int("levels", 2, "1 or 2")
	flag.IntVar(&w.Bits, "bits", 32, "the history has 2^bits leaves")
	flag.IntVar(&w.Accounts, "accounts", 3_000_000, "funded accounts")
	flag.Uint64Var(&w.Seed, "seed", 1, "seed of the epoch and the lies")
	flag.BoolVar(&w.Worst, "worst", false, "use the epoch that costs the most to hash")
	flag.IntVar(&f.lies, "lies", 2400, "false claims, each wrong from a uniform step")
	flag.IntVar(&f.cores, "cores", 8, "the defender's cores")
	flag.IntVar(&f.wipeGames, "wipe", 500, "wipe the defender when this many of its nodes are due")
	flag.Uint64Var(&f.wipeWidth, "wipe-width", 1<<32, "count only nodes of at most this many leaves")
	flag.Parse()

	r, err := f.run(context.Background(), w, *levels)
	if err == nil {
		err = json.NewEncoder(os.Stdout).Encode(r)
	}
	if err != nil {
		log.Fatal(err)
	}
}
