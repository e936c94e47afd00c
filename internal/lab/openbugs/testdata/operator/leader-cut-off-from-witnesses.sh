#!/bin/bash
# 5341. One replica, the leader, loses its way to the witnesses. The other four reach all three, which say ready. It goes on leading,
# so no block is witnessed, and a stall of 14 s then stops payouts for a whole window. The control cuts off a follower. It needs nft.
. "$(dirname "$0")/lib.sh"
command -v nft >/dev/null && command -v setpriv >/dev/null || broken "no nft or setpriv"
# Each replica runs with a group of its own, by which the firewall knows it.
eval "plain_$(declare -f start)"
start() { case $1 in replica?) setpriv --regid $((5000 + ${1#replica})) --clear-groups "$K" replica --config cluster/$1/config.toml >>$1.log 2>&1 </dev/null & pid[$1]=$!;; *) plain_start "$@";; esac; }
rehearse
paid_within 20 || broken "nothing is paid: $(cat paid.log)"
leader() { ledger Replica | jq -r .leader; }
cut=$(leader); [ $control ] && cut=$((cut % 5 + 1))
nft -f - <<N || broken "no firewall"
table inet t { chain o { type filter hook output priority 0; meta skgid $((5000 + cut)) tcp dport $((BASE + 41))-$((BASE + 43)) drop; }; }
N
say "replica $cut cannot reach the witnesses, and replica $(leader) leads"
sleep 40
say "replica $(leader) leads: $(kestrel status | grep -A3 ^Witness | tr -s ' \n' ' ')"
say "the witnesses say: $(for at in "${B[@]}"; do readyz $at; done | xargs); replica $cut says: $(readyz ${R[cut - 1]})"
unwitnessed=$(($(status height) - $(status witnessing.witnessed)))
for name in $replicas; do kill -STOP ${pid[$name]}; done; sleep 14; for name in $replicas; do kill -CONT ${pid[$name]}; done
sleep 4
paid=1; paid_within 30 || paid=
say "after a stall of 14 s replica $(leader) leads, and the wait has $(status witnessing.wait_ticks) ticks left"
[ $paid ] || fault "a withdrawal is not paid in 30 s, though four replicas reach three sound witnesses"
[ $unwitnessed -gt 5 ] && fault "$unwitnessed blocks were not witnessed, though four replicas reach three sound witnesses"
right "blocks are witnessed, and withdrawals are paid"
