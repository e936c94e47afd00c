#!/bin/bash
# A flood follows the leader's link to the seats, while Raft has a private network. It fails unless ticks keep 90% of their rate.
set -e
KEEP=$(mktemp -d) WINDOW=40 FLOOD=120 PRIVATE=1
export KEEP WINDOW FLOOD PRIVATE
trap 'rm -rf "$KEEP"' EXIT
"$(dirname "$0")/flooded-link.sh" upstream
grep -q 'dropped [0-9]\{5\}' "$KEEP/queues.log" # The flood was felt.
awk -v flood=$FLOOD '/ ticks, [1-9]/ && $1 < flood { if (!n++) { from = $1; first = $7 } to = $1; last = $7 }
  END { print last - first " ticks in " to - from " s"; exit !(to - from >= 60 && (last - first) * 2 >= 0.9 * (to - from)) }' "$KEEP/progress.log"
