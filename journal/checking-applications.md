# Checking a chain whose applications are unknown

## The problem

The checker keeps its own books, and matches every payout and balance with them. A call to the built-in guest moves no money, so that was easy. A call to an application moves what it likes, and a drill may be given any application.

## Options

| option | |
|---|---|
| model each application | It works for the swap, and for no file that `--app` names. |
| a second interpreter in the checker | It would find a wrong result. But it must agree on every unit of fuel and every cell, or the two differ on which calls fail. That is a second kernel, to be changed with each weight. |
| take all balances from the machine | It judges nothing: a kernel that lost money on a transfer would pass. |
| **take only what each call moved, and hold that to the kernel's promises** | Deposits, transfers, withdrawals, payouts and the escrow are still the checker's own. |

The checker runs a kernel chain once more, stopping at each call. It sees the stores to balances, and compares them with its books.
A call must stay within its allowance, move nothing unless it is accepted, take only from its sender and within its limit, and pay only open accounts, out of what that application has taken.
It cannot tell whether an application computed the right result. The kernel's own tests do that.

The extra pass is serial. For 24,000 swaps and 110 million steps, the whole check took 7 s on two cores.

The model of the ledger's new rules was written by the author of those rules, on the same day. The twin test offers both about 16,000 random moves, half of them to the kernel, at the edges of each limit, and they agree. That shows no slip, but cannot show a shared misreading, so someone else should write it again from [the page](../docs/kernel.md).

## The load

The script is written before the run, and an application's id is known only once it is deployed. So the load deploys first, and then fills the ids in.
It cannot know what an application takes, so it counts each call's limit as spent when it prices a valid withdrawal, and as still there when it prices an overdraft.

A user's first swap needs new cells, and takes up to 19,400 fuel. With one allowance of 10,000 such a call could never succeed, and with 24,000 for all, the chain's fuel would allow 87 a second. So only a user's first call gets the larger one.

## Disputing a failed call

`lie_at = "failed_call"` puts lies in calls that the kernel undoes, half of them in the last 64 steps. A scenario could miss those steps and still pass, so the checker counts the proofs that fall within such a call.
In `applications`, all 16 did, through a wipe and the death of the leader.
