#!/bin/bash
# many-epochs.sh [EPOCHS]: a replica, a validator and a watcher settle 100,000 epochs, with blocks of 10 ms and a minute's retention.
# It fails if a node's heap, goroutines or open files, or a replica's or a validator's disk, grow between the second fifth and the last.
# A watcher keeps every verdict, so its disk is only reported. See journal/many-epochs.md.
export LIMIT_S=7200
. "$(dirname "$0")/lib.sh"
epochs=${1:-100000} KESTREL_REPLICAS=127.0.0.1:7401
declare -A port=([replica1]=7401 [validator1]=7601 [watcher1]=7901)

kestrel init --trial --preset continuous --replicas $KESTREL_REPLICAS --validators 127.0.0.1:7601 --watchers 127.0.0.1:7901 --accounts 1000 \
  --set block_time=10ms --set close_blocks=1 --set record_epochs=512 >init.log || exit 2
start replica1 --retention 60s; start validator1; start watcher1
await "the nodes" 60 'ready 7601 && ready 7901' || exit 2
kestrel load --genesis cluster/genesis --record record --accounts 1000 --amount dust --per-s 250 --for 2h >load.log 2>&1 &

last=-1
while sleep 2 && paid=$(status confirmed_epoch) && [ "${paid:-0}" -lt "$epochs" ]; do
  [ "$paid" != "$last" ] && last=$paid moved=$SECONDS
  [ $((SECONDS - moved)) -lt 60 ] || { say "THE CHAIN IS STUCK AT EPOCH $paid; the validator says: $(validator)"; exit 1; }
  for name in "${!port[@]}"; do
    { curl -s "127.0.0.1:${port[$name]}/metrics"; echo "disk_bytes $(du -sB1 "cluster/$name/data" 2>/dev/null | cut -f1)"; } |
      grep -E '^(go_memstats_heap_alloc_bytes|go_goroutines|process_open_fds|disk_bytes) ' | sed "s/^/$((paid * 5 / epochs)) $name /"
  done
done >samples.log

# The least value in a fifth is the one nearest to a collection, or to a pruning.
say "$epochs epochs took $SECONDS s"
awk '{ key = $2 " " $3; keys[key]; if (!((key, $1) in least) || $4 + 0 < least[key, $1]) least[key, $1] = $4 + 0 }
  END {
    for (key in keys) {
      grew = least[key, 4] > 1.1 * least[key, 1] + (key ~ /bytes/ ? 2^21 : 10) && key != "watcher1 disk_bytes"
      printf "%s: %d, then %d%s\n", key, least[key, 1], least[key, 4], grew ? ", WHICH HAS GROWN" : ""
      failed += grew; seen++
    }
    exit failed || seen != 12
  }' samples.log
