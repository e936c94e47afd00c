#!/usr/bin/env bash
# Bug 10. One transfer of $10 in a retry loop, with 2-second blocks, while the only watcher is down. Nobody is hostile.
# Each try is stopped after 5 s. SIGKILL is the control. It fails unless the recipient has $10.
# Each try has a new home. In the second half it has a new copy of the key too, and so no file of an earlier try (bugs 108 and 559).
. "$(dirname "$0")/lib.sh"
kestrel devnet --preset hourly --json --providers 0 --set block_time=2s >nodes.json 2>devnet.log &
await "the devnet" 120 '[ -s nodes.json ]' || exit 2
KESTREL_REPLICAS=$(jq -r '.replicas | join(",")' nodes.json) KESTREL_WATCHERS=$(jq -r '.watchers[0]' nodes.json) KESTREL_KEY=devnet/treasury.key
export KESTREL_REPLICAS KESTREL_WATCHERS KESTREL_KEY
broken=0
for key in shared copied; do for signal in KILL TERM; do
  to=$(kestrel key new $key$signal.key)
  kestrel pay "$to" 1 -y >/dev/null || exit 2
  for _ in 1 2 3 4; do
    home=$(mktemp -dp "$PWD") file=$KESTREL_KEY
    [ $key = shared ] || { cp "$KESTREL_KEY" "$home/key" && file=$home/key; }
    HOME=$home XDG_STATE_HOME=$home/state timeout -s $signal 5 kestrel transfer "$to" 10 -y --key "$file" --watchers 127.0.0.1:9 >/dev/null 2>&1
    case $? in 0 | 3) break ;; esac
  done 2>/dev/null
  has=$(kestrel balance "$to" | tail -1)
  say "a $key key, stopped by SIG$signal: $has"
  [[ $has == *' $10.00, unconfirmed'* ]] || broken=1
done; done
exit $broken
