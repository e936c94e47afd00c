# Tests that failed now and then

Each of these had failed once or a few times, and none had been traced. Runs were on eight cores that other jobs crowded, with data in memory.

## A health check that was reset beside a hung disk

`TestADiskThatHangsLeavesThePortOpen` makes 100 calls to every procedure in the schema, and to five pages, and then checks `/healthz` from the same host.

| procedures | calls | |
|---|---|---|
| 23, when it was written | 2,800 | |
| 32, at `fb3032d8` | 3,700 | |
| 39, today | 4,400 | more than the port's 4,096 places |

A build that logged each refusal failed 2 runs of 100, with one turn for strangers. Both times the check came while 4,096 places of 4,096 were taken, and was turned away for want of room.
In most runs a few calls had ended before the first one stuck on the disk, which left about eight places.

The port did what [its limits](../docs/api/limits.md) say. It cannot know what a newcomer will ask, and it has no reason to prefer a host's 4,097th connection to its others. So the test had outgrown what is promised. It now has two cases:

- The callers' own host checks, beside as many calls as fit in 4,000 places. That number comes from the schema, so a new procedure cannot bring this back.
- Another host checks, beside all 4,400. Nothing had tested that.

Both fail if a stuck turn is not taken back.

**Seen on the way.** The first check from the callers' own host waits for about 5 s, while each of six procedures gathers the stuck calls that shut it. We infer that a crowd which fills the queue in that time can have a check from any host turned away, unless it is exempt, as the runbook advises for Prometheus.

**A wrong start.** The first 96 runs all passed. Printing how many places the check found taken showed the cause long before a failure did.

## Bug 3900: a call ended without its result

`TestGoldenRestoredChainTakesItsPendingGuest` had failed once, and its output was lost. One of ten clusters failed here, with some twenty runnable threads for each core:

    Its result is not known: the watcher at 127.0.0.1:11354: unavailable: it has yet to see epoch 16 confirmed.

**The cause is in the command.** A watcher answers `unavailable` when it is over a second behind. `kestrel call` asked again for the verdict, but only once for the result. An accepted call then exits 0 with no result, and its caller must run it again.
`read` and the dry run asked once too. A call whose dry run fails is sent with the usual allowance, which may not be enough.

**The fix.** All three now share the loop that `feed` had, which asks again for up to 5 s. The cost is 5 s more before `read` or a dry run gives up on a watcher that is down. `TestAWatcherThatIsBehindForAMomentIsAskedAgain` has a case for each. Before the fix we ran those for the result and the state, and both failed.

**A second way to fail** was found by reading, and then by stopping the watcher for 4.5 s at a time. The golden tests deposit a cent again and again, to have epochs close, and each deposit needs the watcher's word at once. A watcher that is late rightly gives none. The tests now wait for it, and still fail at any other refusal.
Our first guess was that this had been the failure. It never came by itself.

## A provider that stopped for another reason

`TestAProviderStopsAtALossInAnEpochThatIsStillOpen` failed 4 runs of 25. It kills the validator to hold an epoch open, and a provider stops buying once a claim is overdue, which on that chain took under 2 s. The test had to make its sale by then.
Its chain now lets a validator be absent for longer than the test can last. That also keeps the overdue claim from standing in for the stop that is tested.

It had a second race, which we only read. It took any exposure for a sign that the provider had executed the sale, but a provider may hear of its exposure from the ledger first. It now compares heights.
It passed 20 runs of 20, and fails if purchases are checked only at the close.

## A page that took itself to have been away

`TestTheWalletOrdersAWithdrawalAgainThatExpiredBehindAnother` failed 1 run of 10, and then 4 of 4 on a busier machine. [As before](a-page-that-stood-still.md), the page renews nothing once it has missed half of a move's lifetime, which was 5 s.
No single stall is needed. The page's round is several calls in a row, each took 1 to 2 s, and a page that logged its gaps showed up to 179 blocks. On a real chain the bound is minutes, and the page errs on the safe side, so it is unchanged.

The test must outwait an order, which lasts just as long as the page may be silent, so there is no condition to wait for. The bound is now 30 s, which is what any step of a page's test is given. That makes the test 25 s longer.
It passed 4 runs of 4, and one more with the page's thread stopped for 8 s. With bug 2231 put back, it paid the first withdrawal and not the second, and failed.

## TypeScript's orders of 3 s

The test that pauses and kills replicas [had been mended](bugs/bug-3700-go-ended-every-read-too.md), and passed twice with 120 and 140 expired orders. Four others shared its chain, with no need of brief orders.
We ran three of them with Node stopped for 3.5 s of every 5. Two failed as `expired`. With orders of 25 s none did.

## A server that counted probes as tries

The server of `sdk/test/errors.test.js` turns good after four requests, and a slow call's probes used those up. With each answer delayed by up to 2.5 s at random, 5 of 17 cases failed.
Not counting the probes left 2, since a probe that fails also ends the call beside it. Probes are now answered as a serving replica would, and three such runs passed. With every answer 3 s late, the cases that need five tries outlast their 20 s.

## A lie that nobody told

`TestEveryoneIsToldOfALieThatWon` hung because `kestrel attack` ignored `--epoch` on a continuous chain (bug 3720). We forced the bad order by starting the attack 5 or 15 s late, three times, and it passed.
Of three runs with no delay, one used up the test's two minutes, a few steps from its end, on the busiest machine. The others took 14 s.

## What still needs its cores

Each of these failed once, with some twenty runnable threads for each core. CI gives them cores of their own.

- Four TypeScript tests outlasted their orders of 25 s. Three of them take under 1.5 s on idle cores.
- `TestAChainOfTheLastReleaseMovesToTheKernelUnderLoad` must propose the kernel before its stored chain's pending guest takes effect. It took 54 s to get there, which was too late.
