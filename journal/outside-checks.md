# The outside checks, run by run

[The present state](../docs/promises.md) is in the manual. This is the record of every run, the newest first.

## Most of a check of 45817e65

This had the new seed 52817, and the fixes that followed the last run. **It is not a whole run.**
It began on 32 cores, and so with twelve plays at once. Each node's disk takes a fanotify group, of which a user has 128, so 14 of the 23 plays crashed in the harness before any node had started. `run` now starts at most ten at once, which has not been tried.

| plays | outcome |
|---|---|
| `fifth`, `sixth`, `ninth`, `tenth`, `edition0`, `undone`, `beacons` | Started at once, and passed. Both controls' lies won. |
| `continuous`, `amended`, `application`, `upgraded`, `large`, `repriced`, `shortfall`, `new_guest` | Crashed at the start. Played once afterwards, on 20 cores, they broke no rule. |
| `first`, `second`, `third`, `fourth`, `seventh`, `eighth` | Crashed at the start, and were not played, for lack of time. |

## The check of 8169e04b

It was run once, to its end, in 38 minutes. **It passed:** all 16 chains and four episodes, with 681 faults and 1,896,660 recorded calls. All 856 planted errors were caught, and both controls' lies won.
The seed, 41903, was not new. It is the one that had failed, and [the check had been mended](mending-the-outside-check.md) for it. Whoever ran it had written none of the bridge.

It had 8 cores for its first 9 minutes and then 16, on a machine whose other cores were busy. The longest gap between blocks with no fault was 0.77 s, of 0.8, in `fifth`. In every other chain it was under 0.6 s.

A second reader then made the rule for `Unplaced` stricter, and added the chain `edition0`. The 16 chains' records also pass that rule. **`edition0` has not been played.**
Only the theme `wiped` on edition 0 and that seed, was played, at `56293f9b`. It passed, with 42 faults.

### The plays before it

Each was played once, up to three at a time on 8 cores, between `00847534` and `8169e04b`.

| seed | play | outcome |
|---|---|---|
| 41903 | `large` | **Failed** one new rule, once: its watcher vouched while it was checking. The harness had given it a `trust_up_to` that the judge did not know of, and no longer does. |
| 41903 | `upgraded` | No rule broke, but **the judge crashed** while planting a new error, on an answer of the old release. Once that was mended, the same record passed. |
| 41903 | `continuous`, `ninth`, `new_guest`, `undone`, `shortfall` | Passed. |
| 77031 | `eighth`, `large`, `new_guest` | Passed. `ninth` was not played again on this seed. |

## The checks of 670c1764 and fb3032d8

**Both failed.** The first had [seed 41903](outside-41903.md), and the second seed 77031 and 24 cores. In that one `ninth` and `new_guest` failed again, `eighth` crashed the harness, and a replica of `large` filled its disk.
[Each is traced](mending-the-outside-check.md).

## The check of f82f12c9

It was run once, to its end, with the new seed 20270109, in 36 minutes on 13 cores, with 709 faults. **It failed.** Fourteen of the 16 chains and all four episodes passed, and both controls' lies won.

`continuous` and `upgraded` each broke one rule, since no block came for 9 s after all five replicas had restarted. Both logs show [bug 2401](bugs/bug-2401-one-outage-counted-twice.md). Those chains were not played again after its fix, and edition 4 changed after this run.

## The check of 1d12ac3a

It was run once, to its end, with the new seed 2027, in about half an hour on 16 cores: 620 faults and 1,792,383 recorded calls. **It failed.** Twelve of the 15 chains passed, and the hourly control's lie won.

| chain | what broke | cause |
|---|---|---|
| `continuous` | P31, P59 | [Bug 2257](bugs/bug-2257-verdicts-of-pruned-epochs.md), which is open. |
| `second` | P13, by the lab's checker | It took a first try's `duplicate` for a refusal. [Its rule was replaced](bugs/bug-2041-ok-twice.md). |
| `application` | No provider quoted in the last theme. | The check had [not approved the new seats](changed-tests.md). |
| the continuous control | The lie won, but too late to be paid. | [Bug 2162](bugs/bug-2162-a-founding-was-taken-for-an-outage.md), since fixed. |

Those four were played once more with that seed at `c9f5c685`, after a change for each, and passed. The change for bug 2257 was then undone, so `continuous` may fail again.

## The check of 1351a27e

It was run once, to its end, with the new seed 1747, in 28 minutes on 16 cores. **No rule was broken, but the run failed on one planted error of 661.** Both controls' lies won.
Whoever ran it had written none of the bridge, and of its tools only the fix of [bug 1700](bugs/bug-1700-liars-who-joined-lost-the-true-game.md).

| chain | lies | faults | recorded calls | orders saved | found at the end | rules held | rules broken |
|---|---|---|---|---|---|---|---|
| first | 110 | 110 | 161,841 | 5,478 | 5,478 | 172 | 0 |
| second | 208 | 102 | 159,785 | 5,292 | 1,041 | 172 | 0 |
| third | 221 | 37 | 167,015 | 6,112 | 6,112 | 172 | 0 |
| fourth | 120 | 11 | 71,262 | 2,720 | 2,720 | 161 | 0 |
| fifth | 120 | 12 | 74,250 | 2,352 | 2,352 | 162 | 0 |
| sixth | 64 | 12 | 86,979 | 2,681 | 636 | 163 | 0 |
| seventh | 132 | 17 | 105,385 | 3,694 | 3,694 | 158 | 0 |
| eighth | 92 | 8 | 81,321 | 3,059 | 3,059 | 160 | 0 |
| ninth | 80 | 40 | 72,512 | 1,848 | 1,848 | 165 | 0 |
| tenth | 92 | 14 | 109,907 | 5,234 | 5,234 | 166 | 0 |
| continuous | 39 | 86 | 190,538 | 6,553 | 1,952 | 194 | 0 |
| amended | 56 | 102 | 122,982 | 3,942 | 3,942 | 198 | 0 |
| application | 40 | 38 | 76,854 | 2,965 | 1,073 | 195 | 0 |
| large | 56 | 63 | 126,598 | 7,428 | 7,428 | 193 | 0 |
| upgraded | 26 | 27 | 84,627 | 4,201 | 4,201 | 175 | 0 |

The error for P17 in `application` fell in the balance of a seat that had lapsed. The rule for P98 caught it, but P17's does not read that account. It is now planted only in those that it reads. **That was changed after it failed.**

The longest gap between blocks with no fault was 0.47 s, of 0.8. The worst median error of `expected` was 8 blocks, of 25, by [the new rule](bugs/bug-1440-a-forecast-that-a-fault-overtakes.md). Both chains with filling disks met lies.

### What was new

