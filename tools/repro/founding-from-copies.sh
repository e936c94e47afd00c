#!/bin/bash
# A chain is founded as the runbook says, with kestrel found, and saves a payment. Its replicas must not found it again on empty
# disks if their settings are copied back (bug 200), nor on clones that share the id of the machine where init ran (bug 201).
. "$(dirname "$0")/lib.sh"
found && unfounded
tar cf from-init.tar cluster/replica?
tar cf settings.tar cluster/replica?
for name in $replicas; do start $name; done
authority found || exit 2
for port in 7401 7402 7403 7404 7405; do await "port $port to be ready" 30 "ready $port" || exit 2; done
kestrel withdraw 1.00 --yes >>withdraw.log 2>&1 || exit 2

failed=0
judge() {
  await "the gate to open or to ask for an operator" 30 'ready 7401 || asks found' || exit 2
  if ready 7401 || authority found; then
    say "THE CHAIN WAS FOUNDED AGAIN, $1"
    failed=1
  else
    say "$1, the gates stay shut"
  fi
}

# A tool that sets up machines is run again (bug 294).
authority found || exit 2

stop $replicas
tar xf settings.tar || exit 2
for name in $replicas; do start $name --data-dir "unmounted/$name"; done
judge "with the directories copied back"

stop $replicas
rm -rf unmounted cluster/replica?/{config.toml,credentials,genesis} && tar xf settings.tar || exit 2
for name in $replicas; do start $name --data-dir "unmounted/$name"; done
judge "with the directories replaced by their copies" # bug 292

stop $replicas
rm -rf cluster/replica? && tar xf from-init.tar || exit 2
printf '#!/bin/sh\nhostname "$1" && shift && exec "$@"\n' >named && chmod +x named
for name in $replicas; do WRAP="unshare -u named clone-$name" start $name; done
judge "on clones"
exit $failed
