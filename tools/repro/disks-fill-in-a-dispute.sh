#!/bin/bash
# Users fill each replica's own small disk while liars dispute. No replica may stop, the games must go on, and users must get in again once there is room.
# The arguments are each disk's size, and the megabytes that are left on it at the start.
. "$(dirname "$0")/lib.sh"
fail() { say "$*"; df -m cluster/replica?/data; exit 1; }
replicas="replica1 replica2 replica3" KESTREL_REPLICAS=127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403
found --accounts 20000 --dishonest 2 --set block_time=200ms --set trace_bits=26 --set block_moves=8192 --set window=200 --set absence_budget=120
for name in $replicas; do
  data=cluster/$name/data
  mv $data $name.data && mkdir $data && truncate -s "${1:-1G}" $name.disk && mkfs.ext4 -q -m 0 $name.disk && mount -o loop $name.disk $data && cp -a $name.data/. $data || exit 2
  fallocate -l $(($(df -m --output=avail $data | tail -1) - ${2:-480}))M $data/filler || exit 2
  start $name
done
start validator1
await "the validator" 60 'ready 7601' || exit 2
kestrel load --genesis cluster/genesis --record record --accounts 20000 --zipf 1.01 --amount dust --per-s 4000 --for 1h >load.log 2>&1 &
load=$!
while :; do kestrel attack --genesis cluster/genesis --members 1 --claims 1 --lies 1 --cores 1 >>attack.log 2>&1 || sleep 1; done &
while sleep 2; do echo "$SECONDS $(df -m --output=avail cluster/replica?/data | xargs) $(ledger Status | jq -c '{height, open_epoch, recorded_epoch}')"; done >room.log &
stopped() { for name in $replicas; do kill -0 "${pid[$name]}" || return 0; done 2>/dev/null; return 1; }
refusing() { [ "$(ledger Replica | jq .disk.refusing)" = true ]; }
running() { ! stopped || fail "A REPLICA HAS STOPPED: $(grep -h 'is full' replica?.log | tail -1)"; }

await "the refusals" 250 'refusing || stopped' || exit 2
running
await "a status" 60 'open=$(status open_epoch) && [ $open -gt 0 ]' || exit 2
say "refusing in epoch $open, with $(status confirmed_epoch) confirmed"
await "the epochs to be recorded" 200 'stopped || [ $(status recorded_epoch) -ge $open ]' || fail "THE GAMES HAVE STOPPED"
running
kill $load
for number in $(seq "$open"); do
  await "an answer" 60 'winner=$(ledger Epoch "{\"number\": $number}" | jq -r ".epoch.claimant // empty") && [ -n "$winner" ]' || exit 2
  [ "$winner" = "$(kestrel key show cluster/owner1.key)" ] || fail "A LIAR WON EPOCH $number"
done
grep -q "a false claim has been made" validator1.log || exit 2
rm cluster/replica?/data/filler
timeout 60 kestrel deposit 1.00 --yes >deposit.log 2>&1 || fail "USERS ARE REFUSED THOUGH THERE IS ROOM"
