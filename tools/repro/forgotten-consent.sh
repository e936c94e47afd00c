#!/bin/bash
# Bug 423. A loss is accepted, and an old line that once did so stays in a replica's file. When the same backup is restored again, the gates must ask.
. "$(dirname "$0")/lib.sh"
found
for name in $replicas; do start $name; done
await "the chain" 60 'ready 7401' && await "a backup" 60 backup || exit 2
restore() {
  stop $replicas
  rm -rf cluster/replica?/data
  cp -a backup cluster/replica1/data
  for name in $replicas; do start $name; done
}
restore
await "the gate to ask" 60 'asks recover' || exit 2
stop replica1
sed -i "1i accept_loss_after = 738104926550317" cluster/replica1/config.toml
start replica1
authority recover --yes || exit 2
await "the ledger" 60 'ready 7401' && kestrel withdraw 1.00 --yes >withdraw.log 2>&1 || exit 2

restore
await "the gate to ask, or to open" 60 'asks recover || ready 7401' || exit 2
sleep 5
! ready 7401 || { say "THE GATES OPENED UNASKED"; exit 1; }
