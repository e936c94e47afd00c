// Probe is a second witness to the promises. It was written from the documents,
// imports nothing of the bridge, and speaks to both ports by itself, so
// that a mistake which the client and the checker share cannot hide from it.
//
//	go -C tools build -o ../bin/ ./probe
//	bin/probe -record probe.jsonl -key cluster/treasury.key -replicas A,B,C,D,E -watchers V -for 10m
//	bin/probe -record probe.jsonl
//
// With -replicas it plays a few users, sends each of their moves to two
// replicas at once, reads from every node, and records each call. In either
// form it then judges the record, and exits 0 only if every promise held.
package main

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"time"
)

func main() {
	path := flag.String("record", "probe.jsonl", "the record, a line of JSON for each call")
	key := flag.String("key", "", "a key with money on the ledger and in Kestrel")
	replicas := flag.String("replicas", "", "the replicas' addresses; without them the record is only judged")
	doors := flag.String("doors", "", "their ports for seats; by default, 300 higher")
	watchers := flag.String("watchers", "", "the addresses of honest watchers")
	users := flag.Int("users", 8, "how many users to play")
	span := flag.Duration("for", time.Minute, "how long to send withdrawals; an interrupt ends that early")
	flag.Parse()

	if *replicas != "" {
		exitOn(play(*path, *key, list(*replicas), list(*doors), list(*watchers), *users, *span))
	}
	calls, err := readRecord(*path)
	exitOn(err)
	v := judge(calls)
	fmt.Print(v)
	if len(v.broken) > 0 {
		os.Exit(1)
	}
}

func list(s string) []string { return strings.FieldsFunc(s, func(r rune) bool { return r == ',' }) }

func exitOn(err error) {
	if err != nil {
		fmt.Fprintln(os.Stderr, "probe:", err)
		os.Exit(2)
	}
}
