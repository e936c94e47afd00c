# A second reading of paced drains, longer histories and late votes

A reader who wrote none of it attacked [the pacing of a drain](pacing-a-drain.md), [the longer history](a-longer-history.md), and [the changes to offers](the-offer.md).
No way was found to lose money, to get a wrong answer, or to make replicas disagree. Runs were on crowded cores, with data in memory. [The changed tests](changed-tests.md#a-second-reading-of-the-tests-that-changed-with-drains-and-offers) have their own verdicts.

## What was played

| attack | result |
|---|---|
| `TestADrainToALongerHistoryOutlastsRandomFaults` brings the kernel and a longer history beside a holdout, with more traffic than the share, a lie on each side of the switch, and the search's random faults. | 12 runs of 9 seeds passed, with 54 to 91 faults each. |
| The same, with a planted bug: a replica that loads a snapshot holds 5 places too many. | 3 runs of 3 failed within 70 blocks. So the share does bind there, and replicas do load snapshots in mid-drain. |
| `tools/repro/restore-across-a-longer-history.sh` restores a chain twice, on real processes, while its validator and watcher run on. After the second, epochs that had 2^32 leaves have 2^23. | It passed twice. The liars lost a game after each step. |

The golden test's quick form passed. Its long form was cut off after 450 s with no result.

## What was only read

| idea | why it fails |
|---|---|
| The held places are set before an appendix, but a snapshot is taken after it, so a replica that restarts would hold others. | An appendix settles only an epoch whose close has enacted nothing. Nothing is held either way. |
| Starve the reserved withdrawals, and so stop a notice or lengthen the bound. | Held places are a part of what is left beyond the reserves, and fall to 0 with it. |
| Withhold ticks, so that the share is never released. | The second term then hands out a 400th of what is left in each block. |
| Change a stored chain's replay. | Only edition 5 holds places, and no released edition could raise `trace_bits`. |
| Some node still goes by the genesis's length. | Every use of `TraceBits` and of the genesis's constants outside the lab was read, and none does. In the lab, `flood` still does, so its liars are of no use after such a switch. |
| A stolen replica's head names 32 bits to the validator of a short chain. | It works, and gains what it does on any default chain. The runbook asks the same machine of every validator. |
| A forged late vote makes the block refuse its tally, and so stops the clock. | The leader checks it first, by the same rule as the ledger's batch. |
| A late vote displaces the honest seat's own, or is of an offer that was lost. | It gives way to any vote that covers its epoch, and the rules hold it to the ledger's inputs. A wrong end blocks no more than the same seat's backing could. |
| Have the validator drop a history that a game still needs. | It drops one only when the epoch is confirmed with the very end that it has worked out, and no winner is named. |

The checker's model of the held places follows [the page](../docs/guard.md#places-in-a-drain), clause by clause.

## What broke

- **A load's calls could stop a simulated clock.** One that awaited its application did so inside a `sync.Once`, and its sender then waited for that mutex. The first drain hung that way. They now wait outside it.
- **"A higher bid gets in at any time" is too strong,** by reading the pool. A deployment of 2,732 places does not fit a share that has shrunk, and stops its own queue for that block, though not the calls'. The page now says so.
  Likewise free withdrawals go first, and take half of a block's room. Once the share is under 512 that leaves a transfer nothing. That needs a flood of them, and a dispute that outlasts its window by minutes.

## The checker for large records

[Its rework](sustained-load.md) had had no second reading. Each rule's old form was read beside its new one, and none is weaker.

- An outline lacks the users' entries, so a rule that still read one would have gone blind. Every reader of `Entries` and `Charges` takes whole blocks, or needs only game moves, the leader's entries and honest seats' moves.
- An answer is left out of a host's timeline only if one that is no later has shown at least its height.
- Refusals as busy were sampled before too. Up to 399 are now judged, where it was 200.
- With calls, the balances are compared with the machine that runs call by call, and that machine's root with the history's. That is one comparison more.
- The books of assets, debts and appendices keep the old rules for dollars. A false alarm goes unjudged only once a guest has made money.
