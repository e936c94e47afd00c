#!/bin/bash
# 5304. The withdrawals of the block that enacts an amendment of fees are paid a block later than any other. The control cancels the amendment.
. "$(dirname "$0")/lib.sh"
must() { "$K" "$@" >>commands.log 2>&1 </dev/null || verdict 2 "failed: $*: $(tail -3 commands.log)"; }
wait_of() {
	local id; id=$(timeout 150 "$K" withdraw 1.00 --reference "$1" --wait --json 2>>commands.log </dev/null | tail -1 | jq -er .id) || return 1
	ask 7401 Ledger/Withdrawal "{\"id\": \"$id\"}" | jq -e '.withdrawal | (.settled.height | tonumber) - (.saved.height | tonumber)'
}
found --set unbond_blocks=4
must withdraw 1.00 --wait
before="$(wait_of a) $(wait_of b)"; [ "$before" = "0 0" ] || verdict 2 "before the amendment they waited $before blocks"
must amend propose a.json --set account_fee=90; must amend sign a.json --key cluster/authority.key; must amend announce a.json --wait
[ "${1:-}" != control ] || { must amend cancel c.json; must amend sign c.json --key cluster/authority.key; must amend announce c.json; }
waits="$(wait_of c) $(wait_of d) $(wait_of e)"
[ "$waits" = "0 0 0" ] && verdict 0 "RIGHT: each was paid in the block that saved it"
verdict 1 "FAULT: before, withdrawals waited $before blocks; from the switch on, $waits"
