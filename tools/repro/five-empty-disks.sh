#!/bin/bash
# A chain saves a payment. Then all five replicas start on empty directories, as when their disks are not mounted.
# They must wait, and go on from where they were once the disks are back.
. "$(dirname "$0")/lib.sh"
found
for name in $replicas; do start $name; done
for port in 7401 7402 7403 7404 7405; do await "port $port to be ready" 30 "ready $port" || exit 2; done
kestrel withdraw 1.00 --yes >>withdraw.log 2>&1 || exit 2
height=$(status height)
stop $replicas
for name in $replicas; do start $name --data-dir "unmounted/$name"; done
if await "a second founding" 10 'ready 7401'; then
  say "THE CHAIN WAS FOUNDED AGAIN"
  exit 1
fi
say "replica 1 says: $(curl -s 127.0.0.1:7401/readyz)"
stop $replicas
for name in $replicas; do start $name; done
await "the ledger to go on from block $height" 30 '[ $(status height) -gt $height ]'
