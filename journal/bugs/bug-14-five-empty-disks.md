# Bug 14: five empty disks founded the chain again

**How it showed.** Five replicas that started on empty or unmounted disks began again at block 1, and a payment of block 103 was saved again in block 5.

**The cause.** The gate took five empty logs for a first start. Nothing on a disk can tell the two apart, since the disks are what is missing.

**The fix.** `kestrel init` writes a *word* for each replica, beside its credentials. When every log is empty and most are not vouched for, the gates wait unless each of those
has its word. A replica deletes its word, durably, after its log is vouched for and before its gate opens. So a power cut leaves it the word or the log, and whoever has held an
entry has no word. One that was down meanwhile keeps its word, which is useless without the others'. A word that cannot be deleted stops the replica before it votes.

**The tests.** `TestFiveEmptyDisksDoNotFoundTheChainAgain`, both `founding_test.go`, `tools/repro/five-empty-disks.sh` and `proofs/founding.pml`.

**What it cost.** A field in the gate's report (`kestrel-stream/5`), and one writable directory in the unit. A first start more than a week after `init` needs `kestrel found`.

**What was rejected.** A flag stays in a unit's file. A word in the data directory is missed when `--data-dir` names another, and one under a mount point comes back just when the disk is
not mounted. Spending the word at the first write would have let three words suffice, since a replica that lost its disk just then has none.

**What it cannot do.** Five unspent copies of the words are the operator's word again. That is why they lapse, and why they now count on one machine only ([bug 190](bug-190-five-new-machines.md)).

**The attack on the fix.** On real processes, five empty disks waited. With the words copied back they founded the chain again, which is [bug 116](bug-116-a-spent-word-came-back.md).
