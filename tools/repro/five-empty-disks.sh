#!/bin/bash
# A chain saves a payment. Then all five replicas start on empty directories, as when their disks are not mounted.
# They must wait, even if the settings that init wrote have been copied to them again (bug 116) or replaced
# by exact copies (bug 293), and go on from where they were once the disks are back.
. "$(dirname "$0")/lib.sh"
found
tar cf settings.tar --exclude data cluster/replica?
for name in $replicas; do start $name; done
for port in 7401 7402 7403 7404 7405; do await "port $port to be ready" 30 "ready $port" || exit 2; done
kestrel withdraw 1.00 --yes >>withdraw.log 2>&1 || exit 2
height=$(status height)
for settings in kept "copied back" "mirrored"; do
  stop $replicas
  [ "$settings" != mirrored ] || rm -rf unmounted cluster/replica?/{config.toml,credentials,genesis}
  [ "$settings" = kept ] || tar xf settings.tar
  for name in $replicas; do start $name --data-dir "unmounted/$name"; done
  if await "a second founding" 10 'ready 7401'; then
    say "THE CHAIN WAS FOUNDED AGAIN, with the settings $settings"
    exit 1
  fi
  say "with the settings $settings, replica 1 says: $(curl -s 127.0.0.1:7401/readyz)"
done
stop $replicas
for name in $replicas; do start $name; done
await "the ledger to go on from block $height" 30 '[ $(status height) -gt $height ]'
