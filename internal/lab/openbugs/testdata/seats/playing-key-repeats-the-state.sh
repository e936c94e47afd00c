#!/bin/bash
# 5305. `kestrel playing-key` makes a move although the seat has that key already, and so uses up the hour's free replacement. An owner with an
# empty account then cannot replace the key. The control leaves the first command out.
. "$(dirname "$0")/lib.sh"
found --set block_time=400ms --owner-funds 0.00
key=$(ask 7401 Ledger/Seats '{}' | jq -er '.seats[0].playing_key') || verdict 2 "no seat"
[ "${1:-}" = control ] || echo "naming the key that it has: $("$K" playing-key "$key" --key cluster/owner1.key --json 2>/dev/null </dev/null)"
"$K" playing-key "$("$K" key new other.key | head -1)" --key cluster/owner1.key </dev/null >second.log 2>&1 && verdict 0 "RIGHT: the first replacement is free"
grep -q no_funds second.log || verdict 2 "$(cat second.log)"
verdict 1 "FAULT: the first real replacement fails: $(grep no_funds second.log)"
