# Setting a damaged log aside

**Problem.** A replica whose consensus log was damaged exited, and waited for an operator to empty its disk. After a total
outage the [boot gate](boot-gate.md) needs an answer from all five, so one bad log stopped the ledger. The obvious cure is for the
replica to empty the log itself. But an operator who empties a third disk has been warned, and a program would not be: three logs
damaged by one power cut would silently lose committed blocks.

## The rule

The gate has two exits. The warm one needs a majority that is already running, and the cold one needs a report from every replica.

A log carries a flag, `vouched`, which is set by the write that opens the gate. An empty log lacks it, so "lost" needs no
file of its own, and lasts through any number of restarts. A replica also clears it when it drops a log that starts after its state ends.
Reports carry the flag. The cold exit stays shut while a majority is lost and some log has an entry. The warm exit needs no
such rule, since it takes a majority that is already open.

- **The first start.** All five are lost, and no log has an entry to lose. Each then sets its flag, and none opens until all five
  report that they have synced it. That costs nothing, since the cold exit needs all five anyway.
- **Reports are not simultaneous.** A round can hear "lost" from three replicas that are about to pass, and an entry from the
  fourth. So a refusal is never final, and the next tick asks again.
- **The operator's consent** is given with `--accept-loss-after N`, where N is a number that the gate prints. It was the end of the best log until [bug 423](bugs/bug-423-a-forgotten-consent.md). A plain switch would be left in
  a unit file, and excuse the next loss too. One replica's flag counts for all, since with five lost logs three must pass.

**A wrong guess.** At first each replica simply opened on a chain that had not begun. We saw that three could then commit while two were still behind
their first gate, so that one bad log made three lost, and judged that too rare to matter. The simulation's usual 100 seeds agreed. With 1,500 at each size it
stalled in 12 at three replicas and in 28 at five, waiting for an operator although nothing was missing. Hence the wait for all five.
`TestAPowerCutAtAnyPointOfTheFirstStart` keeps the case.

What remains: a disk that is old cannot know it, and five empty disks look like a first start.

## Noticing damage

Pebble drops whatever follows a bad record at the end of a file. That had three consequences.

| what Pebble hides | how it is noticed |
|---|---|
| A dropped table, so that entries are missing | The header names the last index. |
| A dropped table, so that an overwritten entry comes back under the newest header. This log never existed, and breaks Raft's rule that equal positions mean equal pasts. | The header has a checksum of the entries' terms. |
| A write-ahead log that was cut short | After each sync, the write's serial number goes to a file of its own. That is not synced, so it may lag, but it is never ahead. |

The first version did without the third, on the argument that a short log is an old disk, which the gate handles. That is true of a
minority, but a majority cut short at once would not have said "lost". The note costs one small write and no sync. It misses a
loss only if the same power cut also takes the note back.

Opening Pebble for writing deletes the tables that a damaged manifest does not list. So a start reads the log read-only first, and
what it moves to `log.damaged-N` is as it was found.

While a replica runs, nothing reads its log, since Raft works from a copy in memory. The scrubber therefore reads it as a start
would. If that fails, or a compaction meets damage, the log is moved aside and written again from memory. The replica
has forgotten nothing, so it goes on voting, and does not report "lost".

## Evidence

    go test ./internal/replica/consensus -run 'TestSimulation' -v -seeds 2000 -timeout 1h

`TestSimulation` now also sets logs aside and keeps the state, on a minority, and must recover with no operator.
`TestSimulationOfLostMajorities` takes any number of logs. No entry may be lost, and the ledger may stall only if a majority is lost at
once. With the flag hidden, the same storms commit two entries at one index.
The first passes 2,000 seeds at each of one, three and five replicas; at five, that is 45,926 lost disks. The second passes 1,000 at three and at five.

One older script had to change. `TestOneRoundOfProbesLosesAnEntry` wiped three replicas in turn to show that one round of probes is not
enough, and the new rule now stopped it even with the shortcut. It gives them old disks instead, and fails without the second round as before.
