#!/bin/bash
# Bug 604. Run as root from the repository's root. A firewall starts to drop UDP between the replicas, so blocks go on and none is a tick.
# The honest validator claimed at once, and loses no tick. Exits 1 unless kestrel status gives the true cause, and promises no time.
. tools/repro/lib.sh
found --set seats=4 --set claim_quota=2
for name in $replicas validator1; do start $name; done
await "the validator" 30 'ready 7601' || exit 2
first=$(kestrel withdraw 25.00 --json 2>/dev/null | jq -r .id)
await "the claim" 30 '[ $(ledger Game | jq ".game.claims | length") = 1 ]' || exit 2
nft -f - <<<'table ip t { chain c { type filter hook input priority 0; udp sport 7701-7705 udp dport 7701-7705 drop; }; }' || exit 2
second=$(kestrel withdraw 26.00 --json 2>/dev/null | jq -r .id)
await "the promise to pass" 120 "ledger Withdrawal '{\"id\": \"$second\"}' | jq -e .withdrawal.overdue" || exit 2
for id in $first $second ""; do kestrel status $id; done | tee said
nft delete table ip t
await "the payouts" 60 "ledger Withdrawal '{\"id\": \"$second\"}' | jq -e .withdrawal.settled" || exit 1
[ "$(grep -c 'have stopped the clock' said)" = 3 ] && ! grep -qi 'came too late\|no honest validator\|^Promise' said
