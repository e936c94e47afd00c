#!/bin/bash
# A good backup is taken under load. Two records later, further runs are killed: while they copy the state, the blocks and the snapshot,
# at the commit, and just after it. One also meets a second run. Then every disk is lost, twice, and the ledger is restored from what the
# kills left behind. The validator loses its disk too, so the chain pays again only if the backup holds the recorded state.
. "$(dirname "$0")/lib.sh"
fail() { say "$*"; exit 1; }
contents() { (cd backup && find . -path ./draft -prune -o -type f -print0 | sort -z | xargs -0 sha256sum); }
# killed_at kills a run as it enters a system call, and takes strace's flags for which file the call must name.
killed_at() {
  local call=$1; shift
  UNDER="strace -f -o /dev/null $* -e trace=$call -e inject=$call:signal=KILL" backup >>backup.log 2>&1
  [ $? = 137 ] || { say "the backup was not killed at $call $*: $(tail -1 backup.log)"; exit 2; }
}
# Replicas that are short of cores withhold ticks, so a stuck chain says whether they were.
core_waits() { cat /proc/"${pid[replica1]}"/task/*/schedstat | awk '{ ran += $1; waited += $2 } END { printf "ran for %.1f s, and waited %.1f s for a core", ran / 1e9, waited / 1e9 }'; }
pays_again() {
  stop validator1
  rm -rf cluster/validator1/data
  lose_every_disk_and_restore
  [ "$(status height)" -ge "$1" ] || fail "THE LEDGER IS OLDER THAN THE LAST GOOD BACKUP"
  start validator1
  await "the game that the backup caught" 40 '[ $(status recorded_epoch) = $(($(status open_epoch) - 1)) ]' && epoch ||
    fail "THE CHAIN IS STUCK; replica 1 $(core_waits); the validator says: $(validator); the ledger: $(ledger Status | jq -c "del(.constants)"); its game: $(ledger Game)"
  say "a new withdrawal was paid"
}

found --accounts 1000 --set trace_bits=22
for name in $replicas validator1; do start $name; done
await "the validator" 30 'ready 7601' && epoch || exit 2
timeout 120 kestrel load --genesis cluster/genesis --record run --withdrawals 800 >load.log 2>&1 & load=$!
while kill -0 $load 2>/dev/null; do
  good=$(status height)
  backup >>backup.log 2>&1 || fail "A BACKUP FAILED UNDER LOAD: $(tail -1 backup.log)"
  sleep 0.5
done
wait $load || exit 2
say "$(wc -l <backup.log) backups were taken under load. $(tail -1 backup.log)"
contents >good.sums
epoch && epoch || exit 2

killed_at '/^rename'
killed_at pwrite64
killed_at '/^rename' -P "$INSIDE/backup/draft/archive/snapshot-b.new"
UNDER="strace -f -o /dev/null -P $INSIDE/backup/draft/archive/label.new -e inject=write:delay_enter=5s -e inject=/^rename:signal=KILL" \
  backup >>backup.log 2>&1 & first=$!
await "the first of two runs" 20 '[ ! -e backup/draft/archive/snapshot-a ] && [ -e backup/draft/archive/label.new ]' || exit 2
backup 2>&1 | grep -q 'another backup' || fail "A SECOND RUN WAS NOT REFUSED"
wait $first
[ $? = 137 ] || { say "the first of two runs was not killed: $(tail -1 backup.log)"; exit 2; }
killed_at '/^rename' -P "$INSIDE/backup/committed"
contents | cmp - good.sums || fail "A RUN THAT WAS KILLED CHANGED THE BACKUP"
cp -a backup before-commit

committed=$(status height)
killed_at '/^rename' -P "$INSIDE/backup/committed/archive/snapshot-b"
say "restoring a backup that was killed just after its commit"
pays_again $((committed - 5))
rm -rf backup && mv before-commit backup
say "restoring a backup that was killed just before its commit"
pays_again $((good - 5))
