#!/bin/bash
# A bounded chain with a raw guest moves to the built-in guest, and then to the kernel with a history of 2^32 leaves, and runs an application.
# Liars attack the last short epoch and the first long one. The validator is wiped before both games, and the watcher and two replicas restart between them.
# With OLD set to the program of an earlier release, that founds the chain and runs it first, and each node is upgraded in turn.
# With the argument restore, the ledger then goes back to a backup of the short history, and switches again an epoch later.
. "$(dirname "$0")/lib.sh"
fail() { say "$*"; exit 1; }
mkdir old && ln -s "$(realpath "${OLD:-kestrel}")" old/kestrel
released() { PATH=$INSIDE/old:$PATH "$@"; }
released found --guest "$root/examples/swap/swap.elf" --watchers 127.0.0.1:7901 --dishonest 2 --set rules=4 \
  --set block_time=200ms --set trace_bits=23 --set block_steps=131072 --set window=70 --set censorship_budget=5 --set absence_budget=45 --set unbond_blocks=25
nodes="$replicas validator1 watcher1"
all_ready() { for port in 7401 7402 7403 7404 7405 7601 7901; do await "port $port" 60 "ready $port" || fail "IT SAYS: $(curl -s 127.0.0.1:$port/readyz)"; done; }
for name in $nodes; do released start "$name"; done
all_ready
unset KESTREL_PRESET
KESTREL_CHAIN=$(status chain) KESTREL_YES=true KESTREL_WATCHERS=127.0.0.1:7901
export KESTREL_CHAIN KESTREL_YES KESTREL_WATCHERS
released epoch || exit 2
for name in $nodes; do stop "$name"; start "$name"; all_ready; done

stake() { ledger Account "{\"key\": \"$(kestrel key show cluster/owner1.key)\"}" | jq -r .account.seat.stake; }
announce() {
  rm -f a.json
  { kestrel amend propose a.json "$@" && kestrel amend sign a.json --key cluster/authority.key && kestrel amend announce a.json --wait; } >>amend.log 2>&1 || fail "THE AMENDMENT FAILED: $(tail -1 amend.log)"
}
withdraw() { timeout 90 kestrel withdraw "$1" --anew "${@:2}" >>withdraw.log 2>&1 || fail "A WITHDRAWAL FAILED: $(tail -2 withdraw.log)"; }
liars() { ledger Seats | jq '[.seats[] | select((.locked // 0 | tonumber) > 0)] | length'; }

# defend has two liars claim the open epoch, whose trace_bits it is given. Only then does the validator come back, on an empty disk.
defend() {
  local open burnt; open=$(status open_epoch) burnt=$(status burnt)
  stop validator1
  rm -r cluster/validator1/data
  kestrel attack --genesis cluster/genesis --epoch "$open" --members 2 --claims 2 --lies 2 --lie-kind steal,history_only --cores 1 >>attack.log 2>&1 &
  withdraw "$open"
  await "the lies in epoch $open" 40 '[ $(liars) = 2 ]' || fail "NOBODY LIED: $(tail -2 attack.log)"
  start validator1
  await "epoch $open to be confirmed" 60 '[ $(status confirmed_epoch) -ge $open ]' || exit 1
  ledger Epoch "{\"number\": $open}" | jq -e ".epoch | .claimant == \"$(kestrel key show cluster/owner1.key)\" and .claims == 3 and .constants.trace_bits == $1" >/dev/null ||
    fail "EPOCH $open ENDED AS $(ledger Epoch "{\"number\": $open}")"
  [ "$(status burnt)" -gt "$burnt" ] && [ "$(stake)" = "$staked" ] || fail "THE WRONG BONDS WERE BURNT IN EPOCH $open"
  say "the wiped validator won epoch $open, of 2^$1 leaves, against two lies"
}
switch() {
  announce --kernel --set trace_bits=32
  defend 23
  await "the record" 30 '[ $(status recorded_epoch) = $(status confirmed_epoch) ]' || exit 1
  for name in watcher1 replica1 replica2; do stop "$name"; start "$name"; done
  all_ready
  defend 32
  all_ready
}

staked=$(stake)
announce --built-in-guest
epoch && epoch && backup >>backup.log 2>&1 || exit 1
switch
if [ "${1:-}" = restore ]; then
  lose_every_disk_and_restore
  await "the validator" 60 'ready 7601' && epoch 60 || fail "IT SAYS: $(validator)"
  switch
fi

app=$(kestrel app deploy "$root/guest/samples/tickets.app" --json 2>>app.log | jq -r .id)
kestrel call --app "$app" --limit 6 3 2>&1 | tee -a app.log | grep -q 'Result: 3' || fail "THE CALL FAILED: $(tail -3 app.log)"
withdraw 3 --wait
all_ready
say "an application runs, under $(ledger Status | jq -c '.constants | {trace_bits, window, block_steps, block_fuel}')"
