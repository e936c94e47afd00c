# Five real replicas and one validator, each in a network namespace of its own.
# The scripts beside this file source it. They need root, iproute2, nftables, curl and jq.
# KESTREL names the program, and RUN a directory for the nodes and their logs. Without RUN they are kept only after a failure.
#
# A script's optional arguments choose a variant or a control, which its first lines describe. They are off so that the plain run
# plays the fault itself; give "control" to see that the fault is what causes a failure. They have no gain to measure. The scripts
# are named in their bugs' journal entries, such as journal/bugs/bug-28-strangers-at-the-peers-port.md and
# journal/bugs/bug-29-a-leader-that-cannot-commit.md.
# shellcheck shell=bash disable=SC2034 # The scripts that source this file read its variables.
set -eu
if [ -z "${INSIDE:-}" ]; then
  named=${RUN:-}
  export RUN=${RUN:-$(mktemp -d)}
  mkdir -p "$RUN"
  [ -n "${KESTREL:-}" ] || { go build -o "$RUN/kestrel" ./cmd/kestrel; export KESTREL=$RUN/kestrel; }
  INSIDE=1 unshare --net --mount bash "$0" "$@"
  [ -n "$named" ] || rm -rf "$RUN"
  exit
fi
mkdir -p /run/netns && mount -t tmpfs none /run/netns
export KESTREL_PRESET=hourly # as --preset does
declare -A pid
trap 'kill -9 "${pid[@]}" 2>/dev/null || true; wait 2>/dev/null' EXIT
ip link set lo up
ip link add br0 type bridge && ip addr add 10.77.0.100/24 dev br0 && ip link set br0 up
for n in 1 2 3 4 5 6; do # The sixth is the validator's.
  ip netns add r$n
  ip link add v$n type veth peer name eth0 netns r$n
  ip link set v$n master br0 up
  ip -n r$n addr add 10.77.0.$n/24 dev eth0 && ip -n r$n link set eth0 up && ip -n r$n link set lo up
done
C=$RUN/cluster
XDG_STATE_HOME=$(realpath "$RUN")/state # A command that signs would otherwise write to the user's home.
export XDG_STATE_HOME
ALL=10.77.0.1:7401,10.77.0.2:7401,10.77.0.3:7401,10.77.0.4:7401,10.77.0.5:7401
say() { printf '%4ds  %s\n' $SECONDS "$*"; }
flags() { :; }
# shellcheck disable=SC2046 # Each flag is an argument.
start() { ip netns exec r$1 "$KESTREL" replica --config "$C/replica$1/config.toml" $(flags $1) >>"$RUN/replica$1.log" 2>&1 & pid[$1]=$!; }
validator() { ip netns exec r6 "$KESTREL" validator --config "$C/validator1/config.toml" >>"$RUN/validator.log" 2>&1 & pid[validator]=$!; }
stop() { kill -9 "${pid[$1]}"; wait "${pid[$1]}" 2>/dev/null || true; unset "pid[$1]"; }
alive() { kill -0 "${pid[$1]}" 2>/dev/null; }
ask() { curl -sm 3 --cacert "$C/genesis/ca.pem" --json '{}' "https://10.77.0.$1:7401/kestrel.v1.Ledger/Replica" || echo '{}'; }
readyz() { curl -sm 3 --cacert "$C/genesis/ca.pem" "https://10.77.0.$1:7401/readyz" || echo "no answer"; }
height() { ask "$1" | jq -r '.height // 0'; }
leader() { ask "$1" | jq -r '.leader // 0'; }
show() { for n in 1 2 3 4 5; do say "replica $n: leader $(leader $n), height $(height $n), $(readyz $n)"; done; }
withdraw() { "$KESTREL" withdraw "$@" -y --anew --key "$C/treasury.key" --ca "$C/genesis/ca.pem" --replicas $ALL; }
# found takes more flags for kestrel init. The constants are the reference's unless those change them.
found() { init --trial "$@"; launch; }
init() { "$KESTREL" init --dir "$C" --replicas $ALL --validators 10.77.0.6:7601 "$@" >"$RUN/init.log"; }
launch() {
  for n in 1 2 3 4 5; do start $n; done
  "$KESTREL" found --authority-key "$C/authority.key" --ca "$C/genesis/ca.pem" --replicas $ALL >"$RUN/found.log"
  validator
  for n in 1 2 3 4 5; do
    for _ in $(seq 300); do [ "$(readyz $n)" = ready ] && break; sleep 0.2; done
  done
}
# watch follows a replica for some seconds, and sets gap to the longest time for which its height stood.
watch() {
  local end=$((SECONDS + $2)) last since now
  last=$(height $1) || true
  since=$SECONDS
  gap=0
  while [ $SECONDS -lt $end ]; do
    sleep 0.5; now=$(height $1)
    gap=$((SECONDS - since > gap ? SECONDS - since : gap))
    [ "$now" -le "$last" ] || { last=$now; since=$SECONDS; }
  done
}
# part drops all packets between one host and some others.
part() {
  local others
  others=$(printf '10.77.0.%s\n' "${@:2}" | paste -sd,)
  ip netns exec r$1 nft "table inet part { chain in { type filter hook input priority 0; ip saddr { $others } drop; }; chain out { type filter hook output priority 0; ip daddr { $others } drop; }; }"
}
# hang_disk restarts a replica on a disk of its own. Once it is ready, no read or write of that returns until the script ends.
hang_disk() {
  local data=$C/replica$1/data
  stop $1
  mkfs.ext4 -q -d "$data" "$RUN/disk.img" 1G >/dev/null && mount -o loop "$RUN/disk.img" "$data"
  exec {disk}> >(exec python3 "$(dirname "$0")/hang-disk.py" "$data")
  start $1 {disk}>&-
  until [ "$(readyz $1)" = ready ]; do sleep 0.2; done
  echo hang >&$disk
  trap 'echo end >&$disk; kill -9 "${pid[@]}" 2>/dev/null || true; wait 2>/dev/null' EXIT
}