- **P109 to P125 were listed.** Only the first four have rules. P108 got two, which leave out `shared`. P107 has none, since it needs millions of withdrawals. `kestrel check` has one, but the code's authors wrote that.
- **`status` had been half judged.** The times in the API's answers had rules, but those that the command prints had none, and nor had most causes. They have now.
- **"Pruned" is mostly gone.** Every saved order was found again, after 110 blocks or at the end. But 12,789 of 63,559 were pruned by the end, all on the four chains where every replica prunes.
  That answer must now lie below the floor that its replica states. There, an order that is lost after those 110 blocks, and before it may be pruned, could still be missed.

Short trials on four shared cores found bug 1700. Two of them broke P42, with six late blocks and gaps of up to 1.25 s, while those cores were about 99% busy. That was not traced further.
The theme `parked` failed four times before its rule had anything to judge. Copies of one order did not wait, so each caller needs its own. And the callers took longer to connect than their orders lived, so that chain's lifetime is 250 blocks.

## The check of 62beefe4

It was run once, to its end, with the new seed 1331, in 26 minutes on 16 cores. **It failed on two rules and one planted error, and all three were the check's own faults.**
No lie won, no saved order was seen to be lost, and nothing was paid twice. Both controls' lies won, and 553 of 554 planted errors were caught.
Whoever ran it had written none of the bridge but the fix of [bug 1441](bugs/bug-1441-in-doubt-half-a-lifetime-early.md). Streamed frames were not yet the default, and bug 1460 was not yet fixed.

| chain | themes | lies | faults | recorded calls | orders saved | rules held | rules broken |
|---|---|---|---|---|---|---|---|
| first | 10 | 210 | 98 | 151,229 | 5,750 | 160 | 0 |
| second | 10 | 169 | 83 | 156,601 | 5,034 | 170 | 0 |
| third | 10 | 132 | 40 | 157,551 | 5,824 | 158 | 0 |
| fourth | 3 | 14 | 11 | 70,557 | 2,677 | 148 | 0 |
| fifth | 3 | 14 | 12 | 69,403 | 2,250 | 149 | 0 |
| sixth | 3 | 42 | 12 | 85,685 | 2,474 | 158 | 0 |
| seventh | 4 | 26 | 17 | 101,222 | 3,714 | 145 | 0 |
| eighth | 3 | 53 | 8 | 81,278 | 3,057 | 155 | 0 |
| ninth | 2 | 13 | 56 | 70,964 | 1,836 | 154 | 0 |
| continuous | 10 | 67 | 85 | 172,159 | 6,428 | 181 | 0 |
| amended | 5 | 45 | 100 | 130,731 | 3,907 | 193 | 0 |
| application | 4 | 40 | 31 | 72,285 | 2,732 | 189 | 1 |
| large | 4 | 56 | 44 | 122,436 | 7,471 | 186 | 1 |
| upgraded | 4 | 93 | 42 | 98,572 | 4,452 | 169 | 1 |

| failed | what happened | what changed |
|---|---|---|
| P15, once, in `application` | A forged page 0 was refused as `malformed`, which the rule did not list. Its epoch had only deposits, and so no such page. | That reason is allowed only while the oldest unpaid epoch has no withdrawal. The same record then passed. |
| P103, in `large` and `upgraded` | Free withdrawals were refused with about 85 MB left. The theme had copied its thresholds from the code, and the fix of bug 1422 then kept 256 MB for games. | The theme leaves the reserve that each replica states, less the same hundredth of the disk. No rule changed. |
| An error planted for P68, in `third` | It called a name taken which a move had indeed had, 727 blocks before. So it was no error. | It avoids such names, and is caught in the same record. |

**All three were changed after they failed,** and someone else read each change.

The longest gap between blocks with no fault was 0.65 s, of 0.8. The worst median error of `expected` was 8 blocks, of 25, by [the old rule, which is back](bugs/bug-1440-a-forecast-that-a-fault-overtakes.md). One block took 3,078 of the check's orders.

### The two chains again

They were played with the same seeds at `a61d01fb`, which has streamed frames, on four cores. `upgraded` had only its first two themes. They had 47 faults and 177,666 calls, and P103 held in both, as did every other promise.
**But `large` failed a rule of the check itself:** in `filling` the liars made no claim in time, so no lie met the full disks there. That was later traced to [bug 1700](bugs/bug-1700-liars-who-joined-lost-the-true-game.md). In `upgraded`, 40 lies did. That chain had no line in which to plant the error for P71, since its restore was left out.

Two tries before that crashed on slips in the changed theme: a missing import, and a space in a path. Four other chains that began beside the first were stopped to free the cores, after the continuous control had failed as it must.
The second try's cut records break many rules, of balances among them. The users had not yet looked up 626 settlements, and every balance below the first of those was exact. Nor had they looked up the two orders whose receipts were traced. With both chains on four cores, one block also took 0.83 s.

### What was new

P99 to P108 were listed from the documents, and P65, P97 and P98 got rules. Three new chains play them, so the older ones keep their workload. P107 and P108 have no rule.
Short trials found bug 1441, and one block of 1.16 s on cores that were 97% busy, which was not traced. They also showed three wrong guesses of the check's:

- A chain that `1bacc1fe` founded is no trial, so it must not say that it is one. Its clock stood until the replicas got `without = ["uplink"]`, as the changelog says that they must.
- A backup counts a block that it mends among its new ones.
- `lapse_ticks` does not shrink with `unbond_blocks`, so that chain sets it to 400.

