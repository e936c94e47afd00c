#!/bin/bash
# 5300. `kestrel unbond` with no amount asks for a state, and its rerun should exit 0 once the seat is in it. The control reruns `playing-key`, of which the same is promised.
. "$(dirname "$0")/lib.sh"
found --set block_time=400ms
command=(unbond); [ "${1:-}" = control ] && command=(playing-key "$("$K" key new other.key | head -1)")
"$K" "${command[@]}" --key cluster/owner1.key </dev/null >first.log 2>&1 || verdict 2 "the first run failed: $(cat first.log)"
"$K" "${command[@]}" --key cluster/owner1.key </dev/null >second.log 2>&1 && verdict 0 "RIGHT: the rerun exits 0"
verdict 1 "FAULT: the rerun exits $?, with the seat at $(ask 7401 Ledger/Seats '{}' | jq -c '.seats[0] | {stake, resigned}'): $(head -2 second.log)"
