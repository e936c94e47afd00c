#!/bin/bash
# 5303. An amendment of the window gives a veto to a new seat whose validator has never run, and the next withdrawal waits a whole window for it.
# The control amends claim_quota, which drains in the same way and leaves the buckets alone.
. "$(dirname "$0")/lib.sh"
must() { "$K" "$@" >>commands.log 2>&1 </dev/null || verdict 2 "failed: $*: $(tail -3 commands.log)"; }
status() { ask 7401 Ledger/Status '{}' | jq -er "$1"; }
seat() { ask 7401 Ledger/Seats '{}' | jq -c ".seats[] | select(.key == \"$joiner\") | {joining, tokens, voted_epoch}"; }
wait_of() {
	local id; id=$(timeout 150 "$K" withdraw 1.00 --reference "$1" --wait --json 2>>commands.log </dev/null | tail -1 | jq -er .id) || return 1
	ask 7401 Ledger/Withdrawal "{\"id\": \"$id\"}" | jq -e '.withdrawal | (.settled.height | tonumber) - (.saved.height | tonumber)'
}
found --set block_time=200ms --set unbond_blocks=20
joiner=$("$K" key new joiner.key | head -1)
must withdraw 1.00 --wait; must pay "$joiner" 100100.00; must bond --key joiner.key
before=$(wait_of before) || verdict 2 "no payout"; echo "beside the new seat, $(seat), a withdrawal waits $before blocks"
change=window=310; [ "${1:-}" = control ] && change=claim_quota=15
must amend propose a.json --set $change; must amend sign a.json --key cluster/authority.key; must amend announce a.json --wait
must withdraw 1.00 --reference switch --wait
within 10 status '.amendments.since // "0" | tonumber > 0' || verdict 2 "it was not enacted"
(sleep 4; echo "after $change it is $(seat)") &
after=$(wait_of after) || verdict 2 "no payout"; wait $!
[ "$after" -le 30 ] && verdict 0 "RIGHT: the first withdrawal of the new terms waited $after blocks"
verdict 1 "FAULT: the first withdrawal of the new terms waited $after blocks"
