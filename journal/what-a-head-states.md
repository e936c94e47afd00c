# What a head states for a validator's alarms

**The problem.** A validator gets no blocks, and may miss any head. Bugs 2001, 2002 and 2006 each came from a fact that it inferred or remembered, and lost with a pause or a restart.

**The decision.** The leader states each fact in every head, in a section of its own. Older validators skip those, and an older leader sends none, so nodes can be upgraded one at a time.

| fact | size | what else was considered |
|---|---|---|
| The unpaid pages of the oldest unpaid epoch, and the shortfall. | A bit for each page: 40 bytes for 40,000 withdrawals. | The sum that has been paid is shorter, but the ledger does not store it. An older leader's silence would also read as "nothing is paid", and raise a false alarm. |
| The seats that lack the bond, or have lost their quotas. | 8 bytes each, so 1.6 KB if all 200 do. | A flag in each seat's own head is shorter, but would come from the sender's ledger, which may be behind. |
| The claims that have won by their windows. | 16 bytes each, for at most 32 of the last 256 epochs. | Naming every winner would lengthen the heads of a quiet chain, and an agreed claim bears the validator's own signature. A ruling has a fixed length, so it cannot take the span. |
| The deposits of each unconfirmed epoch. | 8 bytes each. | The validator could add up the messages that it has, but it may have yet to download them. |

All are empty while every seat is bonded and agrees, all is paid, and nobody deposits. Their cost on a full chain's links was not measured.
