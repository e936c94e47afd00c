#!/bin/bash
# Three replicas and a validator, each on a machine of its own behind the firewall in deploy/. The replicas have names, and run as an
# unprivileged user under the address families of their unit. It fails unless every probe comes back and a liar loses. It needs root.
. "$(dirname "$0")/lib.sh"
(cd "$root" && go test -c -o "$INSIDE/confine" ./internal/replica) || exit 2
# That user may not be able to read the checkout, so the program and the unit are copied.
cp -L kestrel program && mkdir -p deploy internal/replica && cp "$root/deploy/kestrel-replica.service" deploy/ || exit 2
mkdir -p /run/netns && mount -t tmpfs none /run/netns && ip link add world type bridge && ip addr add 10.77.0.100/24 dev world && ip link set world up || exit 2
printf '10.77.0.%d r%d\n' 1 1 2 2 3 3 >hosts && mount --bind hosts /etc/hosts || exit 2
machine() { # name, number, kind
  ip netns add "$1" && ip link add name "$1" master world up type veth peer name eth0 netns "$1" && ip -n "$1" addr add "10.77.0.$2/24" dev eth0 &&
    ip -n "$1" link set eth0 up && ip -n "$1" link set lo up && ip netns exec "$1" nft -f "$root/deploy/firewall-$3.nft" || exit 2
}
for n in 1 2 3; do machine r$n $n replica; done
machine v1 4 validator

export KESTREL_REPLICAS=r1:7401,r2:7401,r3:7401 KESTREL_CA=cluster/genesis/ca.pem
ledger() { curl -sk --noproxy '*' -m 5 "https://r1:7401/kestrel.v1.Ledger/$1" --json "${2:-{\}}"; }
validator() { ip netns exec v1 curl -sk --noproxy '*' -m 2 https://127.0.0.1:7601/readyz; }
metrics() { for n in 1 2 3; do curl -sk --noproxy '*' -m 5 "https://r$n:7401/metrics"; done; }
found --set block_time=200ms --set window=60 --set absence_budget=20
chmod 755 . && chown -R nobody cluster/replica? || exit 2
for n in 1 2 3; do
  TEST_CONFINED="$INSIDE/program replica --config $INSIDE/cluster/replica$n/config.toml" \
    ip netns exec r$n setpriv --reuid nobody --regid nogroup --clear-groups env -C internal/replica "$INSIDE/confine" -test.run UnderItsSystemdUnit 2>replica$n.log &
done
WRAP="ip netns exec v1" start validator1
await "the validator" 60 'validator | grep -x ready' || exit 2
await "every probe to come back" 30 '[ $(metrics | grep -cx "kestrel_ledger_probed_peers 2") = 3 ]' || exit 1
await "an operator's command on a replica's machine" 30 'ip netns exec r1 kestrel safe-to-stop 1' || exit 1
attack || exit 1
[ "$(grep -l 'watching for floods.*interface=eth0' replica?.log | wc -l)" = 3 ] || { say "a replica does not watch its interface"; exit 1; }
# The others rest on settings of the whole machine.
! metrics | grep -E 'kestrel_defence_off.*"(counter|probes|badges|untracked)".* 1$'
