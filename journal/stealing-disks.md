# Trying to steal with a bad disk

**The aim.** Someone who had written none of the code tried to get a lie confirmed against a lone validator that loses its disk,
to lose a saved withdrawal, to get a wrong answer from a replica, or to make a node need an operator, with damage to a minority
only. The entries on [kept states](states.md), [the archive](damage.md) and [lost logs](lost-logs.md) describe what was attacked.

Everything that worked lay just outside what the drills damage. They flip and cut the files of a data directory. They never
touched the genesis, and never put a good file in the wrong place.

## What worked

| attack | result | shown on | kept as |
|---|---|---|---|
| One bit in the validator's `genesis.json` or `guest.elf`, and a restart | It exited, and a `steal` claim was paid half the escrow | real processes | `TestAValidatorNeedsNoOperatorForADamagedGenesis` |
| One bit in its `accounts.bin`, and a wipe, in the first game | The same | real processes | that, and `TestADamagedGenesisEndsNoDefence` |
| The same bit at any age, and a wipe with old pages unpaid | The search for the old state ended the whole process, in mid-game | a test | `TestADamagedGenesisEndsNoDefence` |
| The replicas' copies of the genesis rot one by one, and then the power is cut | Nothing had looked at them or saved a good one, so no replica started | replicas on sockets | `TestEveryGenesisRotsInTurnAndThenThePowerIsCut` |
| The archive's label copied over a part of a state, or a snapshot over the label | The digest was good, so the first bytes were believed to be a newer version, and the replica never started again | real processes; a test | `TestEveryFileReplacedByAnother`, `TestAnotherFileInAPartsPlace...` |
| A table of the index replaced by another of the same size | A saved withdrawal was "not found" | a test | `TestATableOfTheSameSizeHidesNoWithdrawal` |
| Old files of blocks deleted from a stopped replica | It said that its disk was whole until the scrubber came by, which takes four hours on a chain a year old. An operator would go on to replace the next replica | a test | `TestAMissingFileOfBlocksCountsAsLackingFromTheStart` |
| Hostile seats upload all but one part of the newest state | A wiped validator downloaded it, and then the older one too. The estimate had allowed for one | a test | `TestDownloadsNothingOfAStateThatOtherSeats...` |

The thefts took three replicas, one validator, one liar, blocks of 50 ms and a window of 200. With the fixes, the same runs, and one with the whole
genesis deleted, gave the lie 2 to 7 ticks.

## The fixes

**A validator's genesis.** The chain's id is the hash of the manifest, so the id is all that a validator must keep. It is now in
its settings, with the authority that lets it onto the seats' port, and any replica sends the manifest and the guest from memory.
We could have sent the accounts as well, but they are 144 MB, which at a 200th of a gigabit takes 230 s of the 240. So the replicas keep
the first state like any other until a later one is recorded. That is 24 MB, from all of them at once.
A first version had no authority in the settings, and did without checking the replica's certificate. But a seat now signs over the authority before it is let in.

**A replica's genesis.** The scrubber checks it, and saves a peer's in the data directory. We had [rejected a spare copy](damage.md#what-went-wrong-on-the-way) for its size, and
that still holds, so there is one only after damage.

**A file in another's place.** A small file's digest now covers its name. Pebble knows a table only by its size, and it cuts tables to a target: of 32 tables for
a million moves, 14 lay within 1,121 bytes of each other, so a large index has equal sizes. We could have compared each table's first and last keys
with the manifest, but only at a start, and that would grow with the chain. Instead each table is combined with a pattern drawn from its name, so under another name it is
noise. The price is that Pebble's own tools cannot read the index.

**Missing files** are found from a listing of the directory, at each start and each round of scrubbing.

**The worst return.** We had [put the slowest return from an empty disk](states.md#the-state-is-not-the-only-download) at 211 s of the 240 in the absence budget. That sum missed two things: that hostile uploads could make a validator download two states, and that
the graph can be at its largest while the newest state is still being uploaded. Now a validator fetches only a recorded state, and the disputed
inbox comes during the replay. Executing each inbox as it arrives would not have helped, since an attacker can put the cheap messages
first. The graph has shrunk meanwhile. All of this is arithmetic, for three replicas, 199 seats downloading and a state that does not compress:

| | graph | states | first inbox | replay, second inbox | history | sum |
|---|---|---|---|---|---|---|
| before, 5 ns a step | 58 s | 2 x 31 | 47 | 43 + 47 | 48 | 305 |
| now, 5 ns | 17 | 31 | 47 | 47 | 48 | 190 |
| now, 7 ns | 17 | 31 | 47 | 60 | 60 | 215 |
| now, 5 ns, the largest state | 17 | 69 | 47 | 47 | 48 | 228 |
| now, 7 ns, the largest state | 17 | 69 | 47 | 60 | 60 | 253 |

The largest state is 130 MB: every balance, the whole scratch table, and an outbox of 3.7 million records, which stay until they are overwritten.
Part of it is always zeros, so the sum of 253 s is too high, but the validator warns of it.

## What did not work

**Power cuts.** Five replicas and a validator ran on machines of their own, whose disks dropped every write that had not been synced. Blocks took 100 ms.
`kestrel load` and [`tools/probe`](../tools/probe/main.go) recorded what clients were told.

| | |
|---|---|
| all six machines cut at once | 8 times, the first before any gate had opened |
| one machine cut | 3 times |
| empty disks after a cut | 3 replicas and the validator; one replica was cut again while it fetched the states |
| `kestrel check` | no violation in 5,141 blocks, with 99,680 requests saved |
| the probe | 29,822 withdrawals and 199,187 queries, and no rule broken |

No cut was taken for damage, no gate asked for an operator, and at the end every replica held both recorded states. That run had no liars,
and came before the change to the replay. On the final code, all six were cut half a second into a new chain, and once more before any load.
The gates opened by themselves. After the first of those cuts three replicas logged the torn first block as damage, and took it from their logs again.

**Any file for any other.** A script damaged two of five replicas at a time, and sometimes the validator, stopped or running, while `kestrel load` and the probe
recorded the answers. It copied one file over another, put back an old file, rolled back or deleted the index, the blocks, the log or the states alone, gave a replica
a peer's old directory, and spoiled both snapshots. Two runs before the fixes did that 220 times, and found only the label that was taken for a newer version. One run after them did it 114 times, and found nothing.
They also restored three replicas at once from old copies, 13 times. The two others held every block, and nothing was lost.

**Keeping a download alive.** We guessed that seats which upload a few parts each second could keep a wiped validator from ever starting its replay.
With 440 parts, three replicas, round trips of 100 ms and 2.5 to 10 new parts a second, it gave up after 2.9 s each time, as it did with no uploads.

**Read, and no way found:** the retry of an old move on a replica that lacks its block, repair from a peer that is damaged itself, the `lost` rule
at the first start, and stopping epochs by false or racing uploads.

`scenarios/rot.toml` still passes with all the fixes.

## What is left

- A node cannot mend its key, its credentials or its settings. A validator that loses those is absent until someone restores them.
- With both snapshots damaged, a start replays every block, which takes longer the older the chain is. Emptying the disk is quicker.
- A validator whose `accounts.bin` is damaged before any validator has uploaded the first state waits for an operator, and says so.
