#!/bin/bash
# A council names three defenders: one who plays, one who goes away, and one who has no seat. Liars post true claims first, lie, and sign nothing,
# for longer than a seat may be absent. Meanwhile the honest validators are killed again and again, within their budget.
# Only the seat that went away may lapse, the stipend must be exact, the money must add up, and no withdrawal may outlast the block that it was first promised.
# The argument "unpiped" plays a continuous chain with no pipeline, and "hourly" one with no stipends and no lapsing.
. "$(dirname "$0")/lib.sh"
fail() { say "$*"; exit 1; }
lapse=240 stipend=2
case ${1:-} in
  unpiped) rules="--set close_blocks=2 --set dormant_ticks=60 --set carry_steps=131072 --set lapse_ticks=$lapse" ;;
  hourly) rules="--set epoch_blocks=20" stipend=0 ;;
  *) rules="--preset continuous --set pipeline_ticks=8 --set lapse_ticks=$lapse" ;;
esac
kestrel init --trial --replicas "$KESTREL_REPLICAS" --validators 127.0.0.1:7601,127.0.0.1:7602,127.0.0.1:7603 --accounts 4 --dishonest 2 --set seats=5 \
  --set block_time=200ms --set trace_bits=20 --set block_steps=65536 --set window=60 --set censorship_budget=5 --set absence_budget=35 \
  --set unbond_blocks=25 --set account_fee=20000 $rules >init.log || exit 2
unset KESTREL_PRESET
for name in $replicas validator1 validator2 validator3; do start $name; done
await "the validators" 30 'ready 7601 && ready 7602 && ready 7603' || exit 2
KESTREL_CHAIN=$(status chain) KESTREL_YES=true
export KESTREL_CHAIN KESTREL_YES

player=$(kestrel key show cluster/owner1.key) unnamed=$(kestrel key show cluster/owner2.key) absentee=$(kestrel key show cluster/owner3.key)
latecomer=$(kestrel key new latecomer.key 2>>pay.log)
account() { ledger Account "{\"key\": \"$1\"}" | jq -r "$2"; }
seated() { [ "$(account "$1" .account.seat.key)" = "$1" ]; }
unearned() { account "$player" "(.account.seat.stake | tonumber) - $stipend * (.height | tonumber)"; }
# money needs a chain on which only stipends move.
money() {
  local held
  held=$(for index in $(seq 0 $(($(status accounts) - 1))); do ledger Account "{\"index\": $index}"; done | jq -s '[.[].account | .balance, .unbonding | . // 0 | tonumber] | add')
  until { ledger Status; ledger Seats; } | jq -es "select(.[0].height == .[1].height) | [(.[0] | .escrow, .fees, .burnt), .[1].seats[].stake | . // 0 | tonumber] | add + $held"; do :; done
}
amend() {
  rm -f a.json
  { kestrel amend propose a.json "$@" && kestrel amend sign a.json --key cluster/authority.key && kestrel amend announce a.json; } >>amend.log 2>&1 || fail "THE AMENDMENT FAILED: $(tail -1 amend.log)"
  await "the new terms" 60 '[ -z "$(ledger Status | jq -r ".amendments.pending // empty")" ]' || exit 1
}
# squats has strangers take every seat that they can. Just so many must stay empty.
squats() {
  while ((++squatters)) && kestrel pay "$(kestrel key new squatter$squatters.key 2>>pay.log)" 200000 >>pay.log 2>&1 && kestrel bond --key squatter$squatters.key >squatter.log 2>&1; do :; done
  local empty=$(($(status constants.seats) - $(ledger Seats | jq '.seats | length')))
  grep -q seats_full squatter.log && [ $empty = "$1" ] || fail "STRANGERS LEFT $empty SEATS, AND NOT $1: $(tail -1 squatter.log)"
}

minted=$(money) squatters=0
kestrel pay "$latecomer" 200000 >>pay.log 2>&1 || exit 2
until [ -e quiet ]; do
  id=$(kestrel withdraw "$((RANDOM % 900 + 1))" --anew --json 2>>withdraw.log | jq -r .id) && ledger Withdrawal "{\"id\": \"$id\"}" | jq -r '.withdrawal | "\(.id) \(.latest.height // .settled.height)"'
  sleep 0.3
done >promised.log &
users=$!
until [ -e quiet ]; do
  kestrel attack --genesis cluster/genesis --members 2 --claims 1 --lies 1 --start before_honest --tactics copy,walk_away --cores 1 >>attack.log 2>&1 || sleep 1
done &

