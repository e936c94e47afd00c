# Bug 610: a proxy held the blocks back, and the watcher said that it was ready

**How it showed.** Behind nginx with its default settings a watcher gave 0 to 3 of 25 balances, and `/readyz` said `ready`.

**The causes.** nginx passes a response on only when its buffer is full, and an idle chain's block is a few hundred bytes. Each block names the head as it was when it was sent, so late blocks looked current, and they came often enough for no silence to show.

**The fix.** `Follow` sends `X-Accel-Buffering: no`. Another proxy may ignore that. So once a block a watcher does what a call does: it asks the ledger for its height, and waits for that block.
It is not ready while two of the last eight came over a block late, or the last two questions failed. Four were too few: tries fell into step with the proxy, and the test caught it saying `ready`. A provider buys as before, since the ledger holds each quote to its block.

**Measured.** Behind nginx's defaults the watcher gave 1 of 25 balances before, and 25 after. With nginx told to ignore the header, it said `ready` in 8 samples of 50, all in the seconds after it had caught up, and never again.
Making each start wait for one good try left 5, since that try passed by chance, so it was not kept.

**The tests.** `TestAWatcherWhoseBlocksAreHeldBackIsNotReady` and `TestAWatcherAnswersBehindNginx`.

**The start.** Each session began with a clean slate, and so said `ready` until two tries had been late. It now says so only once two tries in a row have each found a new block in time.
One such try can fall just as the proxy lets its blocks go. Two cannot, unless it does so about as often as a call can wait. That makes every start two blocks longer, or 1 s with quick blocks, where eight good tries would have taken eight.
`TestAWatcherWhoseBlocksAreHeldBackIsNotReadyAtItsStart` has lost its mark. `TestAWatcherIsReadyOnlyOnceBlocksHaveComeInTime` starts at every place in batches of 4 to 20 blocks, and failed before.
