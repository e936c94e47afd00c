#!/bin/bash
# A continuous chain is set back across a record, twice, while its validator runs on: from a backup, and then from images of its disks,
# of which only one replica is told. Each time nothing may be confirmed early for a window, and then withdrawals must be quick again.
. "$(dirname "$0")/lib.sh"
fail() { say "$*"; exit 1; }
height() { ledger Epoch "{\"number\": $1}" | jq -r ".epoch.$2 // 0"; }
passes_a_record() {
  local recorded
  # shellcheck disable=SC2034 # The condition of await reads it.
  recorded=$(status recorded_epoch)
  await "a record" 100 '[ $(status recorded_epoch) -gt $recorded ]' || fail "THE CHAIN IS STUCK; the validator says: $(validator)"
}
is_wary() {
  local open took; open=$(status open_epoch)
  await "epoch $open to be confirmed" 60 '[ $(status confirmed_epoch) -ge $open ]' || fail "THE CHAIN IS STUCK; the validator says: $(validator)"
  took=$(($(height "$open" confirmed) - $(height "$open" closed)))
  [ $took -ge 20 ] || fail "EPOCH $open WAS CONFIRMED $took BLOCKS AFTER ITS CLOSE, JUST AFTER A RESTORE"
  say "epoch $open waited for $took blocks"
  passes_a_record
  await "the validator" 10 'ready 7601' || fail "THE VALIDATOR SAYS: $(validator)"
}

kestrel init --trial --preset continuous --replicas "$KESTREL_REPLICAS" --validators 127.0.0.1:7601 --accounts 100 --set block_time=150ms \
  --set window=80 --set dormant_ticks=80 --set censorship_budget=10 --set absence_budget=30 --set pipeline_ticks=8 --set record_epochs=60 >init.log || exit 2
for name in $replicas validator1; do start $name; done
await "the validator" 30 'ready 7601' || exit 2
while sleep 0.3; do timeout 3 kestrel withdraw "$((RANDOM % 900 + 1)).00" --yes --anew >>withdraw.log 2>&1 & done &
passes_a_record
backup >backup.log 2>&1 || fail "THE BACKUP FAILED: $(tail -1 backup.log)"
passes_a_record
lose_every_disk_and_restore
is_wary

stop $replicas
for name in $replicas; do cp -a "cluster/$name/data" "$name.image" && start $name; done
await "a leader" 30 'ready 7401' || exit 2
passes_a_record
stop $replicas
for name in $replicas; do rm -r "cluster/$name/data" && mv "$name.image" "cluster/$name/data"; done
for name in replica1 replica2 replica3 replica4; do start $name; done
start replica5 --restored
await "a leader" 30 'ready 7401' || exit 2
is_wary
