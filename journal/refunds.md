# Refunding a deposit that the guest does not accept

## The problem

The ledger takes a deposit into the escrow before the guest has seen it. A user who wrote a swap in 70 lines of C left a null pointer in it. One call for a cent halted the guest,
and a later deposit of $700 in that epoch stayed in the escrow, owed to nobody ([bug 600](bugs/bug-600-a-stopped-guest-kept-a-deposit.md)). The same cent would have done it again every hour.
A withdrawal that the guest never reaches loses nothing, since nothing has moved yet. So only deposits need a way back, and a slip in that way makes money.

## The options

| | how the ledger learns | for | against |
|---|---|---|---|
| an alarm only | it does not | no new rule | the money is still lost |
| prove the verdicts | pages of the table of verdicts | no new table | a verdict is one byte with no epoch, so a stopped guest's old "accepted" cannot be told from a new one |
| one counter | the guest counts the deposits that it has handled | one word | a guest could never reject one deposit and go on |
| records among the withdrawals' | a deposit takes the next record | no extra page | every withdrawal's number changes with the contract. A guest that miscounts by one puts an accepted deposit's record where a withdrawal's should be, and the ledger pays it |
| **records in the outbox's second half** | the n'th deposit has record 2^21 + n | the two kinds cannot be confused, and no withdrawal's number, page or sale changes | up to one more page in an epoch |

The outbox has 2^22 records, and an epoch at most 2^21 messages, so the half was free. `chain/refund.go` does not compile if that stops being true.

## The rule, and what could have gone wrong

- **Old records.** The ledger writes the epoch into a deposit's seed, and the guest copies it. Only "accepted, in this epoch" counts. The record holds 24 bits of the epoch, as a withdrawal's does.
  With epochs of two seconds those would wrap in 388 days, so whoever shortens epochs must widen them or clear the outbox.
- **The payee and the sum** come from the ledger's own list, 16 bytes for each deposit until its epoch is paid. A lie that wins can have every deposit of its epoch refunded, and no more.
  We thought of also asking that the record name the right recipient and amount. But a guest with a slip in those would then have every deposit both credited and refunded.
- **A stop between the record and the credit** loses the deposit, and the other order would make money. So the record comes first, `kestrel init` checks that step by step, and a watcher raises an alarm when the two disagree.
  The built-in guest cannot stop there, since the ledger admits no more than its steps allow. A deposit still takes fewer than its 128 steps, so no reserve changes.
- **The bound on the wait.** With P pages for a full epoch of withdrawals, a mixed one can have P + 1. A page waits behind at most P others, which is what the bound counts, so no constant changes.
- **Old chains.** The contract is part of the genesis's program, and is left out when it is 0. Each epoch keeps its own, taken when it opens. A deposit's message states which applies, so no reader of blocks has to track it.
  Refunds are a section of the outcome, and the list a section of the snapshot. Neither is written on an old chain.
- **The declaration** is the guest's first instruction, `slti zero, zero, 1`, which RISC-V leaves for custom hints. An ELF note is more usual, but is not part of the state, and takes a linker's help in each language.
- **A shortfall.** A deposit used to cover one, which only moved the hole to the depositor. It could now be refunded as well. So later epochs' deposits are not available to an epoch's pages, and a top-up covers the shortfall.
  A guest that makes no money never notices, since the escrow then covers all that it owes without them.
- **The top-up** is a payment to an address of small order, which no account can have. A new kind of move would have needed both clients, the index and the command to learn it. It takes no place in the inbox, which may be full while no epoch can close.
- **Providers** count a refund that is due among what Kestrel owes, and stop buying while an unconfirmed epoch has a mishandled deposit. Their exposure is released when the epoch's last page is paid, which may now be one of deposits.

## What it costs

An epoch with any deposit needs a page before it is recorded, even if all were accepted. A call takes two more steps to start, 53 in place of 51, since the guest keeps one more counter.

## The tests

`refund_test.go` in the ledger runs a faulty guest on the real machine, and holds the escrow to Kestrel's balances after every epoch. The checker's model has the rule again in its own words, and `TestTheModelAndTheLedgerRefundTheSameDeposits` plays them against each other.
The simulator's games have no deposits, and the outside check runs the built-in guest, which accepts them all. So neither changed.

These fixtures changed, and none of their assertions:

| test | change |
|---|---|
| the ledger's `checkEpochs` and `CheckInvariants` | They also follow deposits and their pages. |
| `TestTheModelAndTheLedgerKeepTheSameBooks` | It plays the first contract, with the same seeds and counts. |
| `TestCallsComputeAndCostExactlyWhatIsDocumented` | 53 steps for 51. |
| `recordFalsely`, the watcher's `recordEpoch` and `FuzzHostileSellers`, the validator's `payAsAStranger`, the attack's `defend` | Whoever paid an epoch's pages now pays those of its deposits too. |

Until `payAsAStranger` did, one case of `TestAValidatorThatKeepsRunningFollowsARestoredLedger` asked a validator for a page before it had noticed the restore, and it answered from the old ledger.
The ledger refuses such a page, and the same could always happen with a page of withdrawals.
