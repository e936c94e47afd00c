# Sending the pages before the confirmation

> **This code has been taken out.** The validator sends nothing in advance since [wide splits](../wide-splits.md), and seats' pages no longer wait in the pool,
> since [the leader pulls them](door.md). A page that comes before its confirmation is now simply refused as `early`.

**Problem.** A validator sent an epoch's pages when it saw the confirmation. So any fault or censor that
began in that block added its whole length to every user's wait, with the game already won. That is no rare
coincidence when epochs are short: the block that confirms one epoch also closes the next, so an attack on
the next claim hit these payouts too, and one epoch's users sat out two epochs' budgets.

**Options.**

1. *Let a page be posted against a claim, and pay it at the confirmation.* It would save one more block, but
   3,200 claims could each post their pages, which breaks the bound on full blocks.
2. *Keep early pages in the pool until their epoch is decided.* A refusal could then take a whole window to
   arrive, and 199 seats could hold 2 GB of the leader's memory for as long.
3. *Keep them for one block.* The validator sends its pages when the next tick may confirm its claim. If
   that block does confirm the epoch, the pool keeps them for the next; if not, it refuses them as `early`.
   No rule changes, and a refusal takes no slot.

We chose 3.

**Measured** with `kestrel drill` on 8-core virtual machines, two drills to a machine, one run each.

| scenario, epoch | what happens in the confirming block | `wait_max` before | after |
|---|---|---|---|
| `latecomers`, 1 | the validator is cut off for 72 blocks | 467 | 395 |
| `latecomers`, 2 | it is killed for 20 | 322 | 302 |
| `relay`, 2 | it is rolled back, and down for 13 | 317 | 302 |

**A wrong guess.** At first the pages went only when the claim's total was one short of the window, or every
rival was refuted. A late dispute that had been censored ends with neither: the last proof confirms by
elimination. So once entry is closing, they also go in every block of a dispute, if they are few (a quarter of
a lane, 49,152 withdrawals) and the lane is less than half full.

**Limits.** Only a lane's worth of pages goes ahead, so the second half of a bank run still needs a live
validator. The pool is the leader's memory, so the pages are lost with the leader. And a validator that is
already down or censored in the block before gains nothing.