# shellcheck disable=SC2046 # The flag and its value are two arguments, or none.
amend --defenders "$player,$absentee,$latecomer" $([ $stipend = 0 ] || echo --stipend 0.0$stipend)
await "their first close" 60 '[ $(status open_epoch) -gt $(status amendments.since) ]' || exit 1
# An hourly epoch closes while the honest validators are up, and they claim at once. So they miss one close under the new terms.
if [ $stipend = 0 ]; then
  kill -STOP $users
  await "an idle chain" 90 'open=$(status open_epoch); [ $(status recorded_epoch) = $((open - 1)) ] && ledger Epoch "{\"number\": $open}" | jq -e ".epoch.messages == 0"' || exit 2
  stop validator1 validator2 validator3
  kill -CONT $users
  await "the liars' two claims" 30 '[ $(ledger Seats | jq "[.seats[].claims | . // 0 | tonumber] | add") = 2 ]' || exit 2
  for name in validator1 validator2 validator3; do start $name; done
fi
squats 1
before=$(unearned) burnt=$(status burnt)
stop validator3
left=$(status height) gone=0 listed=0 next=0
while [ "$(status height)" -lt $((left + 2 * lapse)) ] || { [ $stipend -gt 0 ] && [ $gone = 0 ]; }; do
  now=$(status height)
  seated "$player" && seated "$unnamed" || fail "AN HONEST SEAT LAPSED BY BLOCK $now"
  [ $now -lt $((left + 4 * lapse)) ] || fail "THE ABSENT SEAT DID NOT LAPSE"
  [ $gone -gt 0 ] || seated "$absentee" || gone=$(status height)
  if [ $now -ge $next ]; then
    stop validator1 validator2
    await "the roll" 3 '[ $(account $player .account.seat.silent_ticks) -ge 6 ]' >/dev/null && listed=$((listed + 1))
    start validator1; start validator2
    next=$((now + 125))
  fi
  sleep 0.2
done
[ "$(status burnt)" -gt "$burnt" ] || fail "NO LIAR LOST A BOND: $(tail -1 attack.log)"
for n in $(seq "$(status amendments.since)" "$(status confirmed_epoch)"); do ledger Epoch "{\"number\": $n}"; done | jq -r .epoch.claimant >claimants.log
grep -qvE "$player|$unnamed|$absentee" claimants.log || fail "NO LIAR POSTED A TRUE CLAIM FIRST, SO THIS RUN SHOWS NOTHING"
[ "$(unearned)" = "$before" ] || fail "THE STIPENDS ARE OFF BY $(($(unearned) - before)) CENTS"
if [ $stipend = 0 ]; then
  [ $gone = 0 ] || fail "A SEAT LAPSED ON AN HOURLY CHAIN"
else
  [ $listed -gt 0 ] || fail "THE HONEST SEAT WAS NEVER LISTED, SO THIS RUN SHOWS NOTHING"
  [ $((gone - left)) -gt $lapse ] || fail "THE ABSENT SEAT LAPSED AFTER ONLY $((gone - left)) BLOCKS"
  say "the absent seat lapsed after $((gone - left)) blocks; the honest ones were listed $listed times, and lost no seat and no cent"
  squats 2
  kestrel pay "$absentee" 100000 >>pay.log 2>&1 && kestrel bond --key cluster/owner3.key >>pay.log 2>&1 || fail "THE LAPSED DEFENDER HAS NO SEAT KEPT: $(tail -1 pay.log)"
fi
kestrel bond --key latecomer.key >>pay.log 2>&1 || fail "THE NEW DEFENDER HAS NO SEAT KEPT: $(tail -1 pay.log)"
[ $stipend = 0 ] || amend --stipend 1000000 # That is far more than the fees.

touch quiet
wait $users
while read -r id latest; do
  await "withdrawal $id" 90 'paid=$(ledger Withdrawal "{\"id\": \"$id\"}" | jq -er ".withdrawal | select(.stage == \"STAGE_PAID\") | .settled.height")' || exit 1
  # shellcheck disable=SC2154 # The condition of await sets it.
  [ "$paid" -le "$latest" ] || fail "WITHDRAWAL $id WAS PROMISED BY BLOCK $latest, AND PAID IN $paid"
done <promised.log
[ $stipend = 0 ] || [ "$(status fees)" -lt 3 ] || fail "$(status fees) CENTS OF FEES WERE NOT PAID OUT"
await "the money to add up" 20 '[ "$(money)" = "$minted" ]' || fail "THERE WERE $minted CENTS, AND THERE ARE $(money)"
say "$(wc -l <promised.log) withdrawals were paid as first promised, and there are still $minted cents"
