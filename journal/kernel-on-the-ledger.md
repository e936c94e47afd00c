# The ledger's side of the kernel

[docs/kernel.md](../docs/kernel.md) has the rules. This entry says why they are as they are. All runs had two cores for the whole cluster, its users and the checker, on a busy host.

## The problem

A chain's one custom guest held the whole escrow. One wrong credit took an escrow from $849 million to $0.75. On constants that are safe for any guest, the swap ran 2.1 times a second, and a withdrawal took 12 to 50 minutes.
The kernel fixes that inside the machine, by interpreting applications under fuel. But the ledger executes nothing. It has to name applications, bound the kernel's memory and bound its work, without ever seeing what a call did.

## Naming an application

| option | what goes wrong |
|---|---|
| its number | A restore gives number 7 to another deployment. A signed call that is sent again then gives its limit to a thief. |
| a hash of the deployer, a salt of the move's own, and the image | It works, but somebody must choose the salt. If it is random, a rerun of the command is another payment, and pays twice. If it is 0, nobody can deploy one file twice, and the ledger needs a new refusal. |
| **the id of the move that deployed it** | Nothing that we found. |

A move's id already covers the chain, the sender, a salt and the request, which here is the whole image. The ledger applies an id once, so ids are unique with no new rule.
The receipt of a retry under a reference has the saved move's id, so `app deploy --reference` prints the same application from any machine, and `kestrel status ID` shows its deployment.
The price is that an id is not known before the order is made, and a deployment that a restore loses usually comes back with another.

## What a call's id covers

A raw call's id covers its allowance. We first kept that. But `kestrel call` sets the allowance and the room from a dry run, and those change with the application's state: a swap's first purchase takes 19,400 fuel, and the next 9,156.
A retry under one reference would then be refused as another payment. So both count as prices, like the tip, and the id covers the application, the argument, the limit and the data.

## The encoding

A new Go type for such calls would have doubled 20 or so switches on `chain.Call`, in the pool, the wallet and the lab. A new option was the next thought, but all eight bits of that byte are taken.
So it is the same type and the same kind, with another first byte. Old programs that read a feed see a `call` with no amount. The limit has a field of its own, so none can take it for money that moved.

Before any of that, `chain.Message` got methods for its type, its payer and its debit. The review had run the old comparisons on the new messages, and a piece of code debited 2^63 from a stranger's quotes.

## Time

| option | |
|---|---|
| the last block's time | It needs no change to drafts. After an outage of an hour, the first block's calls would see a time an hour old. |
| a header's time may not fall | A leader whose clock is a year ahead would then pin every header, and pruning reads those. |
| **the block's own time, with a clock in the ledger that never falls** | `Draft` takes the time first, which touched 70 callers. A wild leader can still pin what applications see, but only if its block has a call. |

The `Block` message takes no slot and no fee. If it did, a call's price would depend on its place in the block, and the largest call would never fit `block_steps`.
It goes only before a call, so it never makes an empty epoch close.

## Fuel

| | before | under the kernel | why |
|---|---|---|---|
| steps that a block gives back | 2.35 million | `block_fuel`, 2^22 | 117 swaps a second become 209, at an allowance of 10,000 |
| a fee buys | 2^20 | 2^14 | buying all fuel costs $4,600 an hour, and not $72 |
| `block_steps` | 2^26 | at most 2^24 | the review timed a block of 2^26 fuel at 2.6 s of CPU, and every awake seat must sign it |
| calls stop at | 3/4 of a history | 5/8 | no application takes the steps of an exodus |

The design had two windows of `block_fuel` fit in 5/8. That left out a full bucket and the large call for which a notice waits, so callers alone could have stopped a notice. `Validate` now counts both: 2.57 of 2.68 billion steps.

`block_fuel` above 0 is also how constants say that the guest is the kernel, and terms are valid only if the guest's contract agrees. A separate flag would have made three things that must agree, and clients are told only constants.

A devnet's history of 2^24 gave 36,125 fuel a block, or 14 swaps a second, and 282 transfers a block would have starved every call. With 2^30, three executing daemons would need half a core each when saturated, by arithmetic. It has 2^28, which gives 587,000 a block.

## The pool

The pool's queues hold 65,536 moves each, which for deployments would be 4 GiB. They have a queue of 64. That queue also has to save up steps as a large call does, or small calls keep the bucket empty and the deployment never fits.

## Measured

| drill, on the default constants | result |
|---|---|
| `swaps`: 200 calls and 20 withdrawals a second, for 120 s | 198.8 accepted a second (23,856 of 24,000). Withdrawals waited 6.4 s at the median, 9.9 s at p99, and at most 4 blocks. The validator used 13 s of CPU. |
| 20 withdrawals a second for 60 s, with no calls | 5.9 s, 8.0 s, and at most 3 blocks |
| the same beside 8 swaps and 8 loops, whose calls ask for 2.7 million steps a second of the 2.1 that there are | 6.2 s, 8.0 s, and at most 3 blocks |

Each is one run, with 1,000 accounts. The 144 that failed were [most likely too small to buy a token](attacking-the-kernel.md#the-144-swaps-that-failed). We did not find out whether the fourth block in the first row comes from the two cores. The bucket starts full, so the third run's calls had to wait only near its end.

`kestrel params --kernel` puts a wiped validator's return at 218 s of 240, against 202 s with the built-in guest. The heap of 48 MiB takes the place of 32 MiB of scratch. That is arithmetic: no wipe with a full heap has been run.

## Wrong guesses

- **An image could have 128 KiB.** The design said so, and the envelope's limit is 4 MiB. But the public port takes 96 KiB a request, which in JSON is 72 KiB of envelope. Raising that would weaken the defence against floods, so an image has 64 KiB.
- **Only the ledger asked whether terms may follow themselves.** That was the way to say "are these valid?", and the first kernel's cannot, since they clear memory. We fixed the snapshot's reader, and missed the validator.
  It then never claimed an epoch after the move, while a chain that was founded with the kernel worked. Only the test on a golden chain showed it. Terms now have `Validate`.
- **A call with no application could get a new reason.** Those who send such calls are the last release's clients, which cannot read a new one, and would retry for ever. It gets `not_enabled`.
- **A watcher would pass the new verdicts through.** They were clamped to `invalid`. The checker found that in the first drill.

## Moving a chain

The design moved any chain, with an heir for the old application. The review robbed the heir and carried made money across, so the kernel follows only the built-in guest, and clears memory.
The rule reads a list of three hashes in package `chain`, which never changes. Reading `guest.IsBuiltIn` would let a later release change what an old block means.

The ledger cannot know whether balances exceed the escrow, so `propose` and `announce` ask watchers. A test mints $5 under a faulty guest, moves to the built-in one, and is refused the kernel until the escrow is topped up.
