# Deleting the relays

[The hearing](hearing.md) was built beside the relays, behind an option. Continuous settlement works only on the hearing, and with both in the tree every change to a head or a backing had to be made twice.
The last commit that has the relays is `bd401d03`. The last in which a validator can play on them is `e841cac7`, with `KESTREL_DAEMON_RELAYS=true`.

| | relays | hearing |
|---|---|---|
| greedy liars' wait, with commits of 500 ms, in a model | 662 blocks | 629 |
| four paths held and paced, in a model | 150 to 320 ticks for a lie | 12 |
| `flood` on real processes: wait, and best lie | 313 blocks, 117 ticks | 306, and 140 with half the cores |
| a flood of the leader's link | stops every tick | stops none |
| a validator whose only replica is a flooded leader | loses no tick | is censored |
| one slow path | is waited for, up to 1 s a trip | is censored |

## What else went

- **A frame's limit,** which told a follower how much to pass on, and the follower's place in a knock. Each frame is 4 bytes shorter.
- **Hearsay about who leads.** The signed heads say that. A follower's account to its leader is now one bit: whether it can forward.
- **`ledger.Lane`.** The work list does its job. The tests that held the lane to the ledger now hold the list to it, and `pool`'s books offer their moves straight to the block.
- **`proofs/tick.pml`,** for `worklist.pml`. That has no time, so no model checks the clock any more. Only the simulation does.

We also shrank the buffer for a first packet from two knocks to one. That cut short the packet that hands over a certificate, and `TestAKeyThatASeatRefusesIsShutOut` caught it.
Deleting showed [bug 880](bugs/bug-880-a-late-firewall-went-unseen.md), since the port's tests had run only on the relays' loop.

With `setsockopt` made to fail under `strace`, and narrow links in their settings, a real replica and a real validator each warned of BBR and of the link as they started.

## The bound

`chain/slow.go` modelled blocks that waited for their round. It now finds, for each kind of move, the least ration whose debt and copies cost a block.
No rule and no stored byte depends on it.

| | slow blocks | sum | stated | greedy liars |
|---|---|---|---|---|
| hourly, relays, commits of 333 ms | 48 | 620 | 640 | 662 at 500 ms |
| hourly, hearing, 500 ms | 67 | 639 | 640 | 629 |
| continuous, relays | 51 | 674, and a thirtieth | 700 | not played |
| continuous, hearing | 74 | 697 | 700 | not played |

The factor on the copies was 1.2. By hand that gave about 630, which leaves nothing above the greedy liars, who also mix two kinds of move in a round. We chose 1.5. It is a margin over a measurement, and no proof.
The continuous bound no longer adds a thirtieth, which would have made it 720.

## The bugs

| bug | the test of its outcome |
|---|---|
| 43, 212 | `TestGreedyLiarsCannotOutlastThePromise`, at 500 ms and 160 ms, and their cases of `TestWhenEveryReplicaHearsNoSlowPartyCostsATickOrTheLead` |
| 158, 321 | their cases of that last test |
| 240, 547 | their cases of `TestWhenEveryReplicaHearsOneSoundPathIsEnough`, and `TestAMoveIsInByTheSecondTickOfTheLargestGames` |
| 670 | `TestFailuresThatHaveEndedStopNoTickWhenAThirdFollowerDies`, which now plays a whole dispute |
| 75 | Before two replicas: `TestWhenEveryReplicaHearsTicksStopOnlyIfThreeLinksLosePackets`. Before three it costs time, which the README has as a limit: `TestNoRoundEndsWhileBurstsLosePackets`. |
| 283 | Before two replicas: its case of `…OneSoundPathIsEnough`. Before three it stayed open, until [trains of probes](bugs/bug-283-a-fair-queue-passes-the-probes.md). |

The search finished 22 of seeds 1 to 24 before we stopped it, among them seed 11, which had shown 670. None broke a rule. It used to meet that bug once in 75 runs, so this shows little.

We did not build fuller probes for 283. To show a sound path they must carry 20 Mbit/s to each peer and beacon, twenty times today's, and today's already [fill a thin link](bugs/bug-701-the-links-fill-a-thin-link.md).

## Tests that went

