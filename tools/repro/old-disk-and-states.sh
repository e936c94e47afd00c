#!/bin/bash
# Bug 163. After an accepted loss, a disk from before it is put back, as the runbook allows. While it waits behind its gate, three other
# replicas restart, one at a time. They must go on keeping the states of their own ledger, and withdrawals must still be paid.
. "$(dirname "$0")/lib.sh"
found
for name in $replicas validator1; do start $name; done
await "the chain" 60 'ready 7401 && ready 7601' || exit 2
epoch && backup || exit 2
for _ in 1 2 3 4; do epoch || exit 2; done
stop replica5
cp -a cluster/replica5/data old
start replica5
lose_every_disk_and_restore
epoch || exit 2

stop replica5
rm -rf cluster/replica5/data
cp -a old cluster/replica5/data
start replica5
await "the old disk to be read" 30 'ledger Replica {} 7405 | jq -e .height' || exit 2
for n in 1 2 3; do
  stop replica$n
  start replica$n
  await "replica $n" 30 "ready 740$n" || exit 1
done
await "the advice that the old disk may go" 30 'kestrel safe-to-stop 5' || exit 1
stop replica5
rm -rf cluster/replica5/data
start replica5
await "replica 5" 30 "ready 7405" || exit 1
epoch && epoch && say "withdrawals are still paid"
