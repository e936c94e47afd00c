# Events in feeds, and fair dry runs

## Following an application

**The problem.** Events came only with a call's result, so an indexer had to ask about every call on the chain. An adjustment did not say which application had paid.

| option | |
|---|---|
| Have the replicas index calls by application, and a watcher add the events. | It needs a new index in the archive, and its mending and pruning. It would list every call, and most have no event. |
| A new store of events in the watcher | It needs its own files, cursors, restores and mending after a wipe. Those are where our feeds' bugs have been. |
| **An account that stands for the application, with a change for each call that emitted** | It is stored, mended and skipped over by spans just as an adjustment is. The events are already kept, with the result. |

So an application's feed is `Feed` with `app` in place of `key`. The watcher asks the ledger for the feed of a key with the same bytes, only to have the cursor checked and to learn the floor, and drops what that lists.
A change on disk had no spare byte for the application's number, so that takes the top 16 bits of its height. Files of earlier releases have zeros there.

A stranger who is paid sees the application and the call, but no event. Otherwise any application could write a forged payment into an exchange's feed.

[The puppet's model](attacking-the-kernel.md#the-method) now also holds each application's feed, in both directions, and the events in each account's. It found no difference in 874 answers through wipes and kills, or in 275 across a restore.
Two faults came to light only with real clients:

- The ledger goes back to its floor only for a key that has an account. So newest first, an application's feed was empty, and the explorer's test saw it.
- **Bug 3324.** The TypeScript client gave `out_of_fuel`, `fault`, `no_room` and `over_limit` as `invalid`. Its test had asked only whether a call was accepted.

## A wiped watcher's floor (bug 3323)

The replicas prune up to a state, unless a disk is short or the retention was just shortened. They then keep blocks that no new watcher can execute, and in which an application could have paid anyone. So every feed with no cursor failed with `data_loss`.
Such a caller asks for all that is kept, and is told the floor. The watcher now starts after the oldest state, and says so in `floor`. A cursor from before that still fails, since its owner has missed something.

## Long dry runs (bug 3322)

Trials of over 2^18 steps share one core, and took it in the order of their arrival. One host with 200 connections kept every other's waiting past its 5 s.

| option | |
|---|---|
| Run each in slices, within its caller's turns at the port. | It is fair, but each trial under way holds its copy of all the tiles that it has touched, which can be the whole heap. |
| Go round the hosts. | With trials of 0.4 s, 13 hosts use up the 5 s. |
| **The host that was served longest ago goes first.** | To keep another waiting, an attacker needs an address that has waited longer, for every trial. |

In a simulation with 50 hosts of 4 connections each, a user who came every 30 s waited for at most the one trial that was running. Thousands of addresses can still crowd long trials out, as they can the port's light callers.

## The going rate (bug 3320)

The rate for fuel looked only at waiting calls. Deployments draw on the same bucket, so 20 large ones that bid 3 cents a unit left it at 0, and a call that bid the going rate waited behind them all. Both queues now count, in the order of their bids.
