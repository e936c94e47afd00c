# Trying to break the daemons of a continuous chain

[The rules](stealing-settlement.md) had been attacked alone. Someone who wrote none of the daemons then read the hearing, the seat's client and the validator in order to break them, and played small chains.
Nothing was found in endorsements, dormancy or moving bonds. The holes were where one daemon relied on another, and each had been tested against a stand-in.

- [1040](bugs/bug-1040-the-first-record-took-the-first-state.md) and [1041](bugs/bug-1041-a-validator-waited-for-a-state-that-had-gone.md): a record could strand a wiped validator for a whole window.
- [1042](bugs/bug-1042-a-restore-that-the-leader-was-not-told-of.md): `--restored` counted only at the replica that led.
- [1043](bugs/bug-1043-a-replica-behind-had-no-terms.md): a replica that was behind had no amended terms to give.

## On real processes

The drills had blocks of 250 ms, a window of 70, 2,000 accounts and `record_epochs = 58`. The machine was very busy.

| what was done | result |
|---|---|
| In 100 s the validator was wiped, killed, paused, rekeyed or damaged 13 times, and three replicas were wiped. | All 1,500 withdrawals were settled, within 11 blocks each. |
| Liars made 194 false claims, signed lies and built on them. The validator had four faults, and the leader seven. | One bond was locked, and the best lie reached 5 ticks. |
| Two providers were killed or wiped six times among 36 false claims, and one of two validators was away for 40 s. | Every valid withdrawal that was for sale was bought. |
| Twelve seats flooded in five ways for 25 s, among 100 false claims. The validator was wiped three times. | The best lie reached 5 ticks, and the longest wait was 140 blocks. |
| The ledger was set back across a record, twice, while the validator ran on (tools/repro/restore-a-continuous-chain.sh). | Each time the next epoch waited for about a window, and the chain then went on to record again. |

The first runs of the first three failed, since the checker's model did not yet know a new field of the outcome. One also asked for a second free rekey within a period, which rule 11 refuses. That fault became a truncated file.
The first run of the fourth failed because the flood's own mirror took each close for the oldest game. It now skips an epoch that closes while another is pending, so a flood backs nothing in those games.

## Attacks that failed

These were argued from the code.

| attack | why it fails |
|---|---|
| Have an old replica key name false inputs, terms or a false first epoch, and use the signature. | It covers all of those. |
| Name the true inbox with more messages. | Only zeros keep the root, and the guest reads zeros past the end anyway. |
| Have a history's file from false heads, or from before a restore, used again. | Each record names the start, the program and the messages read. |
| Use a signature of a key that is replaced in the same block. | The leader compares keys after all other entries, and so do the rules. |
| Hide a connected seat by elections, stale reports or a recovery. | Each of those errs towards present, and a recovering validator is connected from its start. |
| Flood endorsements or presence. | A seat has one check in each round, and 8 bytes in a report. |
| Use up the honest seat's one claim in a block, by posting the truth first. | A duplicate does not count as its claim. |
| Depose leaders with pooled moves for a game that is then dropped. | Those are `late`, which is an excuse. |
| Confirm an epoch just before the honest seat connects. | It loses the rest of a round, which was not promised to a path that was down at the call. |
| Have a call overtake its head, so that the validator passes the pages. | It could cost a block. On loopback it did not happen in 50 epochs. |

## What was argued then, and shown later

- [1050](bugs/bug-1050-a-record-cost-a-download.md): a record could still cost a wiped validator its download.
- [1051](bugs/bug-1051-each-epoch-decoded-its-own-code.md) and [1052](bugs/bug-1052-a-thiefs-guest-fills-the-memory.md): the thief of a replaced replica key can name a guest that fills a validator's memory. The second is open.
- [1053](bugs/bug-1053-a-replica-behind-had-no-announced-terms.md): a replica that was behind had no announced terms.
