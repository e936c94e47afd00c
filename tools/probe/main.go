// Probe is a second witness to the promises. It was written from the documents,
// imports nothing of the bridge, and signs its own moves, so that a mistake
// which the client and the checker share cannot hide from it.
//
//	go -C tools build -o ../bin/ ./probe
//	bin/probe -record probe.jsonl -key cluster/treasury.key -ca cluster/genesis/ca.pem \
//		-replicas A,B,C,D,E -watchers W -providers P -for 10m
//	bin/probe -record probe.jsonl -outages outages.txt
//
// With -replicas it plays a few users, sends each of their orders to two replicas
// at once and at two prices, reads from every node, and records each call. In either
// form it then judges the record, and exits 0 only if every promise held.
package main

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"time"
)

// A plan says whom the probe calls, and for how long.
type plan struct {
	record, key, ca               string
	replicas, watchers, providers []string
	users                         int
	span                          time.Duration
}

func main() {
	var p plan
	flag.StringVar(&p.record, "record", "probe.jsonl", "the record, a line of JSON for each call")
	flag.StringVar(&p.key, "key", "", "a key with money on the ledger and in Kestrel")
	// -ca, -replicas, -watchers, -providers and -outages describe the cluster and its faults, so they have no defaults. Give each that
	// the cluster has, to check the promises about it. No gain was measured, and no journal entry covers these flags.
	flag.StringVar(&p.ca, "ca", "", "the certificate that vouches for the nodes; without it they are called in the clear")
	flag.Func("replicas", "the replicas' addresses; without them the record is only judged", list(&p.replicas))
	flag.Func("watchers", "the addresses of honest watchers", list(&p.watchers))
	flag.Func("providers", "the addresses of honest providers", list(&p.providers))
	flag.IntVar(&p.users, "users", 8, "how many users to play")
	flag.DurationVar(&p.span, "for", time.Minute, "how long to send withdrawals; an interrupt ends that early")
	outagesPath := flag.String("outages", "", "a file of the times that the promise in seconds leaves out, each as two Unix times on a line")
	flag.Parse()

	if len(p.replicas) > 0 {
		exitOn(play(p))
	}
	calls, err := readRecord(p.record)
	exitOn(err)
	outages, err := readOutages(*outagesPath)
	exitOn(err)
	v := judge(calls, outages)
	fmt.Print(v)
	if len(v.broken) > 0 {
		os.Exit(1)
	}
}

func list(into *[]string) func(string) error {
	return func(s string) error {
		*into = strings.Split(s, ",")
		return nil
	}
}

func exitOn(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "probe:", err)
		os.Exit(2)
	}
}