When the runbook was shortened it lost some promises, which [the list](../tools/outside/PROMISES.md#batches-large-blocks-and-upkeep) keeps. Three others grew weaker in the same days.
The wait of 700 blocks gained two exceptions in the README. The stated disk no longer holds 30 days of full blocks. And a backup reads all of itself only with `--verify`.

## The check of 6d73c935

It was run once, to its end, with the new seed 1076, in 21 minutes on 16 cores. **It failed on two rules, both on the amended chain, and both rules were wrong.**
No lie won, no saved order was seen to be lost, and nothing was paid twice. Both controls' lies won, and all 413 planted errors were caught.
Whoever ran it had written none of the bridge but the fix of [bug 1060](bugs/bug-1060-a-starting-validator-denied-a-trial.md), and what lets `kestrel attack` play these chains. The fix of bug 1160 came after it.

| chain | themes | lies | faults | recorded calls | orders saved | rules held | rules broken |
|---|---|---|---|---|---|---|---|
| first | 10 | 108 | 121 | 153,883 | 5,303 | 159 | 0 |
| second | 10 | 188 | 131 | 178,509 | 5,276 | 169 | 0 |
| third | 10 | 115 | 37 | 154,749 | 5,904 | 157 | 0 |
| fourth | 3 | 53 | 11 | 70,732 | 2,723 | 148 | 0 |
| fifth | 3 | 53 | 12 | 67,851 | 2,079 | 148 | 0 |
| sixth | 3 | 14 | 12 | 85,186 | 2,664 | 155 | 0 |
| seventh | 4 | 65 | 17 | 81,872 | 2,850 | 144 | 0 |
| eighth | 3 | 53 | 8 | 79,121 | 3,037 | 153 | 0 |
| ninth, picky | 2 | 13 | 59 | 74,703 | 1,767 | 153 | 0 |
| continuous | 10 | 39 | 77 | 177,544 | 6,885 | 179 | 0 |
| amended | 5 | 25 | 93 | 128,393 | 4,179 | 188 | 2 |

- **P77, 872 answers.** They said that epoch 133 "closes only once the state after" the one before is recorded. The rule took any such words to mean that the earlier epoch was paid already.
- **P76, 3 answers.** At block 359 they said that epoch 3 was overdue, for want of the record of epoch 2, which came in block 360. Epoch 3 was continuous, and due 2 blocks after it opened. The rule counted 120.

**Both rules were changed after they failed,** and only for the first epoch of new terms. Someone else read each change. The same record was then judged again, and all 191 rules held. The planted errors were not tried again.

While the seats agreed, 287 of 290 withdrawals were paid 2 or 3 blocks after their saving, and the rest after 5. The longest wait on the continuous chain was 185 blocks, of 290, with up to 13 epochs pending.
The longest gap between blocks with no fault was 0.64 s, of 0.8. All replicas of the continuous chain prune, so only 721 of its orders were found at the end, though all were found again at some time.

## The check of 81725271, the first with continuous chains

Seed 1069 played five chains at once on ten cores, which kept them 97% busy. **It failed, and was not whole.** The picky chain was left out to make room, and the amended chain's planted errors ran out of time. `run` now starts only as many chains as the cores allow.

| broken | where | what became of it |
|---|---|---|
| P42: 98 late blocks, with gaps of up to 2.5 s on the continuous chain | the four long chains | Put down to the cores. No later chain had one, nor did the next run. |
| P83: in one stretch, waits of 2 to 6 blocks with a median of 4 | continuous | Likewise. |
| P79: a validator denied that the chain was a trial | second | [Bug 1060](bugs/bug-1060-a-starting-validator-denied-a-trial.md), fixed. |
| P67: `reference_blocks` was too low after a power cut | amended | [Bug 1061](bugs/bug-1061-a-start-shortens-the-stated-memory.md), open. |
| P77 | amended | The wrong rule above. |
| P76: `expected` was off by a median of 36 blocks, of 25 | eighth | The clock was stopped for about 65 blocks, and the validator then lost 27 ticks. Forecasts that those faults overtook were off by 38, and the others by 3. The rule is unchanged, so such a seed fails again. |

One wrong guess: while liars signed a lie, only half of the blocks were ticks, and that looked like an attack on the bound. The hourly chains fell as low on those cores, and on quieter ones the same tactic cost no tick.

Trials before that run met forecasts that knew only one game, a new move that all five replicas called pruned, and old withdrawals without their epochs' heights. Their authors were already mending all three, and neither run met them.

## The check of 2491ec4d

It was run once, to its end, with the new seed 331. **It failed on one rule: a provider took 64 blocks to be ready again, and the limit is 50 (P59).**
No lie won, no saved order was seen to be lost, nothing was paid twice, and no answer was false or stale. Whoever ran it had written none of the bridge but the fix of [bug 860](bugs/bug-860-repeats-were-worked-out-again.md), and `kestrel check --reference-blocks` with its rule.

It played all 46 themes in 22 minutes, on ten cores that were 81 to 95% busy in the games. The control's lie won, and all 323 planted errors were caught.

| chain | games | lies | faults | recorded calls | orders saved | rules held | rules broken |
|---|---|---|---|---|---|---|---|
| first | 10 | 135 | 110 | 174,308 | 6,054 | 161 | 0 |
| second | 10 | 177 | 74 | 158,323 | 5,505 | 161 | 1 |
| third | 10 | 93 | 37 | 166,734 | 6,509 | 161 | 0 |
| fourth | 3 | 14 | 11 | 83,088 | 2,790 | 153 | 0 |
| fifth | 3 | 14 | 12 | 56,039 | 1,843 | 152 | 0 |
| sixth | 3 | 25 | 12 | 84,038 | 2,590 | 153 | 0 |
| seventh | 4 | 54 | 17 | 88,608 | 2,922 | 150 | 0 |
| eighth | 3 | 120 | 8 | 79,337 | 2,812 | 153 | 0 |
| ninth, picky | 2 | 2 | 50 | 72,733 | 1,755 | 159 | 0 |

**P59.** The provider's disk was rolled back to before epoch 1, so it had nine epochs to execute before it would buy. Most took about half a second each. But it waited about 12 s for each of epochs 2 and 4, and logged that the replicas which answered had pruned their blocks and that another might keep them.
All five prune on that chain, and those blocks lay below every floor. Three replicas had been wiped, so at most the other two still had the file. The first wait overlapped the wipe of one replica, the restart of another and 30% loss at replica 2. In the second, replica 2's disk was full and replica 5's reads hung.
It got both epochs in the end, and bought nothing meanwhile. So this is the wait of [bug 560](bugs/bug-560-a-watcher-gave-up-while-the-keeper-was-away.md), which may last 30 s, against a budget that is 20 s here. The rule excuses only faults on the provider itself, and is unchanged. It was not reproduced, and has no test of its own.

- **P10 held** in five games. The two with 40 lies took 81 and 102 answers, of 221.
- **P42 held.** The longest gap with no fault was 0.67 s, and the limit is 0.8. That fits the guess that crowded cores broke it before, and does not prove it.
- **`gap` again made no gap** that any replica reported. `hearing` was off.

## New rules, and their first runs

The documents had gained fifteen promises since `1bacc1fe`, which are P67 to P81. The rules were written from the documents and the `.proto` files. The forecast's code was read only afterwards, to trace bug 710.

- **"Pruned" proved nothing.** Of one chain's 2,652 saved orders, the last lookups found 1,416. Longer retentions would have changed the faults. So each order is now also looked up 110 blocks after it was saved, and a last lookup that is told
  "pruned" goes on to the replicas that keep everything. At least 99% must be found in one of those ways. Where all five prune, a loss after those 110 blocks can still be missed.
- **Causes and times** are compared with the game at the same height, and with what then happened. "Likely" is taken to mean a median error of at most 25 blocks, which was chosen before any was measured.
- **Refunds need a guest that refuses.** The built-in one accepts every deposit, so one chain runs `testdata/picky.c`. It has no `kestrel load` and no `kestrel check`, and its watchers' feeds are not compared newest first.
  Its first version refused multiples of 5 cents, and `kestrel init` rightly refused it.
- **A wrong guess.** P79 first asked every status to say "trial". A wiped validator that has not heard the ledger cannot know, so the rule leaves out a height of 0.

Seven short chains were played once each, with new seeds, two to four at a time on 8 cores. All had the fixes of bugs 710 and 711. They played 20 of the 46 themes.

| seed | bridge | themes | faults | recorded calls | orders saved | found again; at the end | rules held | rules broken |
|---|---|---|---|---|---|---|---|---|
| 1264 | `40ce3021` | `no_ticks`, `only_a_bad_disk`, `gap` | 8 | 71,838 | 2,621 | all; all | 151 | 0 |
| 420, picky | `40ce3021` | `wiped`, `restore_unseen` | 62 | 74,588 | 1,579 | all; all | 157 | 0 |
| 422 | `40ce3021` | `backup`, `killed`, `crowd` | 24 | 75,510 | 1,874 | all; 528 | 155 | 0 |
| 1267 | `2dd6df3d` | `calm`, `one_follower`, `page`, `wiped`, `gap` | 27 | 102,399 | 3,949 | all; all | 156 | 1 |
| 425 | `2dd6df3d` | `last_block`, `three_lost`, `away`, `twins`, `slow_leader` | 90 | 109,634 | 3,687 | all; 1,247 | 151 | 1 |
| 431 | `a70ef28a` | `two_bad`, `writes_hang` | 28 | 50,673 | 1,380 | all; 983 | 145 | 0 |
| 433 | `a70ef28a` | `poor_leader`, `reads_hang` | 26 | 55,629 | 1,693 | all; all | 152 | 0 |

A control's lie won. Every planted error was caught but one, for P79 with seed 433, which could fall on a height of 0 and so be no error. It now avoids those, and is caught in the same record. The picky chain refunded 74 deposits. The median error of `expected` was at most 8 blocks, and no block was late.

**The broken rule was `kestrel check`'s `paid_twice`,** seven times. The new user repeats names of any age, and each of those paid again at least 428 blocks later, where `reference_blocks` was 200. The documents allow that, but `kestrel check` never forgets a reference.
The judge now holds that one finding to `reference_blocks`, and an error is planted one block short of it. Both records were judged again, not played again, and pass. **Nobody else has reviewed that change.**

Two things showed less than they were meant to:

- **`gap` made no gap,** twice. The emptied replicas got every block back, though their peers' floors had risen, probably since a pruned block stays until its file of 1,024 goes. It needs a longer chain. So only P78's rule against false gaps has been tried.
- **A stranger's `found` or `recover` may be refused by the command itself,** so that does not show that the gates check the signature.

## The check of 6ffb1cc7

Someone who wrote none of the bridge ran it once, unchanged, with the new seed 307. **It failed. One chain halted, which was [bug 711](bugs/bug-711-a-copy-that-was-only-in-memory.md), and P10 and P42 were broken.**
No lie won, no saved order was seen to be lost, and nothing was paid twice. Its records also showed [bug 710](bugs/bug-710-a-promise-while-no-epoch-could-close.md), for which it had no rule. Both bugs are fixed.

It had 8 cores of a busy machine, which were 95 to 98% busy while four chains ran. The tests of those two fixes were built and run on them too, at the lowest priority but for one, after the last late block.

| chain | games | lies | faults | recorded calls | orders saved | rules held | rules broken |
|---|---|---|---|---|---|---|---|
| first | 10 | 149 | 90 | 144,075 | 4,633 | 121 | 1 |
| second, halted | 7 of 10 | 146 | 67 | 245,167 | 3,956 | 95 | 6 |
| third | 10 | 210 | 37 | 131,534 | 5,030 | 114 | 2 |
| fourth | 3 | 92 | 11 | 75,832 | 2,775 | 107 | 0 |
| fifth | 3 | 92 | 12 | 51,866 | 1,842 | 107 | 0 |
| sixth | 3 | 81 | 12 | 81,226 | 2,514 | 112 | 0 |
| seventh | 4 | 104 | 17 | 77,368 | 2,652 | 103 | 1 |

The control's lie won, and all 102 planted errors were caught. The halted chain was ended by hand, so it had no last lookups or planted errors, and did not finish `killed` or play `calm` and `one_follower`.

| broken | what happened | cause |
|---|---|---|
| P43, and with it P0, P1 and P3 | After a power cut with two emptied disks, a third log was damaged, and the gates stayed shut. | Bug 711. |
| P42 | With no fault, 12 of 2,809 blocks in four chains were late. The longest gap was 1.44 s, and the limit is 0.8. | Probably the cores, but not proved. None was late in the three chains that ran on freer cores. |
| P10 | Against 40 claims made at once, the validator answered 233 questions with a move, and the limit is 221. It lost 3 ticks. | Not traced. 147 came within two blocks in which 12 to 16 moves were due. That fits the protocol's repeat of a stalled turn on every way, since `moves_sent` counts each answer. The record cannot tell a repeat from a new move. The rule is unchanged. It was later traced to [bug 860](bugs/bug-860-repeats-were-worked-out-again.md). |

A withdrawal is called overdue once its epoch is due and the state before it has been awaited for 10 blocks, though its own promise holds. `ledger.proto` says so, but the API's page says only that the promise is missed.
With these short epochs and busy cores that happened in most epochs. An epoch of an hour leaves the validators far longer.

## The check of fe19b35

Someone who wrote none of the bridge ran it once, unchanged, with the new seed 223. **It failed, since P66 was broken.** That is [bug 579](bugs/bug-579-a-call-waits-for-two-questions.md), which has since been fixed.
P1 to P64 held, and P65 has no rule. It played all 43 themes, with 326 faults and 799,541 calls. The control's lie won, as it must, and all 112 planted errors were caught.
It had 16 cores, and the host withheld 3.2% of their time.

## The check of 58f413d

Someone who wrote none of the bridge played every chain once, to its end, with the new seed 211. **No rule was broken.**
All 40 themes were played. No lie won, no saved order was lost, nothing was paid twice, and no answer was false or stale. Every promise but P65 had a rule that was tested.

The constants and limits were those of `a70a977`. It took 30 minutes on 6 cores, which were 84% busy. The machine's host withheld 0.8% of their time, and 8% in the worst ten seconds.
On 6 cores `run` plays one chain at a time, which would have taken an hour. So it played the first, fifth and second, and the other five were started beside those by hand, one at a time, with its binary, flags and seeds. `run` itself was ended early, so the result is that of the eight verdicts.

| chain | games | lies | faults | recorded calls | orders saved | rules held | rules broken |
|---|---|---|---|---|---|---|---|
| first | 10 | 154 | 125 | 154,328 | 5,520 | 109 | 0 |
| second | 10 | 262 | 70 | 156,741 | 6,118 | 113 | 0 |
| third | 10 | 160 | 40 | 155,563 | 6,267 | 110 | 0 |
| fourth | 3 | 81 | 11 | 74,150 | 2,700 | 101 | 0 |
| fifth | 3 | 81 | 12 | 49,506 | 1,746 | 101 | 0 |
| sixth | 3 | 42 | 12 | 71,718 | 2,173 | 105 | 0 |
| seventh | 1 | 1 | 7 | 47,318 | 1,291 | 96 | 0 |

The best lie had 22 ticks. The longest wait in a theme was 135 blocks, of the 290 promised. With no fault the longest gap between blocks was 0.66 s, and the limit is 0.8.
In the control the lie won, and the judge said so. It also caught all 112 planted errors.

### What was changed afterwards

The same person then mended the two faults that the check of `63e7a33` found in itself. Neither showed in this run. Each has a test that fails without its fix, and nobody else has yet reviewed them.

- The crowd now hears of new blocks while it starts its threads.
- The error for P16 can now also turn a last lookup that was told "pruned" into "not found". An error that fits no line of a record counts as missed.

Three themes are new, with the faults of bugs [472](bugs/bug-472-a-follower-that-reached-only-its-leader.md) and [477](bugs/bug-477-a-follower-that-nobody-told.md): `lone_follower`, `uncalled_follower` and `second_hand`. The seventh chain now plays them.
They were played once with seed 212, followed by the mended `crowd`. All 101 rules held, all 16 errors were caught, and the truth lost at most 11 ticks. The host withheld 1.9% of the time.
Before those bugs were fixed, the lie wins `lone_follower` (at `8d66d08`) and `uncalled_follower` (at `0d66cef`). `second_hand` was not played to its end on old code, so it has not been seen to fail.

### What was not checked

[The check's own list](../tools/outside/README.md#what-it-lacks) has it all. Of the last lookups, 57% were told "pruned", and so could not show that their orders were kept. The attacks behind the README's known issues were not played, so this result closes none of them.

## The check of 63e7a33

Someone who wrote none of the bridge started it once, with the new seed 79. **It failed, and it did not finish, so it does not show that the promises hold.**
The machine's host took half the time of the check's 16 cores, which were 91 to 96% busy during the games, counting that half. It was stopped after 26 minutes. Four chains had ended, and the other three were judged as they stood.
Of 40 themes, 33 were played to their end. No lie won, no saved order was seen to be lost, nothing was paid twice, and no answer was false or stale. We trace no failure to a new bug in the bridge, but have not proved that the cores caused the delays.

The constants and limits were those of `a70a977`.

| chain | themes ended | faults | recorded calls | orders saved | rules held | rules broken |
|---|---|---|---|---|---|---|
| first | 10 of 10 | 108 | 130,073 | 3,583 | 107 | 6 |
| second | 10 of 10 | 63 | 128,557 | 3,963 | 104 | 3 |
| third | 10 of 10 | 37 | 120,917 | 3,703 | 106 | 4 |
| fourth, stopped | 2 of 3 | 9 | 23,477 | 1,213 | 80 | 5 |
| fifth, stopped | 0 of 3 | 3 | 11,714 | 578 | 79 | 4 |
| sixth, stopped | 0 of 3 | 4 | 10,932 | 588 | 66 | 5 |
| seventh | 1 of 1 | 7 | 35,360 | 820 | 95 | 3 |

The best lie had 10 ticks. The longest wait was 288 blocks, of the 290 promised. In the control the lie won, and the judge said so. It caught all 48 errors that were planted in the first, third and seventh records.

| failed | what happened | cause |
|---|---|---|
| P4, P5, P58 | Six epochs were paid late by the clock, the worst after 162 s, where the limit is 116. Four had their states recorded after 293 to 338 blocks, where it is 290. | Probably the cores. Fewer than half of those games' blocks were ticks, and so it was in the control, which had no fault. The leaders' waits for a core were not measured. |
| P42 | With no fault on the replicas, 145 of 4,466 blocks in the four whole chains were late. The longest gap was 1.72 s, and the limit is 0.8. | Probably the cores. The control had 11 late in 290. |
| P59 | A provider whose disk had been rolled back was ready 72 blocks after its last fault, and the limit is 50. | It must first execute the epochs that it missed ([bug 205](bugs/bug-205-ready-on-a-state-that-was-not-checked.md)). There were six, and each took 4 to 9 s. The cores probably slowed that, but on any machine it grows with the absence, and the rule does not allow for it. That is [bug 548](bugs/bug-548-a-catch-up-that-grows-with-the-absence.md). |
| P64 | Just after a restore of all five, three queries at one replica failed after 6.1 to 6.6 s, and the limit is 6. | Probably the cores. The replica waits 4 s by design, and just then even calls that it refuses at once took up to 2.6 s. |
| P0, P26 | The crowd did not keep the blocks full. One bid of 20, at a going rate of 0, took 17 blocks. | The check, whose crowd hears of no new block until it has started all its threads. From 20 blocks after it began, its orders were refused as expired, for 62 blocks. It came back with a tip of 5 just as that bid was sent, and P26 excepts bids that others raise. This has since been mended. |
| The errors planted in the second record | The judge crashed after its report, so they gave no result. | The check. The error for P16 needs a last lookup that found its order. All five replicas pruned after a minute, and rightly answered "pruned" to all 4,288. This has since been mended. |
| P0, P1, P3, P16, P17, P25, P58, P61 | The stopped chains had no end, and each had a theme under way. Two of those games had no winner yet. Ten receipts from the last 0.6 s were never looked up. | The stop. |

### What was not checked

`seats_flood`, `swallowed`, `halted_rekey` and `restore_unseen` were not begun, and `jam`, `far_followers` and `slow_follower` were cut short. `crowd` had full blocks for less than half of its game.
The stopped chains had no last loss of power, no last lookup of every order, no `kestrel check` and no planted errors. The second chain's last lookups showed nothing, since all was pruned.
[The check's own list](../tools/outside/README.md#what-it-lacks) has the rest. The attacks behind the README's known issues were not played, so this result closes none of them.

## The check of ccd0d73

Someone who wrote none of the bridge ran it once, to its end, with the new seed 67. **It failed, on one rule: two blocks were late (P42).** We blame the cores, but have not proved it.
All 40 themes were played. No lie won, no saved order was lost, nothing was paid twice, and no answer was false or stale.

The constants and limits were those of `a70a977`. It took 20 minutes on 8 cores, which were 85 to 98% busy during the games. The machine's host took 1.5% of their time.

| chain | games | lies | faults | recorded calls | orders saved | rules held | rules broken |
|---|---|---|---|---|---|---|---|
| first | 10 | 160 | 97 | 140,468 | 5,012 | 106 | 1 |
| second | 10 | 120 | 86 | 139,938 | 5,085 | 102 | 0 |
| third | 10 | 115 | 37 | 142,324 | 5,492 | 102 | 0 |
| fourth | 3 | 25 | 11 | 71,032 | 2,562 | 93 | 0 |
| fifth | 3 | 25 | 12 | 56,477 | 1,723 | 93 | 0 |
| sixth | 3 | 81 | 12 | 72,114 | 2,278 | 99 | 0 |
| seventh | 1 | 12 | 7 | 38,981 | 1,007 | 90 | 0 |

The best lie had 26 ticks. The longest wait in a theme was 148 blocks, of the 290 promised. In the control the lie won, and the judge said so. It also caught all 98 planted errors.
`stale_followers` passed for the first time, and the truth lost 7 ticks in it.

| failed | what happened | cause |
|---|---|---|
| P42 | Just after the game of `crowd`, with 40 lies, two blocks came after 0.93 and 0.83 s. The limit is 0.8, and the chain's other 841 gaps kept it. | Probably the cores, which four chains kept 98 to 99% busy. In the same two seconds another chain, which was refilling a replica, had two gaps of 1.02 s. The same draws, played alone on three cores, had no gap over 0.74 s. The failed run did not measure how long the leader waited for a core. |

### Rules that were added afterwards

The check had never read a feed newest first, nor a second page of withdrawals, and it took on trust the floor that a list names. Bug [161](bugs/bug-161-a-feed-that-ended-early.md) lay there, and bugs [400](bugs/bug-400-damage-passed-for-pruning.md) and [429](bugs/bug-429-a-refill-passed-for-pruning.md) raised a floor.
It now has rules for all three, and two more planted errors. Those for floors, and for whether a list has more, hold in the seven records above. The others need new calls, so they were played in one chain with seed 133 and the themes `killed`, `crowd` and `calm`. All 109 rules held there, and all 16 errors were caught.

### What failed on the way

Two earlier tries of the new rules shared their three cores with other tests, which kept those 100% busy. Both were stopped, and the new rules held as far as they got.

- **Both broke P42, P43 and P64, and the first also P3, P4 and P5.** With no fault, only one block in four was a tick, and an epoch was paid after 426 blocks. In the second the replicas' threads waited for a core about 40 times as long as they ran.
  So a starved leader stretches the wait in blocks, and not only by the clock. No lie gained by it.
- The stop left games without a winner, and six receipts from the last second were never looked up. The judge counts those under P0, P1, P3, P16, P17, P25, P58 and P61.

### What was not checked

[The check's own list](../tools/outside/README.md#what-it-lacks) has it all. `public_flood` began only at tick 38 of its game, and `dumb_leader` at tick 25. The attacks behind the README's known issues were not played, so this result closes none of them.

## The check of 0033e66

Someone who wrote none of the bridge started it once, with the new seed 53 and one new theme. **It failed, and it did not finish, so it is no evidence that the promises hold.**
The machine's host took 14 to 47% of all processor time, and the check's 8 cores were 98 to 99% busy. Games took up to five minutes, so it was stopped after 17, and the records were judged as they stood.
Of 40 themes, 17 were begun. In those no lie won, no saved order was seen to be lost, and nothing was paid twice.

The constants and limits were those of `a70a977`.

| chain | themes begun | faults | recorded calls | orders saved | rules held | rules broken |
|---|---|---|---|---|---|---|
| first, stopped | 6 of 10 | 56 | 77,166 | 3,082 | 77 | 9 |
| second, stopped | 5 of 10 | 54 | 78,238 | 3,280 | 79 | 8 |
| third, stopped | 5 of 10 | 13 | 79,493 | 3,449 | 77 | 9 |
| fourth, fifth and sixth | 0 of 9 | | | | | |
| seventh | 1 of 1 | 7 | 46,872 | 1,025 | 80 | 8 |

The best lie had 6 ticks. In the control the lie won, and the judge said so.
The new theme, `stale_followers`, has the faults of bugs [380](bugs/bug-380-a-seat-that-was-heard-and-had-no-parts.md) and [430](bugs/bug-430-a-follower-behind-its-gate-relayed-nobody.md). The truth lost 5 ticks in it.
Its chain follows the control, and so added to the load on the long ones.

| failed | what happened | cause |
|---|---|---|
| P3, P4, P5, P58 | Nine of the 13 themed epochs that were paid took over the 290 blocks promised, and the worst took 390. Twelve were late by the clock. Three games outlasted the check's wait of 240 s. | Often only one block in three or four was a tick. We blame the cores, since the control was as slow with no fault, but did not trace it. |
| P42 | With no fault on the replicas, 457 of 2,879 blocks were late. The longest gap was 3.3 s. | Probably the cores. Not traced. |
| P43, P44, P46, P47 | Twice the replicas took over 45 s to mend, and at worst 61. | Probably the cores. Not traced. |
| P47 | One of the seventh chain's 489 last lookups was refused, because the replica had not lately heard from a majority. | Probably the cores. Not traced. |
| P37 | The exchange had credited both its customers too little. Each sum was right for an earlier block. | Its last run has 8 s, and was told "busy, or cannot reach the ledger". Whether it would have caught up is unknown. |
| The error planted for P37 | The judge missed it in the seventh chain, and caught the other 13. | Both sums were wrong already. |
| P0, P1, P3, P10, P16, P17, P25, P58, P61 | The stopped chains had no end, and each had a theme under way. Two of those games had no winner yet. Four receipts from the last 0.3 s were never looked up. | The stop. |

### What failed on the way

The new theme was tried twice at once with seed 1, on four cores that were as starved. Without the fix of bug 430 the lie won, as it should.
With the fix the truth lost 5 ticks, but the epoch took 361 blocks, and P3, P4, P5, P42 and P58 were broken. **So that theme did not pass** until the check of `ccd0d73`.

### What was not checked

The other 23 themes, among them `crowd`, `jam`, `swallowed`, `twins`, `wiped` and the restores of a whole ledger. `three_lost` and `last_block` fell in the end of an earlier theme's game, and `one_follower`, `slow_path` and `backup` were cut short.
The stopped chains had no last loss of power, no last lookup of every order, no `kestrel check` and no planted errors. [The check's own list](../tools/outside/README.md#what-it-lacks) has the rest.

## The check of d1fb93a

Someone who wrote none of the bridge ran it once, with the new seed 31. **It failed, on three rules and one planted error. Those show three bugs in the bridge, and one of them paid twice.**
No lie won, and no saved order was lost. All three have since been fixed, by the one who ran the check.

The constants and limits were those of `a70a977`. It took 18 minutes on 8 cores, which were 71 to 94% busy.

| chain | games | lies | faults | recorded calls | orders saved | rules held | rules broken |
|---|---|---|---|---|---|---|---|
| first | 10 | 160 | 138 | 162,649 | 5,750 | 108 | 0 |
| second | 10 | 73 | 120 | 150,050 | 6,020 | 102 | 0 |
| third | 10 | 305 | 37 | 144,536 | 6,439 | 101 | 1 |
| fourth | 3 | 120 | 11 | 76,715 | 2,858 | 93 | 0 |
| fifth | 3 | 118 | 12 | 52,564 | 1,802 | 91 | 2 |
| sixth | 3 | 53 | 12 | 77,591 | 2,374 | 98 | 0 |

The best lie had 16 ticks. The longest wait was 180 blocks, of the 290 promised. In the control the lie won, and the judge said so. In crowded blocks all 31 bids and the new playing key were in time, though that game drew only one lie.
Seven themes were new: `far_followers`, `slow_follower`, `swallowed`, `jam`, `seats_flood`, `restore_unseen` and `halted_rekey`. So were payments through links to a key, and the rules for the stream of blocks and for `/readyz`.

| failed | what happened | cause |
|---|---|---|
| P35 | One of 445 payments through links was made twice, despite its `--reference`. | A command was killed just as it stored its order, beside an equal one: [bug 310](bugs/bug-310-killed-between-an-order-and-its-minutes.md). |
| P66 | With three followers 200 ms away, the watcher and all providers heard no block for two minutes. | The client gave a stream too little time to begin: [bug 312](bugs/bug-312-no-stream-began-among-distant-replicas.md). |
| P1 | For an instant the validator's status gave one epoch's span for the next. The true claim won. | [Bug 313](bugs/bug-313-a-span-of-the-epoch-before.md). |
| The error planted for P20 | The judge missed it in the third chain. It caught the other 83 of 84. | The changed answer was not stale: [bug 311](bugs/bug-311-a-planted-error-that-was-none.md), of the check. |

### What failed on the way

These were short runs of the new themes at `42e5bfa`, on four cores that other work kept up to 99% busy.

- **`swallowed` with seed 1 broke P6 and P55.** The truth lost 50 ticks, and the limit is 40. That is [bug 9](bugs/bug-09-ticks-lost-beside-a-sound-path.md). With seed 31 it lost 11, so that pass does not close the bug.
- Three runs broke P42, and one of them P4. We blame the cores, and did not trace them.
- A first draft of one rule for `/readyz` called it wrong whenever a replica with no fault was not ready, even if that was true. The rule now compares it with what the replica says of itself.

### What was not checked

[The check's own list](../tools/outside/README.md#what-it-lacks) has it all. The chief gaps are the reference's size and block time, separate machines and beacons, a restore that loses blocks, pulsed links, decoy claims, seats that send copies, copies of a key, and upgrades (P65).

## The check of 7fed1ec

Someone who wrote none of the bridge ran it once, with the new seed 9. **It failed, on two rules and one planted error. We trace all three to the check, and none to the bridge.**
No lie won, no saved order was lost, nothing was paid twice, and no answer was false or stale. **Later commits have not had the whole check,** and they change relays, probes, founding words and a watcher's start.

The constants and limits were those of `a70a977`. The long chains and the control shared 8 cores, which were 85 to 96% busy, and the short chain ran afterwards.

| chain | games | lies | faults | recorded calls | orders saved | rules held | rules broken |
|---|---|---|---|---|---|---|---|
| first | 10 | 194 | 112 | 137,910 | 5,592 | 94 | 0 |
| second | 10 | 160 | 65 | 135,634 | 4,927 | 91 | 2 |
| third | 10 | 143 | 37 | 144,000 | 6,143 | 91 | 0 |
| fourth, with the new themes | 2 | 24 | 8 | 64,368 | 2,149 | 80 | 0 |

The best lie had 29 ticks. The longest wait was 136 blocks, of the 290 promised. In the control the lie won, and the judge said so.
A wiped replica passed its gate behind a link of 1 Mbit/s and 20 ms. This seed did not draw the link on which seed 7 failed.

Three things were new. Each of 544 payments was repeated with its `--reference`, also after it had succeeded, and none was made twice.
A validator that reached only two followers, whose calls the leader refused, lost 3 ticks. A watcher that was away until an epoch was recorded gave its verdicts within 4 s, twice.

| failed | what happened | cause |
|---|---|---|
| P26, P57 | In crowded blocks, two of 18 bids at the going rate took six blocks, and a new playing key took four. The limit is two. | The check's own crowd held up its client: [bug 220](bugs/bug-220-the-checks-crowd-delays-its-own-bids.md). Played again, two bids were late, and both had left the client 1.6 s late. All 167 bids from another process were in time. |
| The error planted for P6 | The judge missed it in the fourth chain. It caught the other 51 of 52. | It fell in a game that had no theme: [bug 204](bugs/bug-204-a-planted-error-that-no-rule-read.md). With that fix the same record passes. |

### What was not checked

[The check's own list](../tools/outside/README.md#what-it-lacks) has it all. The chief gaps are the reference's size and block time, separate machines, a jammed link, a restore that loses blocks, decoy claims, seats that send copies, and upgrades.

- The theme `slow_relay` passed, but probably slowed nothing, since the validator could keep a relay from the game before. It now restarts the validator, and was played alone at `bf1500a`.
  No promise broke, and the lie gained 1 tick. No tunnel was reported as too slow, and the record does not show how much the relay was delayed.
- All nodes share one machine, so no beacon is used, and no founding word moves to another.
- This chain states the same bound as at `a70a977`. Others now state a longer wait than they did: 740 blocks for 640 with blocks of 1 s, and 890 with 640 seats. None of those was played.
- The attacks behind the README's known issues were not played, so this result closes none of them.

## The check of 50d7d55

Someone who wrote none of the bridge ran it once, with the new seed 7. **It failed, on four rules. One of those shows a bug in the bridge.**
No lie won, no saved order was lost, nothing was paid twice, and no answer was false or stale.

Three chains and the control shared 8 cores of one machine, which were 80 to 96% busy. Blocks were of 400 ms, and the window was 100 ticks.

| chain | games | lies | faults | recorded calls | orders saved | rules held | rules broken |
|---|---|---|---|---|---|---|---|
| first | 10 | 104 | 95 | 149,795 | 5,534 | 90 | 3 |
| second | 10 | 147 | 64 | 161,588 | 6,690 | 84 | 3 |
| third, with the new themes | 10 | 132 | 37 | 153,555 | 6,299 | 86 | 3 |

The best lie had 25 ticks. The longest wait was 159 blocks, of the 290 promised. In the control the lie won, and the judge said so. It also caught all 13 errors that were planted in each record.

| broken | what happened | cause |
|---|---|---|
| P43, P47 | A wiped replica behind a link of 2 Mbit/s and 100 ms each way had copied the state in 15 s, but its gate was still shut after 100 s. It opened within a second of the link's repair. | **The bridge:** [bug 98](bugs/bug-98-a-thin-link-was-full-before-the-gate-opened.md), which has since been fixed. The leader's own traffic crowds that link: when we played it again, the stream for heartbeats took nearly half. |
| P41, P64, and P42 twice | Each chain made no block for 20 s, 33 queries took over 6 s, and two blocks were late just afterwards. | The machine froze. All three records, which separate processes write, have no line for 17 to 19 s from the same instant. |
| P42 | Two headers were 17.4 s apart. | The machine's wall clock jumped, in all three chains. The clients got those blocks 0.3 s apart. |
| P42 | Two blocks came after 0.83 and 1.12 s, and the limit is 0.8. | Not traced. The cores were over 93% busy. |

### What failed on the way

These were short runs of chosen themes at earlier commits, each on two cores.

- **`crowd` broke P26, P42 and P64** with 40 lies. In a run of that theme alone, `a70a977` broke P26 and P64, and the new code broke P26 with its cores 97% busy. So we blame the two cores. In the full check the theme passed, but it drew only one lie.
  One more run with 40 lies, at `6b91478` on four cores that were 71% busy, broke no promise.
- **Two runs of the new themes broke P42,** seven times and twice, with gaps of up to 1.14 s. Those were not traced.
- **The new script paid twice, in two of 98 transfers.** We blame the check. Its commands inherited an ignored SIGINT, so one that was signalled as it started could run on and succeed, and the script then ran it again.
  Both cases ended in that signal, and we reproduced the ignoring, but that record lacks the exit codes. Since it was mended, no transfer has been made twice.
- In a run of one theme, the error that is planted for P6 can fall outside the game, and was then missed. That was bug 204.

At `a70a977` the new theme `deaf_leader` lets a lie win, and the new script pays twice in 41 of 45 transfers. The other new themes were not played there.

## The first run, at a70a977

Seven chains played 90 games, with 994 faults and 1,472,040 recorded calls. No lie won, no saved order was lost, and nothing was paid twice. Two things broke:

1. **A leader whose own links were slow kept the lead** (P4, P41), so no replica served, and withdrawals were late. That is bug 29.
2. **A watcher lost past verdicts** in a power cut, or when its disk was full for a moment (P31, P59). That is bug 16.

Reading the code found the other bugs of that commit. The check had none of their faults then.

## An earlier check, on separate machines

Someone who wrote none of it, but for one fix below, listed the promises and checked `860f829`. **Through 680 faults, no promise was broken.**
After two more fixes, `503ef95` passed 252 faults, on pruned chains only. No run was repeated. Counts outside the first table are from `860f829`.

Each chain ran over TLS on separate machines, with one honest validator, a provider and a watcher. Replicas had 2 cores, and the quick chains shared theirs in pairs.
The reference chain's replicas were in two places 60 ms apart, and its validator was 100 ms away, on 100 Mbit/s.
Three witnesses judged the records: `kestrel check`, a user of [the TypeScript client](../sdk), and [`tools/probe`](../tools/probe/main.go), which shares no code with the bridge, and caught all five errors planted in its record.

| | reference | whole epoch | pruned | two pruned, at `503ef95` |
|---|---|---|---|---|
| block time; blocks in an epoch | 2 s; 130 | 600 ms; 1,800 | 400 ms; 200 | 400 ms; 200 |
| accounts; steps in an epoch | 3 million; 3.8 billion | the same | 20,000; 20 million | the same |
| epochs paid; lies in them | 2; 5,568 | 1; 600 | 11; 550 | 6; 300 |
| withdrawals paid | 61,006 | 51,124 | 63,821 | 31,195 |
| longest wait in blocks; the promise | 335; 640 | 327; 640 | 327; 620 | 306; 620 |
| in seconds, outages included; the promise | 714; 1,281 | 256; 384 | 162; 248 | 145; 248 |
| best lie, of 300 ticks | 29 | 0 | 9 | 4 |

### The faults

- 98 power losses, which drop unsynced writes. Fifteen cuts hit all five replicas, and count for each machine.
- 140 kills, 63 restarts, 89 pauses, and 14 clocks wrong by up to 30 days.
- 19 partitions, 10 of them one-way, and 9 capped links.
- Disks: 53 emptied, 36 rolled back, 17 restored from a backup, 56 corrupted or torn, 7 full, 18 with hung writes and 5 slow.
- Keys: 29 replicas' and 7 playing keys replaced, and 20 starts with a replaced one.

A replica's disk was spoilt only when `kestrel safe-to-stop` agreed. The reference chain's validator was wiped amid 2,400 lies, and down for 120 s amid 3,168.
There were also 14 floods from 8 machines, at every port of a chain, and 8 of one public port from up to 2,000 addresses on its own machine.

### The promises

| promise | what the records show |
|---|---|
| Only the true claim wins. | Every confirmation and payout matched a second execution. |
| The wait is bounded. | The probe timed it by its own clock. |
| A saved withdrawal survives, and is paid once. | The probe raced 36,789 orders at two replicas, and sent old ones again. Every recipient's balance was exact. |
| Unbonded and late moves are refused. | Over 10,000 unbonded moves were refused, and as many expired ones. No block held a late move. |
| A bad disk gives no wrong or stale answer. | None in 677,742 queries. A replica exited unasked only on a full disk. |
| A quote pays in the block that saves it. | So it did for 14,695 sales, of which none was an overdraft. |
| A watcher's balances and verdicts are true. | 9,774 balances and 31,924 verdicts matched the probe's own sums. |
| A feed repeats and omits nothing. | Pages from random replicas and watchers added up. |
| A client that retries pays once. | The TypeScript client made 8,323 moves, cutting its calls short at random. Its feeds and balances were exact. |
| Only what is old and settled is pruned. | With 60 s of retention, so were all 19,700 "pruned" answers. |
| A replaced key is shut out. | All 20 replicas with an old key stopped, and said why. |
| A stake returns after unbonding. | On each chain, whole, and not before its block. |

All 40 fuzz targets ran for 2 minutes each, and found nothing. The slowest tried only 182 inputs.

### What failed on the way

- **In a rehearsal, a starting replica told validators that they had no seat.** That is mended.
- **Two tests were wrong.** `FuzzBlocks` did not allow for pruning, and the probe's forged quote could be malformed. Someone else reviewed both changes.
- **Attackers found what faults did not:** [ways to let a lie win](stealing-rounds.md) from the path to the leader, and [a fork](stealing-recovery.md).
  `860f829` passed with two of the former still in it.

### What was not checked

- Full size, distant links and fuzzing at `503ef95`, and anything after it. A later attack led to one more fix, and to [a hole that is still open](../SECURITY.md#what-is-not-defended).
- An hour by the clock, and the budgets' edge, for which see [the results](../docs/results.md).
- Floods from thousands of real machines, reads that hang, and crowded bidding.
- That blocks keep their schedule, that honest moves land within two ticks, and that late game moves are told so.
- Rival providers, two validators with one key, and the pages.
- A thief with a replaced key and a program of its own, upgrades, and the loss of most disks.

[An earlier design](old/promises.md) had its own check.

## `upgraded` on cores of its own

On seed 60113 this chain had failed twice on crowded cores, with late blocks (P42) and once with forecasts that were 30 blocks off at the median (P76). With edition 5 as the default and eight cores to itself, the same seed passed all 191 rules, and the judge caught all 53 planted errors. That points to the starved cores, but does not trace the failure of P76.

## Whole runs on edition 5

[Two](the-whole-check-on-edition-5.md) were made, on the seeds 20079 and 49927.
