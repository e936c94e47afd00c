#!/bin/bash
# 5340. The replicas' certificates are reissued as docs/runbook/public-port.md says: the new authority is appended to every ca.pem,
# and each replica gets its two files and is restarted. Every watcher and provider then loses the ledger until it is restarted.
# The control restarts those two after the append, which the runbook does not ask for. It needs openssl.
. "$(dirname "$0")/lib.sh"
command -v openssl >/dev/null || broken "no openssl"
ready() { curl -ksf -m 2 "https://$1/readyz" || curl -sf -m 2 "$1/readyz"; }
export KESTREL_CA=$work/cluster/genesis/ca.pem
ALSO=provider1 rehearse --tls
await provider 30 "ready $P"
key="-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 100"
must openssl req -x509 $key -keyout ca.key -out ca.crt -subj /CN=new
must openssl req -x509 -CA ca.crt -CAkey ca.key $key -keyout tls.key -out tls.crt -subj /CN=node -addext subjectAltName=IP:$h -addext basicConstraints=CA:FALSE
for file in cluster/genesis/ca.pem cluster/*[0-9]/ca.pem; do cat ca.crt >>$file; done
[ $control ] && { stop watcher1 provider1; start watcher1; start provider1; }
for n in 1 2 3 4 5; do
  must timeout 60 "$K" safe-to-stop $n --wait
  cp tls.crt tls.key cluster/replica$n/; stop replica$n; start replica$n
done
for at in "${R[@]}"; do await "ready $at" 30 "ready $at"; done
sleep 15
within 30 "ready $W && ready $P" && right "the watcher and the provider follow the ledger"
kestrel deposit 5.00 --timeout 10s 2>&1 | tail -n 2
fault "45 s after the last replica, the watcher says: $(curl -ks https://$W/readyz)"
