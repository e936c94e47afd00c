# Bug 1441: a command was in doubt half a lifetime early

Fixed. In a trial of the outside check's theme `filling`, the disks refused users for 48 s. Commands whose orders had expired meanwhile then exited 3: "It may have been made, but that is older than the ledger's memory."
Those orders were 90 blocks old, and the ledger remembered 340. Nothing was paid twice, but a script that obeys exit 3 never pays.

The command asks whether the ledger could forget the first try before a new order expires. It counted a whole `move_lifetime` for the new order, which gets half of one.
At the shortest retention, two lifetimes, that put every expired order in doubt. At 30 days it cost a few minutes.

It now counts half. That is the sum which the ledger itself checks, from the order's `retrySpan`, so an order that is signed later than the command's status is still refused.
`TestARetryIsInDoubtOnlyOnceItCouldOutlastTheLedgersMemory` failed at 87 blocks before, and now finds the doubt beginning after 170.

The check's own user of `--after` crashed on that exit 3, which names no id. It now writes the doubt down, and P70's rule judges it.
