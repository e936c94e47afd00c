#!/bin/bash
# The runbook's first start and its restore, with its own commands. Each node is on a machine of its own, with a name, TLS and the
# firewall in deploy/, and the beacons are 5 ms away. It fails unless a fast withdrawal is paid, and is still there after every disk is lost.
# The chain is hourly, or with the argument "continuous", the default one.
. "$(dirname "$0")/lib.sh"
[ "${1:-}" != continuous ] || unset KESTREL_PRESET
unset KESTREL_KEY KESTREL_REPLICAS
export no_proxy='*'
# written prints the runbook's command that starts with some words.
written() { sed -e ':join' -e '/\\$/{N; s/\\\n//; b join}' "$root"/docs/runbook/{first-start,backup,lost-disks}.md | grep -m1 -P "^ {4,}$1"; }
follow() { say "$(written "$1" | xargs)"; eval "$(written "$1")"; }

mkdir -p /run/netns && mount -t tmpfs none /run/netns && sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.{all,default}.rp_filter=0 || exit 2
python3 "$root/tools/outside/delay.py" far 5 1000000 0 >delay.log &
await "the delay" 10 'ip link set far up' && ip route add default dev far table 9 || exit 2
n=0 hosts="r1 r2 r3 r4 r5 v1 v2 w1 p1 b1 b2 b3"
for host in $hosts; do
  echo "10.77.$((++n)).2 $host" >>hosts
  ip netns add $host && ip link add name $host up type veth peer name eth0 netns $host && ip addr add 10.77.$n.1/24 dev $host &&
    ip -n $host addr add 10.77.$n.2/24 dev eth0 && ip -n $host link set eth0 up && ip -n $host link set lo up && ip -n $host route add default via 10.77.$n.1 || exit 2
  [[ $host != b* ]] || ip rule add iif $host lookup 9 || exit 2
done
mount --bind hosts /etc/hosts || exit 2

follow 'kestrel init' >init.log || exit 1
for host in r1 r2 r3 r4 r5; do ip netns exec $host nft -f "$root/deploy/firewall-replica.nft" || exit 1; done
for host in v1 v2; do ip netns exec $host nft -f "$root/deploy/firewall-validator.nft" || exit 1; done
# boot runs each command that init printed for a machine. A beacon's machine may have a witness too.
boot() {
  local command
  mkdir -p "$1"
  while read -r command; do
    [[ $command != *--config* ]] || cp -an "cluster/$(grep -oP '\w+(?=/config)' <<<"$command")" "$1"
    ip netns exec "$1" env -C "$1" $command 2>>"$1.log" & pid[$1]=$!
  done < <(grep -oP "^  $1:\d+ +\K.*" init.log)
}
readyz() { ip netns exec "${1%:*}" curl -s -m 3 --cacert cluster/genesis/ca.pem "https://$1/readyz"; }
all_ready() {
  for node in r{1..5}:7401 v{1,2}:7601 w1:7901 p1:7801; do await "$node to be ready" 60 "readyz $node | grep -x ready" || { readyz $node; exit 1; }; done
}
for host in $hosts; do boot $host; done
await "the gates to wait" 30 'readyz r1:7401 | grep "run kestrel found"' || exit 1
follow 'export KESTREL_REPLICAS' && follow 'kestrel found' && mv cluster/authority.key* . || exit 1
all_ready
follow 'curl --cacert' && follow 'kestrel withdraw' </dev/null || exit 1
balance() { kestrel balance --key cluster/treasury.key --watchers w1:7901 | grep -oP '\$[\d,.]+' | xargs; }
# On a continuous chain the confirmed balance moves on within seconds, so that is the one to keep.
[ "${1:-}" != continuous ] || await "the withdrawal to be confirmed" 30 \
  'kestrel balance --key cluster/treasury.key --watchers w1:7901 --json | jq -e ".kestrel == 9999997500"' || exit 1
paid=$(balance)
sleep 4
eval "$(written 'kestrel backup' | sed 's|/etc/kestrel|r1/replica1|; s|/var/lib/kestrel/ledger|r1/replica1/data|; s|/mnt/backup/kestrel|backup|')" || exit 1

stop r1 r2 r3 r4 r5
rm -r r?/replica?
mkdir r1/replica1 && cp -a backup r1/replica1/data
for host in r1 r2 r3 r4 r5; do boot $host; done
! follow 'kestrel recover' && follow 'kestrel recover.*--yes' || exit 1
all_ready
await "the balances from before the loss, $paid" 30 '[ "$(balance)" = "$paid" ]' && say "the balances are $paid, as before" &&
  eval "$(written 'kestrel withdraw' | sed s/25.00/26.00/)" </dev/null
