# Bug 5020: a replica went by what a peer once kept, and paid a reference twice

**Who found it.** A model's test of the ledger, on real processes.

**How it showed.** Three of five replicas kept 20 s of blocks. One of them was restarted with 30 days, so that a majority now kept that long, and another could not dial it from then on.
A minute later that other replica called a paid reference new, and $100 went out twice. The mirror case was only read at first: after a retention was shortened, it went on promising the long one.

**The cause.** A replica kept each peer's last word for ever, and preferred it to the newer figure that three others passed on. Hearsay was passed on too, so an old figure could circle.

| option | verdict |
|---|---|
| Take the larger of a peer's own word and the others' reports | It mends the shown case. It leaves a replica that hears of that peer from nobody, and the mirror case. |
| Let a word expire after some seconds | A suspended machine's clock does not count them. |
| Drop a word when the next question fails | It needs no clock. But a paused replica wakes with its old words, and a retry may be waiting in its socket. |
| **That, and let a word shorten a search only for `move_lifetime` blocks after it was asked for** | Chosen. Every search goes back that far, so it finds each payment that was made since the word was true. |

A replica now passes on only what it has heard itself, and the second table of reports has gone: they are worked out from the answers that stand.
`older_elsewhere` alone still goes by the last word of a silent peer. That peer can gain no older block, and otherwise one dead replica would make every `kestrel feed` on an old chain exit 4.

**Tests.** `TestAReplicaDoesNotGoByWhatAPeerOnceKept` has both cases on a simulated cluster. On `727021fe` it fails with a receipt for the new reference. `TestAWordShortensNoSearchOnceTheChainHasMovedOn` has the pause.
Our first two versions of the cluster's test failed for their own reasons: three replicas cannot readmit one that is cut from a peer, and nor can five if that peer leads.

**What it cost.** Nothing where every replica has the default retention. With mixed retentions and a peer down, a replica that keeps little may answer `unavailable`, and clients go to one that keeps more. `reference_blocks` then gives only what the replicas that are heard can promise.