| tests | heir, or reason |
|---|---|
| `TestASilentLeaderIsDialledDirectlyAndThenThroughEachFollowerInTurn`, `TestARelayIsCalledAfterALinkToTheLeaderEndsThoughTheNextIsHeard`, `TestARelayThatWasSilentDoesNotKeepAnotherFromBeingCalled`, `TestARelayIsCalledAfterALinkToTheLeaderFallsSilentThoughTheNextIsHeard` | `TestASilentReplicaIsDialledAgainAndAgainThoughItsOldLinkWakes` |
| `TestALinkToTheLeaderIsLeftOnceTheChainHasLeftItBehind`, `TestTheLinksOfARouteAreBounded`, `TestASeatDialsAgainWhereverItIsLetDownButThroughNoRelay`, `TestAFrameOpensOnlyInItsPlaceAndWithItsLimit`, `TestARestartedFollowerThatReachesOnlyItsLeaderRelaysSeats`, `TestARestartedFollowerThatTakesNoCallsRelaysSeats`, `TestAFollowerThatWasOnlyToldOfItsLeaderPassesThatOnAndCarriesDetours`, `TestAFollowerThatIsBehindRelaysSeatsThatItsLedgerDoesNotKnow`, `TestAFollowerBehindItsGateRelaysSeats`, `TestAStrangerIsResetAndASilentTunnelIsGivenUp`, `TestALeaderThatNoFollowerCanRelayToDoesNotTickWithoutTheSeat`, `TestAFollowerThatIsBehindStillRelays`, `TestAFollowerThatNeverHeardItsLeaderStillRelaysToIt`, `TestTheTrueClaimWinsIfEveryDirectCallToTheLeaderHangs` | Renamed, with the same faults and checks, less any about a tunnel or a frame's limit. A link to a follower that lags is now left too. |
| `TestADeposedLeadersHeadsNameNoLeaderAndAreNotItsWord`, `TestALeaderThatAReplacedKeyMayHaveNamedGivesWay` | A seat no longer chooses a leader. `TestAThiefsHeadIsForgottenThoughHonestReplicasPassItOn` has the thief. |
| `TestRepeatsThatComeAfterTheAnswerCostNoMoreWork`, `TestARepeatedQuestionIsWorkedOutOnceUnlessThatIsCutShort` | `TestReplicasThatAskTheSameQuestionShareItsAnswerButNotAPass` |
| `TestOnlyARoundThatIsLongEnoughForALanePassesTheCheckOfTiming` | `TestOnlyARoundThatIsLongEnoughForASoundPathPassesTheCheckOfTiming` |
| `TestAFollowerPassesOnOnlyTheSeatsOwnPlayingConnection` | `TestNothingMayFollowAKnock` |
| `TestADetourWhoseFirstLegLosesMovesIsGivenUp`, `TestAMarkerDoesNotPassAMoveThatIsSlowedOnADetoursFirstLeg` | `TestALinkBetweenFollowersThatLosesMovesKeepsNoSeatOut`, and bug 547's case above |
| `TestLiarsWhoShareANewAndDistantTrunkCannotHaveItsTunnelsFail`, `TestBurstsThatLosePacketsCostOnlyTheirOwnTime`, `TestASilentLiarAtAFarFollowerCannotOutlastThePromise`, `TestGreedyLiarsStayWithinTheDerivedBound`, `TestGreedyLiarsCannotOutlastThePromiseWithCommitsOfHalfASecond`, `TestGreedyLiarsBehindADistantFollowerCannotOutlastThePromise`, `TestGreedyLiarsWhoAnswerFromBehindADistantFollowerCannotOutlastThePromise`, `TestAHeldLineThatKeepsPaceCannotLeaveOutMovesForLong`, `TestAHeldLineThatStopsInItsThirdTripCannotLeaveOutMoves`, `TestJunkFromHelpersDoesNotExcuseATunnelThatIsHeldUp` | See their bugs above. The greedy liars now play only the reference chain, where they used to play three. |
| `TestALeaderOutlastsABurstAndBearsEachLastingJamLonger`, `TestALeaderWhoseLinkLosesPacketsMakesNoTickAndHandsOver` | A flooded leader keeps the lead: `TestWhenEveryReplicaHearsTicksStopOnlyIfThreeLinksLosePackets`. |
| `TestABurstThatNoProbeCrossedMakesATickOnlyIfEverySeatWasHeard`, `TestAFloodOfOneUplinkHelpsNoLieOnALedgerWithNoBeacon`, `TestNoTickLeavesOutASeatThatIsStillRecoveringFromAFloodThatNoProbeCrossed`, `TestWithNoBeaconARoundIsATickOnlyIfEverySeatWasHeard` | The three tests of `hearing/blind_test.go` |
| `TestLiarsWhoRationEveryMoveForCopiesStayWithinTheBound` | `TestGreedyLiarsCannotOutlastThePromise`, and the three `TestLiarsCannot…` on the real ledger |
| `TestOneSoundWayBringsEveryMoveThoughTheTurnsOwnLineIsSilent`, `TestARoundLastsUntilANewConnectionHasCarriedALane`, `TestSimulationMakesNoTickThatLeavesOutAnHonestMove`, `TestSimulationOfALeaderThatCatchesUpLeavesOutNoHonestMove` | `TestAMoveIsInByTheSecondTick` and `…OfTheLargestGames` |
| `TestLiarsWhoAnswerPassOrBackRivalsCostTheHonestSeatNoRoundTrip`, `TestAFloodThatLeavesTheLinkFreeDoesNotStopTheTicks`, `TestALineHasRoomForWhatItOwesAndTwoBackings`, `TestOnlyTheFirstQuestionsOfATurnBeginIt`, `TestATurnNeverHasMoreUnansweredQuestionsThanASeatHolds` | `TestLiarsWhoAnswerOrPassCostTheHonestSeatNoRoundTrip`, `TestAFloodThatLeavesTheLinkFreeDoesNotStopTheRounds`, `TestATurnBeginsOnceAndNeverOwesMoreThanASeatHolds` |
| `TestTheClockCountsOnlyTimeInWhichASeatCouldBeHeard`, `TestALongGapCountsOnlyOnceEverySeatHasBeenHeard`, `TestALongGapDoesNotCountAgainstASeatThatMayBeCallingThroughAFlood`, `TestOnlyBytesThatAreNotAnswersJamARound`, `TestALinkThatDelaysPacketsSlowsTheClockInProportion` | `TestTheClockStandsForEachThingThatCouldKeepASeatOut`, `TestOnlyBytesThatNobodyAskedForJamTheLink` |
| `TestSevenRoundTripsAskForALaneAndThenItIsNoTick`, `TestARoundDiesWithItsTermOrItsStage`, `TestATickWaitsForItsRoundWhilePagesAreDue`, `TestNoBlockWaitsOnceAnEpochIsPaidAndPartsComeAFewAtATime` | `hearing/lead_test.go`, and `TestANewTermStartsWithNothing` |
| `TestASeatIsAskedOnlyAsFarAsTheSettledFrontOfItsOrderReaches`, `TestAQuestionThatIsDueNoMoreLeavesNoGap`, `TestASeatThatBacksRivalLeavesIsAskedForOneOfThem`, `TestOnlyAnswersThatAreTakenAndTheirCopiesEarnCredit`, `TestEachSeatIsAskedEverythingOnceInAnOrderOfItsOwn`, `TestWhatWasNotAskedForOrIsWrongResetsALine`, `TestABackingIsTakenUpAtOnceButOnlyOnceInARound`, `TestCreditCannotBeSavedUp`, `TestTwoLinesShareATurnAndTheOneThatFailsLosesIt`, `TestTheTurnGoesToALineThatBacksThisGameAndItsQuestionsAreRememberedForTheHeads`, `TestOnlyATurnThatBeganWithItsRoundIsReportedAsMissed`, `TestCallsPushOutNoLineOfAnotherWayOrOfATwin`, `TestAValidatorWhoseTurnFailedDoesNotTakeTheNextFromItsTwin`, `TestALineWhoseAnswersComeJustAfterEachTickLosesTheTurn`, `TestARelayIsNotBlamedForATurnThatBeganLate`, `TestAHeadShowsTheStrongestRivalOfWhatASeatBacks` | `hearing/turn_test.go` has the same rules for credit, order, twins, missed turns and heads, without sockets. |
| `TestASeatFindsAWayToTheLeaderThatCarriesItsMovesInTime` | `TestASeatIsHeardBesideSeatsThatHarassEveryReplica`, which also limits the ticks lost |
| `TestARelayToAnOldLeaderDoesNotKeepAnotherFromBeingCalled`, `TestANoticeOnTheDirectPathDoesNotSpoilTheTicketForRelays` | `TestANewLeaderDoesNotPayForTheHeldPathsAgain`, `TestWhoeverHoldsFourPathsAndActsAtRandomTakesFewTicks` |
| `TestEachBreakOfTheLastSoundPathCostsOneTickForEachPath` | `TestABreakOfTheLastSoundPathCostsOnlyTheRoundsThatItTouches` has the same breaks, and allows 12 ticks for 24. |
| `TestANewLeaderMakesNoTickBeforeASeatCanHaveARelayToIt`, `TestWhoeverSwallowsAnswersOnFourPathsTakesOneTickForEach`, `TestALeaderThatStallsDoesNotCostARelayItsTurn`, `TestAValidatorThatHangsCostsItsTwinOneTickForEachPath` | Renamed, with the same faults and limits; see below. |
| `TestAPauseMakesNoTickWhileCallsAreBeingRefused` | `TestAPauseMakesNoTick`, with or without refusals |
| `TestALeaderThatHasSteppedDownSaysSoAndAsksForNoMoreMoves` | `TestALeaderThatHasSteppedDownSaysSo`. Like any replica, it goes on asking. |
| `TestNoHarmToItsRelaysLetsALeaderTickWithoutTheSeat`, `TestBlocksGoOnThoughNoLeaderCanBeRelayedTo`, `TestFollowersThatLoseTheirLeaderWhenTheSeatChoosesDoNotLetItTickWithoutTheSeat`, `TestATunnelThatOpensAtTheLastMomentDoesNotLetALeaderTickWithoutTheSeat`, `TestNoHarmToItsTrunksLetsALeaderTickWithoutTheSeat` | `TestNoHarmToItsLinksLetsALeaderTickWithoutTheSeat`, `TestBlocksGoOnThoughNoReplicasAreLinked` |
| `TestASeatThatReachesOneFollowerPutsEveryWayToTheTest`, `TestALeaderWaitsForARelayThatIsOnlyDelayed`, `TestADetourThroughAFollowerThatNeverHeardItsLeaderIsGivenUp` | Renamed in `meddled_test.go`, where each harm is now done to the links, whichever end has dialled. |
| `TestARoundThatLostAMoveInAnEarlierBlockMakesNoTick` | `TestALeaderWhoseLedgerRefusesADueMoveMakesNoMoreTicks` |
| `TestWhatIsDueUnderManyPlayersIsWhatIsDueUnderEach` | `TestTheWorkListSaysWhatIsDueUnderEachClaim` |
| `TestALaneCountsTheBondsAndTheQuotaOfItsOwnClaims`, `TestALaneCountsTheClaimsOfEarlierBlocksToo` | `TestALiarWhoGivesTheTrueClaimDoesNotDisplaceTheHonestSeats`, `TestEqualClaimsTakeOnePlaceInALaneAndOutlastTheirCall` |
| `TestARelayThatNeverPlaysCannotKeepAValidatorFromCallingAnother` | `TestWhoeverKeepsTwoPathsAliveAndUselessCannotHaveALieConfirmed` |
| `TestTheSearchForAWayPromotesOneSpareAtATime`, `TestSparesAreReplacedOnceABlockWhileTicksAreAtStakeAndThenHungUp`, `TestOnlyHeadsShowThatTicksAreAtStake`, `TestARelayedKnockShowsNoBadgeAndIsGoodOnlyForItsOwnCall`, `TestACrowdOfRelaysBeginsFewHandshakesWithANearLeader`, `TestARouteTriesEveryFollowerHoweverOldTunnelsFail`, `TestATunnelFailsWhenItsLeadersAccountsAreHeldBack`, `TestADetourThroughAFormerLeaderDoesNotFailForWantOfItsAccounts`, `TestHearsayCountsOnlyWhileItIsNewsAndIsRepeated`, `TestATunnelThatIsNotAnsweredInTimeHasFailed`, `TestATunnelThatItsLeaderFindsTooSlowCountsAtBothEnds`, `TestAReplicaThatKnowsNoLeaderTakesHearsayOfAnEarlierTerm`, `TestHearsayCountsBehindTheGateUntilItsTellerIsKnownToBeReplaced`, `TestAGoodbyeDoesNotHideThatATunnelLostBytes`, `TestReplicasThatPassHearsayToAndFroDoNotKeepItAlive`, `TestATunnelsFailureCountsUntilItsFollowerRestartsOrLongAfter`, `TestAnOldFailureStopsNoTickWhenTwoOtherFollowersDie`, `TestOnlyAFollowerThatIsCurrentAndPromptVouchesForItsLeader`, `TestACallToTheOldLeaderIsNotHeldAgainstItAsAFollower`, `TestATunnelIsHeldUpIfItIsBehindAndSlow`, `TestNothingThatATunnelsUsersDoCountsAgainstTheLeader`, `TestSeatsThatAllAskForRelaysAtOnceDoNotDeposeAStarvedLeader`, `TestSeatsThatKeepTheirRelaysAndAskForMoreDoNotDeposeAStarvedLeader`, `TestNothingThatAStrandsUsersDoCountsAgainstTheLeader`, `TestATrunkThatBreaksFailsItsTunnelsAndIsDialledAgain`, `TestAStrandThatIsNotReadHoldsUpNoOther`, `FuzzTrunkFrames`, `TestNoTurnHasASoundTunnelFailThoughTCPIsSlowToStart`, `TestAPathThatHidesItsDelayBetweenMarkersIsWaitedFor`, `TestABlockIsEarlyOnlyToMakeUpWhatAnswersTookFromARoundThatHasEnded`, `TestHelpTakesNothingFromALineThatRecovers`, `TestALongQueueThatMovesIsNotStalled`, `TestATrickleOfLastRoundsAnswersDoesNotKeepHelpAway`, `TestASeatWhoseBackingIsSwallowedIsAskedOnItsSpares`, `TestAHeldWayThatIsQuickerForAWhileDoesNotUseUpASoundOnesCredit`, `TestAWayHelpsOnceForEachValidatorHoweverOftenItIsDialled`, `TestAQuestionIsJudgedForOneHelperAndOnlyInItsRound`, `TestATickLeavesOutASeatThatHadNoTurnOrOwesAnAnswerButNotOneThatPassed`, `TestATunnelThatCannotCarryALaneIsHeldUp`, `TestASmallTurnThatIsDelayedStillHasTimeToThink`, `TestASilentLiarGainsLittleFromItsTunnel`, `TestLiarsWhoFillAFollowersLinkCannotHaveItsTunnelsFail`, `TestASeatsMovesCannotHaveADistantFollowersTunnelFail`, `TestARoundWaitsOnlyTwoBlocksForAFollowerThatIsCutOff`, `TestDirectCallsCannotPushOutARelayedLineThatStandsBy`, `TestAPassMovesTheTurnToARelayOnlyIfTheLineWasLateToo`, `TestAnswersToRepeatedQuestionsDoNotHoldTheClockBack`, `TestNoAnswerIsJudgedWhileABlockIsOnItsWay`, `TestAFollowerRelaysWhatWasAskedForAndNoMore`, `TestARelayEndsWithTheLeadersConnectionOrItsLead`, `TestARelayedConnectionIsHeldByTheLeader` | None. Each pins the workings of tunnels, trunks, detours, markers, helpers, spares or early blocks. |

