#!/bin/bash
# A bounded chain with a raw guest moves to the built-in guest, and then to the kernel with a history of 2^32 leaves, and runs an application.
# Liars attack the last short epoch and the first long one. The validator is wiped in both games, and the watcher and two replicas restart between them.
# With OLD set to the program of an earlier release, that founds the chain and runs it first, and each node is upgraded in turn.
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
lie() { kestrel attack --genesis cluster/genesis --epoch "$1" --members 2 --claims 2 --lies 2 --lie-kind steal,history_only --cores 1 >>"attack$1.log" 2>&1 & }
withdraw() { timeout 90 kestrel withdraw "$1" --anew "${@:2}" >>withdraw.log 2>&1 || fail "A WITHDRAWAL FAILED: $(tail -2 withdraw.log)"; }
claims() { ledger Epoch "{\"number\": $1}" | jq '.epoch.claims // 0'; }
wipe() { stop validator1; rm -r cluster/validator1/data; start validator1; }
defends() { # epoch, trace_bits
  local burnt; burnt=$(status burnt)
  await "the lies in epoch $1" 40 "[ \$(claims $1) -ge 2 ]" || fail "NOBODY LIED: $(tail -2 "attack$1.log")"
  wipe
  await "epoch $1 to be confirmed" 60 "[ \$(status confirmed_epoch) -ge $1 ]" || exit 1
  ledger Epoch "{\"number\": $1}" | jq -e ".epoch | .claimant == \"$(kestrel key show cluster/owner1.key)\" and .constants.trace_bits == $2" >/dev/null ||
    fail "EPOCH $1 ENDED AS $(ledger Epoch "{\"number\": $1}")"
  [ "$(status burnt)" -gt "$burnt" ] && [ "$(stake)" = "$staked" ] || fail "THE WRONG BONDS WERE BURNT IN EPOCH $1"
  say "the wiped validator won epoch $1, of 2^$2 leaves, against $(($(claims "$1") - 1)) lies"
}

staked=$(stake)
announce --built-in-guest
epoch && epoch || exit 1
announce --kernel --set trace_bits=32
short=$(status open_epoch) long=$((short + 1))
lie "$short"
withdraw 1
await "the switch" 30 "[ \$(status amendments.since) = $long ]" || exit 1
lie "$long"
withdraw 2
defends "$short" 23
for name in watcher1 replica1 replica2; do stop "$name"; start "$name"; done
await "replica 1" 30 'ready 7401' || exit 1
defends "$long" 32
all_ready

app=$(kestrel app deploy "$root/guest/samples/tickets.app" --json 2>>app.log | jq -r .id)
kestrel call --app "$app" --limit 6 3 2>&1 | tee -a app.log | grep -q 'Result: 3' || fail "THE CALL FAILED: $(tail -3 app.log)"
withdraw 3 --wait
all_ready
say "an application runs, under $(ledger Status | jq -c '.constants | {trace_bits, window, block_steps, block_fuel}')"
