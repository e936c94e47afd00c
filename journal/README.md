# Journal

Each entry gives a problem, the options with their numbers, what went wrong, and the choice. Its figures are
from when it was written; [the results](../docs/results.md) have the current ones. The terms are in [the glossary](../docs/glossary.md).

**Read these ten first**

1. [levels](levels.md): one level of bisection or two; both were built.
2. [wide-splits](wide-splits.md): six moves on a path instead of 34, and the widths that were compared.
3. [frames](frames.md): frames of 32, 64 or 128 leaves, and two effects to a chunk.
4. [worst-attack](worst-attack.md): the longest wait that we can cause, a search for a longer one, and a validator that took 5 GB.
5. [rounds](rounds.md): the ledger asks, on one clock, and no block waits for a seat.
6. [oracle](oracle.md): a validator that knows only the newest head, and a disk that it never waits for.
7. [stealing-rounds](stealing-rounds.md): a round too short for real TCP, a flood that kept validators out, paths that seemed to work, and the most that copies can cost.
8. [boot-gate](boot-gate.md): letting a replica with an old or empty disk back in.
9. [paid-once](paid-once.md): two wallets that paid many times, and the one rule that replaced their guesses.
10. [quotes](quotes.md): making the quote the buy, so that the money arrives in one block.

**The game**

- [clock](clock.md): which tick a node gets when its rival arrives, and how the first rule broke the bound.
- [timers](timers.md): every claim's total, in every block, by summing the whole graph again.
- [elimination](elimination.md): confirming the last unrefuted claim, and against whom that gains nothing.

**The machine**

- [witness](witness.md): what a leaf and its witness hold.
- [history](history.md): answering for 2^32 leaves without keeping them.
- [commit-speed](commit-speed.md): what made hashing cheaper, and the two targets that were missed.
- [upper-registers](upper-registers.md): a missing instruction that made execution seven times as slow on Intel processors.
- [guest](guest.md): how Kestrel's program meters itself, and is built without a runtime.

**The ledger**

- [ledger](ledger.md): drafting blocks with an undo log, and five holes that building it showed.
- [refusals](refusals.md): checks that cannot write, records that name their epoch, a short escrow, and an epoch that stays open.
- [snapshots](snapshots.md): room for 8 million accounts, and four slow things that held the blocks' lock.
- [jam](jam.md): whether a flood of the leader's link should stop the game's clock; both were built.
- [detours](detours.md): leaving a path to the leader that has cost a tick.
- [badges](badges.md): a queue for each seat's calls, which the kernel picks by a secret in the SYN.
- [knock](knock.md): admitting a seat for one hash, with no clock and no list of the replicas' keys.
- [turns](turns.md): timed turns and fixed places at the public port, in place of an account for each host.
- [replication](replication.md): carrying 9 MiB blocks on Raft.
- [places](places.md): replacing a replica's key while the chain is halted, or the old holder runs.
- [damage](damage.md): an archive that knows what it has lost, and a return that does not grow with the chain.
- [pruning](pruning.md): a floor that is never stored, and a log that outgrew the blocks.
- [one-of-each](one-of-each.md): one way to fetch from a peer, one to scrub, and a full disk taken as a crash.
- [hangs](hangs.md): a replica that withdraws while its disk does not answer, a log that drops, and hanging a real process.
- [slow-leader](slow-leader.md): applying what a majority has stored, and a leader whose lateness adds up.
- [safe-to-stop](safe-to-stop.md): why `ready` is not enough to go on to the next replica.
- [lost-logs](lost-logs.md): setting a damaged log aside, and when that needs an operator.

**The validator**

- [states](states.md): getting a state back with no friends, while 199 other seats download it too.
- [parts](parts.md): one downloader with no timeout, an inbox that is proved against any earlier root, and watchers that catch up from a block.
- [owner](owner.md): a seat lost to a tip of 5 cents, and why the ledger never looks up a playing key.

**Users**