## Tests that changed under the same name

- **The port's tests** run on hearing ports with real links. In those of five paths, a tick used to count as lost if it lacked any of the round's 500 moves. It now does if it is the second to leave out some move, which is the promise. Their limits are the same.
  The tests of a jam and a full firewall let three blocks pass first, since a round that has closed allows two more ticks.
- **`TestLiarsCannot…`** and package `leech` play one replica's hearing on the real ledger. Each liar backs one claim in a round, pads copies to their weight, and gives moves away by 1.05 s. They lie at seals, and hold proofs back until 80 are due.
  **They are weak.** At the reference they send 4.2 GB and cost no block, where the greedy liars cost 103. A ration of 130 gave 2.8 GB and no block, and 24 blocks with 640 seats. Our first port padded claims too, and was reset 56,588 times, since each seat's claim is checked.
- **Two attacks with kept knocks,** in `scenarios`, spend knocks for playing, where they spent those for relays.
- **The validator's stand-in replicas** sign their heads and all ask. `TestSaysSoWhenAFalseStateIsConfirmed` and `TestTheMetricsSayWhetherItIsDefending` hold every path, and not only the leader's.
  `TestIsReadyInAGameOnlyOnAReplicasFreshWord` expects a validator that has lost only the leader to be ready.
- **`TestABlockThatLeavesOutAMoveOfTheLaneIsNoTick`** offers a claim with wrong hashes, since one with no bond is now excused.
- **The flooding seats** of `storm` call to play or to fetch where they called for a relay.
