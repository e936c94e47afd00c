# Attacking the witnesses, and a seat's two validators

Someone who wrote neither read [the rules](../docs/witnesses.md), the model and the code, and then tried to lose money or get a wrong answer. **No theft was found.** Two bugs were, and several steps of the runbook could not be followed.

## What did not hold

| what | what was done |
|---|---|
| A leader with a fast clock called every block an outage, so nothing was settled. | [Bug 3420](bugs/bug-3420-a-fast-clock-was-an-outage.md) is mended. |
| Images from before the first list came back while a command waited for the witnesses. The client then said that the chain has none, which commands take for success, though the move was lost. | Bug 3421: it now looks for its block first. `TestAWaitForWitnessesFailsIfImagesFromBeforeTheirListUndoItsBlock` failed before. |
| Whole images from before the first list lack `witnesses.json`, so nobody is asked and no conflict shows. The ledger waits, as promised. But nothing paged the seats' owners, who must use that window. The same went for witnesses that are down. | The alert `OutageUnvouched` is new. |
| For a stolen key, the runbook said to run `kestrel witnesses name`. With the same addresses that printed "List 1 is signed", and offered directories with the stolen key. | The command says that no key is replaced, and the runbook gives the witness another port. |
| Old witnesses were to run until the status "no longer says" that a list is replacing them. It does not say so before the change has begun either, and it never showed the list's number. Deleting them then stops the change. | The status names the list. |
| The unit keeps a witness's data in `/var/lib`, so it ignored the file that `--reseed` writes. The general steps for systemd also put the settings in another place than the unit reads. | The command and the runbook say where each goes. This was read, and not run under systemd. |
| `bond` said "no replica answered" when it was the witnesses that did not. | It names only those. |
| The promise of a whole new notice does not hold for images of edition 4, which restarts none after an outage. | It is now a stated condition. |

## What held

**On real processes,** with five replicas on loopback and three shared cores. A stored chain of `fb3032d8` was upgraded, amended, given witnesses and rekeyed. Its validator kept the old key, and so stood for the thief: it voted for the truth, and we timed when that vote first counted.
Blocks took 200 ms and the window was 80, or 16 s.

| what was put back, with no flag | the first payout came after |
|---|---|
| all five, from before the rekey | 16.7 s, in a firm wait |
| from before the first list | 16.9 s, in an open wait. The list's return began a firm one. |
| from edition 4, two blocks before the amendment's notice ran out | 16.7 s, and likewise |
| the lost history again, which goes forward | 16.6 s |
| two old disks and three empty ones, with `kestrel recover` | 16.7 s |
| on another chain, three old disks beside two paused replicas, which then woke | 0.7 s, and nothing was lost |

Three old disks and two empty ones lost a bond, a cancellation and a payment while the witnesses were down. The notice began again at once, and again when they returned. The payment's receipt failed against a new one, and `bond` did not call itself safe until they were back. A feed refused a lost cursor.

With 2 s blocks, the time from the replicas' start to a new withdrawal's payout was 4.3 to 5.9 s. That was one run each of a plain cut, two in a row, both beacons down, one witness of two down too, and every process restarted. Beside a long-dead seat it was 1.5 and 1.7 s, with blocks of 200 ms.
Frozen witnesses delayed no payout. Neither did 6,000 half-sent requests and 730,000 whole ones in 12 s at their ports, during which a power cut took 2.3 s. All cuts were SIGKILL, on disks in memory.

**On the simulated cluster,** [a search](../internal/replica/witnesssearch_test.go) mixes restores, backward and forward, with witnesses that are down, emptied, reseeded or changed, and leaders that are cut off from all but the witnesses. It holds each history to the promise. Its 12 seeds pass, in 340 core-seconds.
Its first version drew faults evenly. That passed too, but it missed a planted error in 6 seeds of 6, since the ledger was nearly always in a firm wait. It now aims each restore at a block of which few witnesses know.
It catches refills without a quorum, and a read quorum of one, each in 4 seeds of 6.

**By reading,** the code follows each rule of the model, as the builder's entry amends them. Orders are bound to the chain and to a token, and answers to the chain and a challenge, so none can be replayed.
A witness's key is an HMAC-SHA-256 of its name and the chain's id, under the authority's seed. That gives away nothing of the authority's key or of another witness's. It rests on the authority's record never giving a name twice.

## Two validators

With 500 ms blocks and one seat, each of 40 withdrawals was paid in the block after its save. The same went for 40 with either twin frozen for 0.3 to 1.9 s at a time, and running for 20 ms between, and for 40 with a twin that was killed within a second of each start.
A rekey as the leader was killed, and a restore that brought back the first key, left both ready with no restart. No dispute was played.

By reading, a next key signs only what its own validator has executed, and a forged signature costs one check. A replica checks one of a seat's votes in a round, so a slow twin's older vote can put off a newer one by a tick, but only if the sound twin had yet to vote on those older epochs itself.
A stolen twin has the seat's key, and no rule helps against that. The runbook had its operator copy the next key to that very machine, and now says to rebuild it first.

## Not tried

No thief signed a lie on real processes. Nothing was run with pruned heads, real images of memory, distant witnesses, or writes that a real disk lost. The theft that [the model still allows](witnesses.md#what-changed-as-it-was-built) after a change of the list stays a stated condition.
