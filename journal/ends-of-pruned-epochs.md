# What a watcher keeps of a history that the ledger has pruned

[A later entry](naming-a-history.md) replaces the way in which a pruned log is tied to the ledger.

The spare checkpoints have given way to the replicas' old states: see [who vouches](who-vouches.md).

**The problem.** A watcher's files outlast the ledger's blocks, and a restore may have undone some of them while it was stopped. It lost verdicts that it had ([bug 2257](bugs/bug-2257-verdicts-of-pruned-epochs.md)), and a provider lost all that it had checked ([bug 2253](bugs/bug-2253-restore-stopped-providers.md)).

## A log of ends

| option | verdict |
|---|---|
| Store each end, and believe all once the checkpoint's state is the ledger's | Built, and undone. Two histories can reach one state ([bug 2270](bugs/bug-2270-an-undone-verdict-was-given.md)). |
| Store the closing block's hash with each epoch | That block is pruned with its epoch, so nothing can be compared. |
| Store one hash, of the newest block | Any restore would cost every pruned verdict. |
| **A log in which each record's block descends from the earlier ones** | Built. One kept block vouches for all before it. |

Each session searches the log for the last block that the ledger has, and cuts off the rest. With no restore that takes one call. A quiet chain gets a record every 16 blocks, so that one is always recent.
Ends that the session has not seen are copied from the ledger, so an earlier release's verdicts are covered unless their epochs were pruned before the upgrade.

A watcher that was stopped for longer than the retention finds no kept block. So each session also notes the cursor of the ledger's head, in `ends.v1.since`.
If that and the present one are of the same era, and neither follows an outage of a majority, no block has been lost between them, and the whole log stands.
This relies on the replicas marking outages. It is wrong if they go back to `3fddd8af` during the absence, and most of their disks are then put back without `--restored`.

**Open:** an absence of that length, on a chain that was restored meanwhile, or has had an outage in its era. The watcher then answers "not found".
A power cut leaves [the same ledger](cursors.md#a-power-cut-comes-first) as old images do that are put back with no flag, and those would make the verdicts wrong.

## Spare checkpoints

Ends show that a state has been passed, but execution needs the state itself. A restored chain soon records one that the provider never saw, and replicas keep no older one.
So the audit keeps two older checkpoints, and renews one each quarter of `reference_blocks`. By default one is then 7 to 15 days old, and any backup of the last week has the blocks from there on.
After an older backup it tries the genesis, and then needs `trust_up_to`. More spares would cover older backups, at one state each.
No bounded number covers all: a backup holds the blocks of one retention, so each retention of the past needs a state of its own. The backup has such a state, but the restored replicas drop it at their next records.
