#!/bin/bash
# The runbook's "Go from five replicas to seven", in the middle of a dispute. It fails unless the truth wins that, and the
# ledger still pays, and knows every earlier withdrawal, after three of the first five replicas have been destroyed.
. "$(dirname "$0")/lib.sh"
found
for name in $replicas validator1; do start $name; done
for port in 740{1..5} 7601; do await "port $port to be ready" 60 "ready $port" || exit 2; done
escrow=$(status escrow)
withdraw() { kestrel withdraw "$1" --yes --json "${@:2}" | jq -er .id >>ids; }
withdraw 10.00 --wait || exit 1
kestrel safe-to-stop 1 --wait && kestrel safe-to-stop 2 --wait || exit 1

disputed=$(status open_epoch)
withdraw 20.00 || exit 1
kestrel attack --genesis cluster/genesis --epoch "$disputed" --members 1 --claims 1 --lies 1 --lie-at withdrawal --lie-kind steal --cores 1 >attack.log 2>&1 &
await "a dispute" 30 '[ $(ledger Game | jq ".game.claims | length") = 2 ]' || exit 2
stop $replicas validator1

list() { printf "'$1%s'," $(seq "$2" $(($2 + 6))); }
for n in 6 7; do
  mkdir cluster/replica$n && cp -a cluster/replica5/genesis cluster/replica$n
  sed -E "/listen =/s/05'/0$n'/" cluster/replica5/config.toml >cluster/replica$n/config.toml
done
for n in 1 2 3 4 5 6 7; do
  credentials=cluster/replica$n/credentials
  rm -rf $credentials && mkdir -m 700 $credentials && kestrel key new $credentials/replica.key >/dev/null 2>&1
  eval "$(grep -m1 'kestrel certify.*--grow' "$root/docs/runbook/seven-replicas.md" |
    sed "s|ADDRESS|$(kestrel key show $credentials/replica.key)|; s|--replica 6|--replica $n|; s|authority.key >|cluster/&|; s|certificate.json|$credentials/&|")" || exit 1
  sed -i "s|^peers = .*|peers = [$(list 127.0.0.1: 7501)]|; s|^wallet_replicas = .*|wallet_replicas = [$(list http://127.0.0.1: 7401)]|" cluster/replica$n/config.toml
done
sed -i "s|^seat_ports = .*|seat_ports = [$(list 127.0.0.1: 7701)]|" cluster/validator1/config.toml
for name in validator1 $replicas replica6 replica7; do start $name; done
export KESTREL_REPLICAS=$KESTREL_REPLICAS,127.0.0.1:7406,127.0.0.1:7407
await "the dispute to end" 60 '[ $(status confirmed_epoch) -ge $disputed ]' || exit 1
[ "$(ledger Epoch "{\"number\": $disputed}" | jq -r .epoch.claimant)" = "$(kestrel key show cluster/owner1.key)" ] || { say "THE LIAR WON"; exit 1; }

for wrong in "--of 5" "--of 9" "--grow --of 5" "--grow --of 11"; do
  ! authority certify "$(kestrel key show cluster/owner1.key)" --replica 1 --generation 3 $wrong || { say "certify took $wrong"; exit 1; }
done
kestrel safe-to-stop 1 --wait || exit 1
stop replica1 replica2 replica3
rm -r cluster/replica[123]
withdraw 30.00 --wait || exit 1
while read -r id; do
  kestrel status "$id" --wait --json --replicas 127.0.0.1:7407 | grep -q STAGE_PAID || { say "replica 7 does not say that $id was paid"; exit 1; }
done <ids
[ "$(ledger Status {} 7407 | jq -r .escrow)" = $((escrow - 6000)) ] && say "seven replicas paid each withdrawal once, and went on without three"
