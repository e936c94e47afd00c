#!/bin/bash
# A chain takes the kernel with a history of 2^32 leaves, and is then restored twice while its validator and its watcher run on. The first
# backup is from the notice, so the switch comes again. The second is older, so epochs that had a long history now have a short one.
# After each, liars must lose a game of the length that is then in force. No honest bond may burn, and no alarm may stand.
. "$(dirname "$0")/lib.sh"
fail() { say "$*"; exit 1; }
kestrel init --trial --preset continuous --replicas "$KESTREL_REPLICAS" --validators 127.0.0.1:7601 --watchers 127.0.0.1:7901 --accounts 4 --dishonest 2 \
  --set rules=4 --set block_time=300ms --set trace_bits=23 --set window=70 --set censorship_budget=5 --set absence_budget=45 --set pipeline_ticks=8 --set unbond_blocks=40 >init.log || exit 2
unset KESTREL_PRESET
for name in $replicas validator1 watcher1; do start $name; done
await "the validator" 30 'ready 7601' || exit 2
KESTREL_CHAIN=$(status chain) KESTREL_YES=true KESTREL_WATCHERS=127.0.0.1:7901
export KESTREL_CHAIN KESTREL_YES KESTREL_WATCHERS

stake() { ledger Account "{\"key\": \"$(kestrel key show cluster/owner1.key)\"}" | jq -r .account.seat.stake; }
defends() { # trace_bits
  await "histories of 2^$1 leaves" 90 "[ \$(status constants.trace_bits) = $1 ]" || exit 1
  local burnt epoch=$(($(status open_epoch) + 1))
  burnt=$(status burnt)
  kestrel attack --genesis cluster/genesis --epoch $epoch --members 2 --claims 2 --lies 2 --lie-kind steal,history_only --cores 1 >>attack.log 2>&1 &
  await "the liars to lose" 150 "[ \$(status burnt) -gt $burnt ]" || fail "THEY SAY: $(tail -2 attack.log)"
  kill $! 2>/dev/null
  timeout 120 kestrel withdraw 1000 --anew --wait >waited.log 2>&1 || fail "A WITHDRAWAL WAS NOT PAID: $(tail -2 waited.log)"
  for port in 7601 7901; do await "port $port" 30 "ready $port" || fail "IT SAYS: $(curl -s 127.0.0.1:$port/readyz)"; done
  [ "$(stake)" = "$staked" ] || fail "AN HONEST BOND WAS BURNT"
  say "liars have lost a game of 2^$1 leaves, and epoch $(status confirmed_epoch) is confirmed"
}

staked=$(stake)
while sleep 0.5; do timeout 3 kestrel withdraw "$((RANDOM % 900 + 1))" --anew >>withdraw.log 2>&1; done &
await "an epoch" 60 '[ $(status open_epoch) -gt 1 ]' && backup >>backup.log 2>&1 && cp -a backup older || exit 2
{ kestrel amend propose a.json --kernel --set trace_bits=32 && kestrel amend sign a.json --key cluster/authority.key && kestrel amend announce a.json; } >amend.log 2>&1 ||
  fail "THE AMENDMENT FAILED: $(tail -1 amend.log)"
backup >>backup.log 2>&1 && [ "$(status amendments.since)" = 0 ] || exit 2
defends 32
lose_every_disk_and_restore
defends 32
rm -r backup && mv older backup
lose_every_disk_and_restore
defends 23
