#!/bin/bash
# The replicas' disk fills. Payments must be refused while a free withdrawal is still paid, and be taken again once there is room.
. "$(dirname "$0")/lib.sh"
mkdir cluster && mount -t tmpfs -o size=2g none cluster || exit 2 # Only this script's own namespace sees it.
found
for name in $replicas validator1; do start $name; done
await "a block" 60 '[ $(status height) -gt 20 ]' || exit 2
refusing() { for port in 7401 7402 7403 7404 7405; do [ "$(ledger Replica {} $port | jq '.disk.refusing // false')" = "$1" ] || return 1; done; }
fallocate -l $(($(df -B1 --output=avail cluster | tail -1) - 300000000)) cluster/filler || exit 2
await "the refusals" 30 'refusing true' || { say "NOBODY REFUSES"; exit 1; }
kestrel deposit 1.00 --yes >deposit.log 2>&1 &
deposit=$!
kestrel withdraw 1.00 --yes --force --anew >withdraw.log 2>&1 || { say "A FREE WITHDRAWAL WAS NOT SAVED"; exit 1; }
await "its epoch to be recorded" 120 '[ $(status recorded_epoch) -ge 1 ]' || { say "THE GAME HAS STOPPED"; exit 1; }
kill -0 $deposit 2>/dev/null || { say "THE DEPOSIT DID NOT WAIT: $(cat deposit.log)"; exit 1; }
rm cluster/filler
wait $deposit || { say "THE DEPOSIT FAILED THOUGH THERE IS ROOM: $(cat deposit.log)"; exit 1; }
cat deposit.log
