#!/bin/bash
# A chain is founded on five machines, and saves a payment. Five new machines are then given all that init wrote, and
# then all that the old machines held just before their first start. They must not found the chain again (bug 190).
# A machine is a pair of namespaces, with a name and an id of its own.
. "$(dirname "$0")/lib.sh"
cat >on <<'END'
#!/bin/bash
[ -n "${MACHINE:-}" ] || MACHINE=$1 exec unshare -m -u "$0" "${@:2}"
hostname "$MACHINE" && md5sum <<<"$MACHINE" | cut -c-32 >"$MACHINE.id" || exit 2
[ ! -e /etc/machine-id ] || mount --bind "$MACHINE.id" /etc/machine-id || exit 2
exec "$@"
END
chmod +x on
found && unfounded
tar cf from-init.tar cluster/replica?
tar cf from-the-machines.tar cluster/replica?
for name in $replicas; do WRAP="on old-$name" start $name; done
authority found || exit 2
for port in 7401 7402 7403 7404 7405; do await "port $port to be ready" 30 "ready $port" || exit 2; done
kestrel withdraw 1.00 --yes >>withdraw.log 2>&1 || exit 2
for copy in from-init from-the-machines; do
  stop $replicas
  rm -rf cluster/replica? && tar xf $copy.tar || exit 2
  for name in $replicas; do WRAP="on new-$name" start $name; done
  await "the gate to open or to ask for an operator" 30 'ready 7401 || asks found' || exit 2
  if ready 7401; then
    say "THE CHAIN WAS FOUNDED AGAIN, with the copy $copy"
    exit 1
  fi
  say "with the copy $copy, replica 1 says: $(curl -s 127.0.0.1:7401/readyz)"
done
exit 0
