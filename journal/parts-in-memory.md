# Every replica holds the head's parts in memory

**The problem.** A validator that has lost its disk may reach only one replica, and must get the recorded state and the inboxes there within its budget. Bugs 380, 475, 478, 550, 566, 567 and 571 to 574 were all ways
in which that one replica could not give them, and several were thefts. Each fix inferred one more thing about a disk. A follower borrowed each part for each seat, and a leader handed over after a patience that depended on the fault. Three bugs were left open.

**The options.**

| | what it leaves |
|---|---|
| Repair loans, and have a leader hand over for slow reads | Liars choose how much is read, so they could depose a busy leader. A lender still pays for each part once for each seat and each way. |
| Fetch once, and keep in memory what the disk fails to store or takes over 0.5 s to read | This was the plan. But a disk that takes 0.45 s for every read passes that test. With two parts in hand a seat then gets 4.4 parts a second, and the largest state has 2,048: 460 s, where the budget is 240. Any threshold has such a disk just below it. |
| **Fetch once, and serve everything from memory** | The memory. |

We took the third, since it has no threshold and no inference. The inboxes were in memory already, and a start already read every file.

**How it works.** The leader's [signed head](links.md) names the states and inboxes. A replica fetches what it lacks over its links, 16 parts at a time from each peer.

- `Put` only fills memory. One job copies to the disk the states that the replica's own ledger keeps, and reads each file back. Only those copies count for recording a state and for opening the boot gate, as before.
- The scrubber finds a damaged file, and it is written again from memory. Nothing else reads a file, so damage is found within 30 to 150 blocks and not at the next request.
- A state that only a head names never reaches the disk, and is dropped when the head names others. Fetched inboxes are kept apart from the replica's own. So a thief's head can cost memory, and spoil nothing.
- A fetched inbox starts from the replica's own messages. If those are of a chain that was lost, the first part shows it, and the copy starts again from nothing. A replica that was current first gives its own ledger half a second.

**What it costs.** A current replica holds two states, packed, and parts that they share once. One whose ledger has stopped holds two more, and three inboxes of at most 72 MiB each. A state is at most 256 MiB, if none of it compresses.
Near the end of a download every peer is asked for the last parts, which is what lets it do without a timeout. With 16 calls for each peer, a state of 32 parts then cost 56.
So a peer is asked for a part that another owes only while it has fewer than four calls.

**What it gained.** It deleted loans, the asking for lists of seats, and both rules for handing over: about 1,000 lines.
In the simulated cluster a seat gets 0.93 of its nominal share at a follower that is behind, with its one current peer 250 ms away. With loans it got 0.5 to 0.6 of a current follower's.

**What is left.**

- A replica that is starting reads its log and its archive before it opens its ports, but [no longer its parts](bugs/bug-833-a-slow-disk-kept-the-ports-shut.md).
- A replica whose links are dropped in both directions, with every peer, gets no new state but from seats. Someone on all its paths can tell links from Raft by their handshake. The same was true of loans.
- A follower that is behind no longer gives annals or the inboxes of older epochs. No defence waits for those.

**The tests that changed.**

| gone | heir |
|---|---|
| `TestALeaderThatCannotStoreAnUploadHandsOver`, `...CannotStoreARecordedStateAgainHandsOver`, `...StoresTheRecordedStateSlowlyHandsOver`, `...GivesEveryPartSlowlyHandsOver`, `TestALeaderWhoseDiskGivesNoPartBackHandsOver` | `TestAWipedSeatThatReachesOneReplicaGetsEveryPartWhateverItsDiskDoes` has the same four disks, at a leader and at a follower. The next state must be recorded through that replica, and the seat must have every part within 0.9 s. |
| `TestALeaderThatCannotReadAnInboxHandsOverAndSaysThatItLacksBlocks`, `TestALeaderThatReadsAnInboxSlowlyHandsOver` | `TestALeaderThatCannotReadAnInboxGivesItOnceAPeerCan` |
| `TestHowLongALeaderBearsABadDisk`, `TestHowLongALeaderBearsALack`, `TestOnlyATruePartThatTheDiskRefusesMakesAStoreStuck` | None: nobody hands over for a part. |
| The tests of `seatport/gather_test.go`, and those of a lender's shares | `TestASeatGetsItsShareAtAFollowerThatIsBehindThoughItsPeersAreFewOrFar`, which also bounds what liars can make a replica fetch. Peers that hang or lie are the one downloader's business, and its tests are unchanged. |
| `TestAFollowerThatIsBehindBorrowsMessagesThatAreNotThoseAskedFor` | `TestAReplicaWithOtherMessagesGivesThoseThatTheHeadNames` |
| `TestASeatThatWaitsForALoanIsNotLeftInSilence` | None: a want is answered at once. |
| `TestAListOfSeatsGivesWayToAHigherOneOrOnceNobodyRepeatsIt` | `TestAHeadGivesWayToAHigherOneOrOnceItsSignerFallsSilent` |
| `TestAPartIsLackingUntilItsWriteHasSucceeded`, `TestAPartIsLackingForAsLongAsItCannotBeRead` | `TestAPartIsServedAtOnceButUnsavedUntilItsWriteHasSucceeded`, `TestAPartIsServedButUnsavedForAsLongAsItCannotBeRead` |

`TestALeaderThatCanCallNoPeerGetsTheRecordedStateAgain` now downloads as a seat, and also waits for the files. `TestAFollowerBehindItsGateAdmitsByALowerListOfSeats` gets its list in a signed head.
`TestAValidatorHasNoOtherWayOutOfItsProcess` allows the file that sets a socket's pace.
`TestFindsEveryKindOfDamageAndTakesThePartAgain` has lost its case of a read, and checks that no damage is given out and that the file is mended.
