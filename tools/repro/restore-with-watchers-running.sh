#!/bin/bash
# Every disk is lost, and the ledger is restored from a backup. A validator, a watcher and a provider keep running, and must follow it.
# With the argument "past", they are paused until the restored ledger has passed the old height on another history.
. "$(dirname "$0")/lib.sh"
ask() { curl -sS -m 5 "127.0.0.1:$1/kestrel.v1.Watcher/$2" -H 'Content-Type: application/json' -d "${3:-{\}}"; }
fail() { say "$*"; exit 1; }
found --validators 127.0.0.1:7602 --watchers 127.0.0.1:7901 --providers 127.0.0.1:7801
for name in $replicas validator1 watcher1 provider1; do start $name; done
await "the daemons" 30 'ready 7601 && ready 7901 && ready 7801' && epoch || exit 2
await "a snapshot" 60 'ls cluster/replica1/data/archive/snapshot-?' && backup >/dev/null && epoch && epoch || exit 2
chain=$(status chain) key=$(kestrel key show "$KESTREL_KEY")
# shellcheck disable=SC2034 # The condition of await reads them.
message="{\"chain\": \"$chain\", \"epoch\": 2}" feed="{\"key\": \"$key\", \"newest_first\": true}"
await "the watcher's answers" 30 'ask 7901 Verdict "$message" | grep -q accepted && ask 7901 Feed "$feed" | grep -q events' || exit 2
old=$(status height)
say "every disk is lost at block $old"

paused="${pid[validator1]} ${pid[watcher1]} ${pid[provider1]}"
[ "${1:-}" != past ] || kill -STOP $paused
lose_every_disk_and_restore
if [ "${1:-}" = past ]; then
  start validator2
  # The undone epoch 2 began with a withdrawal that was accepted, and the new one begins with an overdraft.
  await "a second validator" 30 'ready 7602' && kestrel transfer "$key" 900000000 --watchers= >>withdraw.log 2>&1 && epoch && epoch && await "block $old" 60 '[ $(status height) -gt $old ]' || exit 2
  stop validator2
  kill -CONT $paused
fi

# At this block time a restored ledger needs 18 s to reach the old height, so to wait for that would be too slow.
height=$(status height)
follows() { ask $1 Status | jq -e ".ready and (.height | tonumber) >= $height and (.height | tonumber) <= $(status height)"; }
await "the daemons to follow" 10 'follows 7601 && follows 7901 && follows 7801 && ask 7901 Feed "$feed" | grep -q events' ||
  fail "the validator says: $(validator); the watcher: $(curl -s 127.0.0.1:7901/readyz); the provider: $(curl -s 127.0.0.1:7801/readyz)"
say "all three follow, $(($(status height) - height)) blocks later"
if [ "${1:-}" = past ]; then
  await "the watcher's last word" 10 'verdict=$(ask 7901 Verdict "$message") && ! grep -q unavailable <<<"$verdict"'
  # shellcheck disable=SC2154 # The condition of await sets it.
  jq -e '.confirmed and (.accepted | not)' >/dev/null <<<"$verdict" || fail "the new epoch 2 began with an overdraft, and the watcher says: $verdict"
fi
attack || exit 1
await "the three to be ready, with no alarm" 10 'ready 7601 && ready 7901 && ready 7801'
