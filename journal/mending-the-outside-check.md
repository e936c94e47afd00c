# Mending the outside check

The check had failed at `670c1764` [on seed 41903](outside-41903.md), and at `fb3032d8` on seed 77031. One failure was the product's, and the rest were the check's own.
Whoever mended it had written none of the bridge. The records of those two runs were not kept, so each cause below gives the same symptom, but is not proved to be that run's.
[The runs](outside-checks.md) that followed are listed apart.

## What failed, and what changed

| play | cause | before | after |
|---|---|---|---|
| `continuous` | The product: [bug 2667](bugs/bug-2667-kept-epochs-have-no-start.md). | | The rule is unchanged. The replicas now keep [a state at their floor](who-vouches.md). |
| `large`, free withdrawals | The disks were filled once, to 31 MB above the level at which free withdrawals stop. The log takes 37 MB at a time, and after a restart all five take that step together. | Filled once. | Held at the same level, every 20 ms. The rules are unchanged. |
| `large`, an exit | See below. | 46 MB were left for games. | The stated reserve for games is left, less the same margin. |
| `upgraded` | A mended block is written anew at its file's end. In a separate trial the old rule failed for 11 of 120 flips, all within 32 bytes of a block's edge, though all 120 were mended. | The 64 bytes around the flip are somewhere in the file. | Every block of the file reads back, by its slot, as it was. |
| `new_guest` | The episode did not say whether its last guest takes data, so the harness stopped before it had fetched the epochs. The judge then dated each rise of the fee at block 0. | | It passes `--no-call-data`, and `--scratch` for both later guests. The rules are unchanged. |
| `ninth` | After a restore, a `cursor` hid a time in its index. Feeds now have [one cursor](naming-a-history.md). | The two cursors' first two numbers are equal. | Their texts are equal. |
| `eighth` | The first call to a replica that has restarted can meet a dead connection, and the harness took that answer for a view. | It crashed. | It asks again for 5 s, and fails the run if the replica stays silent. |

The new rule for backups is stricter in two ways: a sound copy to which no slot points no longer passes, and nor does damage to another block. `upkeep_test.py`, `judge_test.py` and `faults_test.py` show what each new rule still catches.

## Was the reserve for games too small?

No. The theme left a forty-fifth of each disk, which was just under the reserve while that was a fortieth. [Bug 1422](bugs/bug-1422-the-reserve-was-too-small-to-work-in.md) showed that no replica can work in so little, and raised the reserve to 256 MB.
The theme's first stage was then made to follow the stated reserve, and its second was forgotten. So the fault itself took 210 of the 256 MB, and the theme passed only while the log took at most one step.

We measured the least room that each replica had in that stage, starting from 251 MB:

| chain | most room that a replica used |
|---|---|
| `large`, seed 41903 | 38 MB, at all five |
| `upgraded`, seed 41903 | 1 MB |
| `large`, seed 77031 | 1 MB |
| `large` and `upgraded`, in the whole run | 1 MB at most |

One step leaves 8 MB of the old 46, and 213 of the reserve. We did not see an exit ourselves.

| option | why not, or why |
|---|---|
| Raise the reserve. | It would change nothing, since the theme left 46 MB whatever the reserve. |
| Make a replica work in 46 MB. | The index alone may hold back 128 MiB, and nothing promises that. A disk that someone else fills is P46's case, which `fill_disk` plays. |
| Excuse an exit in this stage. | Then a reserve that is too small would pass. |
| Hold the room steady here too. | So would it then, since the check would hand the replica whatever it used. |
| **Leave the stated reserve, less the old margin of 1/360 of the disk.** | A replica that outgrows what it keeps fills its disk, and no exit is excused. What it frees is taken from it, so that it cannot climb back to where free withdrawals are taken. |

In bytes that is a gentler fault than the old one. It is as strict as the promise, and as the theme was when it was written.

## Did the broken promises of `eighth` follow from the crash?

The judge learns what became of an order from a last lookup. A named order gets that only once all its rivals have expired, some 15 blocks later. So a record that is cut short has receipts for orders that its model lacks.

We cut a record of `eighth` on seed 77031, which passes whole, at 103 times 3.7 s apart, and judged each piece.

| promise | pieces in which it broke | oldest evidence, before the cut |
|---|---|---|
| P16 | 101 | 8.1 s |
| P68 | 101 | 8.1 s |
| P69 | 100 | 8.0 s |
| P31 | 10 | 4.2 s |

Four more cuts, at the very calls that could crash, each broke P16, P68 and P69 within the last 6.2 s. P31 breaks when a missing order decides whether a later one is an overdraft. Other cuts also broke rules that need a game's end or a settlement.
So a crash is enough to give those four. We left the judge as it is: such a run fails anyway, and forgiving the last seconds could hide what made it crash.

## What it learnt

[The list of promises](../tools/outside/PROMISES.md#what-the-owner-has-changed-since-fb3032d8) has the owner's changes. Only one rule became looser for them: a bare height may be refused as `Unplaced`.
The judge allows that only above a block which, by its own record, came during an outage of a majority or 10 s late. It does not require the refusal, since an outage that loses nothing need not show.

- Every reader of `undone` now goes through the restore that nobody is told of. Half sat it out before.
- `verify --roster` meets receipts of kept and of lost blocks.
- An unnamed command that exits 0 must have begun before its payment was saved.
- Each status is held to what `vouches` means.

The change that brought `vouches` had given the check's watcher a `trust_up_to` of a billion, which would have hidden a watcher that vouches for what it has not checked. The check now sets it only when the watcher asks, as the runbook says.
The first play of `large` still had that setting, and broke the new rule once for it.

## What a second reader found

[That reading](second-reading-of-fault-tests.md) agreed on the reserve and on `eighth`, and mended two things that we had let slip:

- The new rule for cursors took a refusal that offered no cursor in place of the height.
- The hourly chains had moved from edition 0 to the default one, with their preset. The new chain `edition0` plays the first chain's themes on it again.

One gap is left. The check vouches for whatever its watcher asks, and no rule says that the watcher may ask only after it lost its disk or was away.