- [full-pool](full-pool.md): why bids were late when the pool was full.
- [bids](bids.md): giving the users' lane to the highest bid, and keeping a free way out.
- [rates](rates.md): telling users what to bid, and bidding again without paying twice.
- [provider](provider.md): a buyer of withdrawals that remembers nothing.
- [verdicts](verdicts.md): telling users within a block what Kestrel made of a move.
- [feed](feed.md): one feed for each account, and what an exchange does when its watcher has lost a verdict.
- [mistakes](mistakes.md): amounts, addresses, and a command that is run twice.
- [wallet-page](wallet-page.md): signing in a browser, where reloads and second tabs must not pay twice.
- [explorer](explorer.md): a web page inside a process with deadlines.

**The lab**

- [attacker](attacker.md): 3,184 false histories for the price of one, and three times that it was too kind.
- [load](load.md): landing a load in its epoch, with exact counts.
- [drill](drill.md): causing faults from outside, with no privilege.
- [floods](floods.md): attacking both ports from one machine, without passing for a censor.
- [asked-liars](asked-liars.md): liars, censors and a checker for a port at which nobody may speak unasked.
- [full-blocks](full-blocks.md): why real liars filled fewer blocks than simulated ones, and how they now share their moves.
- [checker](checker.md): a verdict that shares nothing with the rules.
- [simulator](simulator.md): random and exhaustive games, and what they found.
- [proofs](proofs.md): models of the game, the tick rule and the boot gate, and the hole that one showed.
- [mutation](mutation.md): thousands of wrong edits to the rules and the shell, and the gaps in the tests that they showed.

**Trying to break it**

- [stealing-splits](stealing-splits.md): a stranger's attempts on wide splits, a theft with a large lane, and a review of the changed tests.
- [stealing-disks](stealing-disks.md): thefts through a damaged genesis, files in the wrong place, and real power cuts.
- [stealing-money](stealing-money.md): a command that paid 21 times, a drained provider, and bids that never pay.
- [stealing-turns](stealing-turns.md): every user shut out of the public port for 2 Mbit/s.
- [fresh-hosts](fresh-hosts.md): how little a host may spend ahead of a user, and what thousands can still do.
- [stealing-recovery](stealing-recovery.md): ticks stopped by a leader that was slow and never quite hung; a vote by too short a log; a replica poisoned by a replaced key.
- [stealing-upkeep](stealing-upkeep.md): a validator killed by one head from a replaced key, and a lobby that a thief kept.
- [stealing-quotes](stealing-quotes.md): a market shut and cornered through the clients, receipts written by strangers, and bids that never pay.
- [changed-tests](changed-tests.md): four reviews of the fault tests that were changed, and which of them became weaker.

**About code that has been replaced**

"The door" was the first seats' port, `door.toml` is now `swamp.toml`, and "the baseline" is `6287170`, the first commit that worked from end to end.

- [baseline](old/baseline.md): the first version that worked, timed in turn with a later one.
- [advance](old/advance.md): answering a lie in its own block, which wide splits made needless.
- [payouts](old/payouts.md): sending the pages before the confirmation, which was later taken out.
- [validator](old/validator.md): one way back from every failure.
- [replica](old/replica.md): when a refusal is true, and what broke under load.
- [door](old/door.md): the seats' port that rounds replaced, which pulled the moves that seats offered.
- [seat](old/seat.md): a seat's end of the door: joining every leader, and never hanging up first.
- [scale](old/scale.md): 200 seats in three sites, where sending cost more than reading, and 200 processes on one machine.
- [stealing-door](old/stealing-door.md): a theft and two halts at the seats' port, and four lesser attacks.
- [stealing-again](old/stealing-again.md): an attack on the fixes, and a third way to stop the chain.
- [outside](old/outside.md): what a stranger with no key could do to a node.
- [promises](old/promises.md): the outside check of that design, which 395 faults did not break and an attack did.
- [public-port](old/public-port.md): one account for each host, in place of eight limiters.
- [flood-slack](old/flood-slack.md): why floods still took gigabytes and seconds that no account showed.
- [fast-exits](old/fast-exits.md): letting anyone who executes the inbox buy a withdrawal.
