#!/bin/bash
# A chain takes a new guest, and is then restored twice while its validators and its watcher run on. The first backup is from the notice,
# so the same terms begin again, with other messages. The second is older, and another amendment takes the same serial.
# One seat has twins, and the other is dormant at the first switch. Liars sign their own thefts throughout. No honest bond may burn, and no alarm may stand.
. "$(dirname "$0")/lib.sh"
fail() { say "$*"; exit 1; }
kestrel init --trial --preset continuous --replicas "$KESTREL_REPLICAS" --validators 127.0.0.1:7601,127.0.0.1:7602 --watchers 127.0.0.1:7901 --accounts 4 --dishonest 2 \
  --set block_time=200ms --set trace_bits=24 --set window=70 --set censorship_budget=5 --set absence_budget=45 --set pipeline_ticks=8 --set unbond_blocks=40 >init.log || exit 2
unset KESTREL_PRESET
cp -a cluster/validator1 cluster/validator3
for name in $replicas validator1 validator2 watcher1; do start $name; done
start validator3 --listen 127.0.0.1:7603
await "the validators" 30 'ready 7601 && ready 7602 && ready 7603' || exit 2
KESTREL_CHAIN=$(status chain) KESTREL_YES=true
export KESTREL_CHAIN KESTREL_YES

seat() { ledger Account "{\"key\": \"$(kestrel key show cluster/owner$1.key)\"}" | jq -r ".account.seat.$2 // 0"; }
announce() {
  rm -f a.json
  { kestrel amend propose a.json "$@" && kestrel amend sign a.json --key cluster/authority.key && kestrel amend announce a.json; } >>amend.log 2>&1 || fail "THE AMENDMENT FAILED: $(tail -1 amend.log)"
}
switches() {
  await "the new terms" 40 '[ $(status amendments.since) -gt 0 ]' || exit 1
  timeout 90 kestrel withdraw 1000 --anew --wait >waited.log 2>&1 || fail "A WITHDRAWAL WAS NOT PAID: $(tail -2 waited.log)"
  for port in "$@" 7901; do await "port $port" 30 "ready $port" || fail "IT SAYS: $(curl -s 127.0.0.1:$port/readyz)"; done
  kestrel deposit 1 --anew --watchers 127.0.0.1:7901 >deposit.log 2>&1 || fail "A DEPOSIT FAILED: $(cat deposit.log)"
  [ "$(seat 1 stake) $(seat 2 stake)" = "$stakes" ] || fail "AN HONEST BOND WAS BURNT"
  say "the terms began with epoch $(status amendments.since), which is paid; liars have lost $(status burnt) cents"
}

stakes="$(seat 1 stake) $(seat 2 stake)"
while sleep 0.3; do timeout 3 kestrel withdraw "$((RANDOM % 900 + 1))" --anew >>withdraw.log 2>&1; done &
while sleep 0.3; do timeout 40 kestrel attack --genesis cluster/genesis --members 2 --claims 1 --lies 1 --lie-kind steal --tactics endorse --cores 1 >>attack.log 2>&1; done &
stop validator2
await "a dormant seat" 60 '[ $(seat 2 silent_ticks) -gt 70 ]' && backup >>backup.log 2>&1 && cp -a backup older || exit 2
announce --guest "$root/examples/swap/swap.elf" --set dormant_ticks=75 --set move_fee=2
backup >>backup.log 2>&1 && [ "$(status amendments.since)" = 0 ] || exit 2
switches 7601 7603

start validator2
await "the dormant validator" 30 'ready 7602' || fail "IT SAYS: $(curl -s 127.0.0.1:7602/readyz)"
lose_every_disk_and_restore
switches 7601 7602 7603

rm -r backup && mv older backup
lose_every_disk_and_restore
stop validator1
announce --set move_fee=3
switches 7602 7603
[ "$(status constants.move_fee)" = 3 ] && [ "$(status burnt)" -gt 0 ] || fail "THE FEE IS $(status constants.move_fee), AND LIARS HAVE LOST $(status burnt)"
