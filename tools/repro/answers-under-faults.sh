#!/bin/bash
# Every answer to a batch, and the reads and receipts straight after it, must be true of the blocks. Meanwhile leaders are killed,
# wiped and paused, indexes are deleted, and all five replicas are killed at once. The first argument is the seconds.
# With a second, "merges", the only fault is that replica 1 is killed as it compacts its index.
. "$(dirname "$0")/lib.sh"
go build -C "$root" -o "$INSIDE/answers" ./internal/lab/answers || exit 2
kestrel init --trial --preset continuous --replicas "$KESTREL_REPLICAS" --validators 127.0.0.1:7601 --accounts 100 --set block_time=150ms --set move_lifetime=20 \
  --set window=80 --set dormant_ticks=80 --set censorship_budget=10 --set absence_budget=30 --set pipeline_ticks=8 --set record_epochs=60 >init.log || exit 2
for name in $replicas validator1; do start $name; done
await "the validator" 30 'ready 7601' || exit 2
answers -for "${1:-60}s" & sender=$!
RANDOM=1 end=$((SECONDS + ${1:-60})) faults='' merged=0
while [ $SECONDS -lt $end ]; do
  for port in 7401 7402 7403 7404 7405; do await "port $port" 60 "ledger Replica '{}' $port | jq -e .serving | grep true" || exit 1; done
  if [ "${2:-}" = merges ]; then
    # Each stop writes a table, and eight new ones start a merge. One more is that merge's output.
    sleep 0.5
    tables=(cluster/replica1/data/archive/index/*.sst)
    [ ${#tables[@]} -ge ${last:-1} ] || merged=${#tables[@]}
    last=${#tables[@]} faults+=" $last"
    kill "${pid[replica1]}"
    while kill -0 "${pid[replica1]}" 2>/dev/null; do
      tables=(cluster/replica1/data/archive/index/*.sst)
      [ ${#tables[@]} -le $((8 + merged)) ] || { stop replica1; faults+=" killed"; }
    done
    start replica1
    continue
  fi
  sleep "$((RANDOM % 3)).$((RANDOM % 100))"
  leader=replica$(ledger Replica | jq -r '.leader // 1') fault=$((RANDOM % 6))
  faults+=" $fault"
  case $fault in
    0) stop $leader; start $leader ;;
    1) stop $leader; rm -r cluster/$leader/data; start $leader ;;
    2) kill -STOP "${pid[$leader]}"; sleep 3.5; kill -CONT "${pid[$leader]}" ;;
    3) stop $leader; rm -r cluster/$leader/data/archive/index; start $leader ;;
    4 | 5)
      for name in $replicas; do kill -9 "${pid[$name]}"; done
      stop $replicas
      [ $fault = 4 ] || rm -r cluster/$leader/data
      for name in $replicas; do start $name; done ;;
  esac
done
say "the faults were:$faults"
wait $sender
