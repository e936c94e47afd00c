// Timeline shows where the time goes between the block that closes an epoch and the block that pays it, on a chain with votes.
// It reads the logs of replicas and validators that ran with --log-level debug --log-format json, on machines whose clocks agree.
// Each file is one process. It prints Markdown.
//
//	go run -C tools ./timeline [-from EPOCH] [-to EPOCH] LOG...
package main

import (
	"flag"
	"fmt"
	"math"
	"os"
)

func main() {
	from := flag.Uint64("from", 1, "the first epoch to count")
	to := flag.Uint64("to", math.MaxUint64, "the last epoch to count")
	flag.Parse()
	if err := run(flag.Args(), *from, *to); err != nil {
		fmt.Fprintln(os.Stderr, "timeline:", err)
		os.Exit(1)
	}
}

func run(files []string, from, to uint64) error {
	var logs []process
	for _, name := range files {
		text, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		logs = append(logs, readLog(name, text))
	}
	offered, committed := epochsOf(logs, byOffer, from, to), epochsOf(logs, byHead, from, to)
	if len(offered)+len(committed) == 0 {
		return fmt.Errorf("the %d logs show no epoch from its close to its payout; they need --log-level debug --log-format json", len(logs))
	}
	if len(offered) > 0 {
		fmt.Print("## Votes on offers\n\n", report(offered), "\n")
	}
	if len(committed) > 0 {
		fmt.Print("## Votes on committed epochs\n\n", report(committed))
	}
	return nil
}
