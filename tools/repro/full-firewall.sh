#!/bin/bash
# Five real replicas stand behind the firewall that the runbook asks for, with the kernel's default table of flows. A stranger fills that
# table with token requests, and keeps it full. One liar then claims the escrow. It exits 1 if the lie wins. It needs root, and sends only within its own namespaces.
#
#   full-firewall.sh tracked     the firewall tracks every port
#   full-firewall.sh late        the same, but it is loaded only once the seats have connected
#   full-firewall.sh untracked   the control: it does not track the seats' ports
#   full-firewall.sh shipped     it is deploy/firewall-replica.nft, and the validator's machine has deploy/firewall-validator.nft
#
# The validator is restarted once the table is full, unless RESTART=0. The five share one machine, so an attack on five would take five times as much.
# KESTREL names the program, and KEEP a directory for the logs.
set -u
[ "$(id -u)" = 0 ] || { echo "this needs root, to make network namespaces"; exit 2; }
mode=${1:?} root=${CHECKOUT:-$(cd "$(dirname "$0")/../.." && pwd)}
if [ -z "${INSIDE:-}" ]; then
  work=$(mktemp -d)
  if [ -n "${KESTREL:-}" ]; then cp "$KESTREL" "$work/kestrel"; else (cd "$root" && go build -o "$work/kestrel" ./cmd/kestrel) || exit 2; fi
  if [ -n "${WIRE:-}" ]; then cp "$WIRE" "$work/wire"; else go build -C "$root" -o "$work/wire" tools/repro/wire/main_linux.go || exit 2; fi
  CHECKOUT=$root INSIDE=$work timeout 300 unshare -n -m -p -f --kill-child --mount-proc bash -c "$(cat "$0")" "$0" "$@"
  status=$?
  [ -z "${KEEP:-}" ] || { mkdir -p "$KEEP" && cp "$work"/*.log "$KEEP"; }
  rm -rf "$work"
  exit $status
fi
export XDG_STATE_HOME=$INSIDE/state
cd "$INSIDE" && PATH=$INSIDE:$PATH && unset KESTREL && mkdir -p /run/netns && mount -t tmpfs none /run/netns && ip netns add outside && ip link set lo up || exit 2
say() { echo "== $*"; }
await() { local end=$((SECONDS + $2)); until eval "$3" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || { say "gave up on $1"; exit 2; }; sleep 1; done; }
ledger() { curl -s -m 3 "127.0.0.1:7401/kestrel.v1.Ledger/$1" --json "${2:-{\}}"; }
ip link add name eth0 type veth peer name uplink netns outside && ip addr add 10.77.0.1/24 dev eth0 && ip link set eth0 up
ip -n outside addr add 10.77.0.2/24 dev uplink && ip -n outside link set uplink up && ip -n outside link set lo up
ip -n outside route add local 10.80.0.0/20 dev lo && ip route add 10.80.0.0/20 via 10.77.0.2
shipped() { sed -E 's/^(define [a-z]+_port = )(7[0-9]0)1$/\1\21-\25/' "$root/deploy/firewall-$1.nft"; } # One machine has the ports of all five.
[ "$mode" != shipped ] || { shipped replica | nft -f - && shipped validator | ip netns exec outside nft -f -; } || exit 2
usual() { nft -f - <<END || exit 2
table inet firewall {
  chain in {
    type filter hook input priority 0; policy drop;
    iif lo accept; ct state established,related accept; tcp dport 7701-7705 accept; udp dport 7701-7705 accept
  }
  chain early_in { type filter hook prerouting priority raw; iif lo notrack; $([ "$mode" != untracked ] || echo 'th dport 7701-7705 notrack;') }
  chain early_out { type filter hook output priority raw; oif lo notrack; $([ "$mode" != untracked ] || echo 'th sport 7701-7705 notrack;') }
}
END
}
[ "$mode" = shipped ] || [ "$mode" = late ] || usual

KESTREL_REPLICAS=$(echo 127.0.0.1:740{1..5} | tr ' ' ,) KESTREL_SEAT_PORTS=$(echo 10.77.0.1:770{1..5} | tr ' ' ,) KESTREL_KEY=cluster/treasury.key
export KESTREL_REPLICAS KESTREL_SEAT_PORTS KESTREL_KEY
KESTREL_PRESET=hourly kestrel init --trial --replicas "$KESTREL_REPLICAS" --validators 127.0.0.1:7601 --accounts 100 --dishonest 1 \
  --set epoch_blocks=10 --set trace_bits=18 --set window=30 --set censorship_budget=6 --set absence_budget=6 >init.log || exit 2
for n in 1 2 3 4 5; do kestrel replica --config cluster/replica$n/config.toml 2>replica$n.log & done
validator() { ip netns exec outside kestrel validator --config cluster/validator1/config.toml 2>>validator.log & honest=$!; }
validator
await "the validator" 60 'ip netns exec outside curl -s -m 2 127.0.0.1:7601/readyz | grep -x ready'
before=$(ledger Status | jq -r .escrow)
# The liar has connected beforehand. An epoch closes only once it has a message.
kestrel attack --genesis cluster/genesis --epoch "$(ledger Status | jq -r .open_epoch)" --members 1 --claims 1 --lies 1 --lie-at withdrawal --lie-kind steal --cores 1 >attack.log 2>&1 &
[ "$mode" != late ] || { sleep 10; usual; }
version=$(grep -oP '^\tversion = \K[0-9]+' "$root/internal/access/seatwire/initiation.go") || exit 2
ip netns exec outside wire -target 10.77.0.1 -version "$version" -flows "$(sysctl -n net.netfilter.nf_conntrack_max)" -for 240s 2>wire.log &
await "the flows" 90 'grep made wire.log'
sleep 5
say "the table holds $(sysctl -n net.netfilter.nf_conntrack_count) of $(sysctl -n net.netfilter.nf_conntrack_max) flows, and $(grep -c ASSURED /proc/net/nf_conntrack) are assured"
[ "${RESTART:-1}" = 0 ] || { kill -9 $honest; wait $honest 2>/dev/null; validator; }
epoch=$(ledger Status | jq -r .open_epoch)
kestrel withdraw 1.00 --yes >withdraw.log 2>&1
await "the epoch" 150 '[ $(ledger Status | jq -r ".confirmed_epoch // 0") -ge $epoch ]'
sleep 5
say "jams seen by the five: $(for n in 1 2 3 4 5; do curl -s 127.0.0.1:740$n/metrics | grep -oP '^kestrel_ledger_seat_jams_total \K.*'; done | xargs); their warnings: $(cat replica?.log | grep -c WARN)"
say "the escrow went from $before to $(ledger Status | jq -r .escrow) cents; the validator says: $(ip netns exec outside curl -s -m 2 127.0.0.1:7601/readyz)"
say "$(ledger Epoch "{\"number\": $epoch}" | tee epoch.log | jq .epoch.claims) claims were made"
[ "$(jq -r .epoch.claimant epoch.log)" = "$(kestrel key show cluster/owner1.key)" ] && say "the honest validator won" || { say "THE LIAR WON"; exit 1; }
