#!/bin/bash
# Bug 1360. A restore loses a row that one machine has paid. Another pays it again, at a lower height, and the first finds it saved.
# Once the ledger has forgotten that payment, the first machine must not make a second.
. "$(dirname "$0")/lib.sh"
found --set move_lifetime=50
for name in $replicas; do start $name --retention 1s; done
start validator1
await "the validator" 30 'ready 7601' && epoch && backup >backup.log 2>&1 || exit 2
echo "rent,$(kestrel key show cluster/owner1.key),7" >rows.csv
payout() { kestrel payout rows.csv --orders-dir "$1" --out "$1.csv" 2>&1 | tee -a payout.log; }
await "later blocks" 150 '[ $(status height) -ge 800 ]' && payout first | grep -q '^saved' || exit 2
lost=$(status height)

export KESTREL_DAEMON_RETENTION=1s
lose_every_disk_and_restore
payout second | grep -q 'To pay now: 1 row' && payout first | grep -q 'Saved before: 1 row' || exit 2
saved=$(status height)
floor() { for port in 7401 7402 7403 7404 7405; do ledger Replica '{}' $port | jq -r '.disk.floor // 0'; done | sort -n | head -1; }
until [ "$(floor)" -gt "$saved" ]; do epoch || exit 2; done
say "the row was lost at block $lost, and saved again by $saved, which is forgotten at $(status height)"
# Further from the first try than this, the ledger itself would refuse the retry.
await "the height of the first try" 60 '[ $(status height) -ge $((lost - 50)) ]' && [ "$(status height)" -lt "$lost" ] || { say "that is too late to show anything"; exit 2; }
payout first | grep -q "older than the ledger's memory" || { say "THE ROW WAS PAID TWICE: $(tail -2 payout.log)"; exit 1; }
