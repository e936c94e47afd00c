#!/usr/bin/env bash
# Bug 35. Drops ONE idle TCP flow from a devnet's watcher to its replica, and times how long the watcher answers nobody.
# It asks about once a minute, and fails if no answer comes within the seconds that it is given, by default 300.
. "$(dirname "$0")/lib.sh"
limit=${1:-300}
kestrel devnet --preset hourly --json --providers 0 --set block_time=2s >nodes.json 2>devnet.log &
await "the devnet" 120 '[ -s nodes.json ]' || exit 2
KESTREL_REPLICAS=$(jq -r '.replicas | join(",")' nodes.json) KESTREL_WATCHERS=$(jq -r '.watchers[0]' nodes.json) KESTREL_KEY=devnet/treasury.key
export KESTREL_REPLICAS KESTREL_WATCHERS KESTREL_KEY
kestrel balance || exit 2
watcher=$(ss -Hltnp "sport = :${KESTREL_WATCHERS##*:}" | grep -oP 'pid=\K\d+' | head -1)
# Each line gives a connection's two ports, and the bytes sent on it. A watcher that met a replica as it was starting has moved on to another.
sent() {
  ss -HtinpO state established "dport >= :7401 and dport <= :7405" | grep "pid=$watcher," |
    sed -nE 's/^[^:]*:([0-9]+) [^:]*:([0-9]+) .*bytes_sent:([0-9]+).*/\1 \2 \3/p' | sort
}
sleep 5; before=$(sent); kestrel balance >/dev/null
read -r port replica _ < <(comm -13 <(echo "$before") <(sent)) || exit 2 # This is the connection on which it has just asked.
say "its connections: $(sent | cut -d' ' -f1 | xargs); dropping only that from port $port to $replica"
nft -f - <<END || exit 2
table inet lost { chain in { type filter hook input priority 0; tcp sport $port tcp dport $replica drop; tcp sport $replica tcp dport $port drop; }; }
END
for ((SECONDS = 0; SECONDS < limit; )); do
  if said=$(kestrel balance 2>&1); then say "after $SECONDS s it answers"; exit 0; fi
  say "$SECONDS s: $(curl -s "$KESTREL_WATCHERS/readyz"); $said"
  sleep 55
done
exit 1
