#!/bin/bash
# The backup's disk, which /etc/fstab names, is not mounted for one run. That run must fail, and begin no new backup (bug 353).
. "$(dirname "$0")/lib.sh"
found
for name in $replicas; do start $name; done
await "a block" 60 '[ $(status height) -gt 20 ]' || exit 2
mkdir disk mnt && echo "$PWD/disk $PWD/mnt none bind 0 0" >fstab || exit 2
mount --bind fstab /etc/fstab || exit 2 # Only this script's own namespace sees it.
run() { kestrel backup --genesis cluster/replica1/genesis cluster/replica1/data mnt/kestrel; }

mount --bind disk mnt || exit 2
run || { say "THE FIRST BACKUP FAILED"; exit 1; }
umount mnt || exit 2
run && { say "A BACKUP SUCCEEDED WITHOUT ITS DISK"; exit 1; }
[ -z "$(ls -A mnt)" ] || { say "A BACKUP WROTE TO THE WRONG DISK"; exit 1; }
mount --bind disk mnt || exit 2
run || { say "THE BACKUP FAILED THOUGH ITS DISK WAS BACK"; exit 1; }
