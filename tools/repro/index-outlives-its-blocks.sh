#!/bin/bash
# Bug 1721. Four disks are lost, and the fifth loses its log, its snapshots and its newest blocks, but not its index. The loss is accepted.
# A client that keeps sending a lost payment meanwhile must not be told that it is saved in a block that has gone.
. "$(dirname "$0")/lib.sh"
found
for name in $replicas validator1; do start $name; done
await "the validator" 30 'ready 7601' || exit 2
blocks=cluster/replica1/data/archive/blocks/000000000000.blocks
size=$(stat -c %s $blocks)
await "later blocks" 30 '[ $(status height) -ge 60 ]' && kestrel pay "$(kestrel key show cluster/owner1.key)" 7 --reference rent --print >request.json || exit 2
lost=$(ledger Submit @request.json | jq -er '.receipts[0].height') && await "block $lost" 10 '[ $(status height) -gt $lost ]' || exit 2
kill "${pid[replica1]}" && wait "${pid[replica1]}"
stop replica{2..5}
rm -rf cluster/replica{2..5}/data cluster/replica1/data/{log,archive/snapshot-?} && truncate -s "$size" $blocks
for name in $replicas; do start $name; done
await "the gate to ask for an operator" 30 'asks recover' || exit 2
authority recover --yes &
until ledger Submit @request.json >answer.json && grep -q '"ok"\|"duplicate"\|"unknown_block"' answer.json; do :; done
say "the payment was lost with block $lost, and its retry was answered $(jq -c '.receipts[0] | {reason, height}' answer.json)"
[ "$(jq -r '.receipts[0].height' answer.json)" != "$lost" ] || { say "A LOST PAYMENT WAS CALLED SAVED: $(kestrel status --reference rent 2>&1 | head -1)"; exit 1; }
