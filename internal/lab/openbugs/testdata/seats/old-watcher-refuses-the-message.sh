#!/bin/bash
# Bug 5481. A watcher of the last release, whose program is OLD, is passed an upgraded ledger's message in JSON.
# With "control" the watcher is upgraded too.
. "$(dirname "$0")/lib.sh"
new=$K K=${OLD:?name the program of the last release in OLD}
found --set block_time=200ms
K=$new
for n in 1 2 3 4 5; do
	stop "replica$n"; start "replica$n"
	within 60 ready "740$n" || verdict 2 "replica $n did not come back"
done
[ "${1:-}" != control ] || { stop watcher1; start watcher1; }
within 60 ready 7901 || verdict 2 "the watcher is not ready"
id=$("$K" transfer "$("$K" key show "$KESTREL_KEY")" 5 --json </dev/null | jq -er .id) || verdict 2 "no transfer was made"
answer=$(ask 7901 Watcher/Verdict "$(ask 7401 Ledger/Move "{\"id\": \"$id\"}" | jq .move.message)")
jq -e .accepted <<<"$answer" >/dev/null && verdict 0 "the watcher gave its verdict"
[[ $answer == *"unknown field"* ]] && verdict 1 "the watcher refuses the ledger's own message: $answer"
verdict 2 "$answer"
