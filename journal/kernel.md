# A kernel that holds the money, and interprets applications

**The problem.** A chain had one guest, and that was trusted with the whole escrow. We tried it as a new developer would. One bad call of 2 cents got other users' withdrawals rejected, and one wrong credit took an escrow from $849 million to $0.75.
On constants that are safe for any guest, an order book got 0.55 calls a second, and a withdrawal took 24 minutes. The way out was `--timed-guest`, a promise that lets a lie win if it is wrong. About a dozen bugs were guesses that tried to live with this.

We wanted an application to be able to lose only what it holds and what a caller allowed it, and to delay nobody else.

## How to confine it

| | a user mode in the machine | masked native code | **an interpreter in the guest** |
|---|---|---|---|
| a swap, in steps; it takes 134 as a raw guest | about 300 | about 500 | 4,502 |
| a swap, in fuel | about 4,500 | about 4,700 | 8,776 |
| 21,500 instructions of hashing and sorting, in fuel | about 85,000 | about 100,000 | 918,372 |
| new rules of a step | modes, traps, fuel, and more registers in each seal | code that can be written | none |
| code that changes within an epoch | reaches the decoder, the verifier, replays and the translator | the same | is only data |
| sparse storage, and rollback | paging, or a trap for each store | a call at each unknown address | one function each |
| a bug there | can lose an honest validator the game | the same, or an escape | is the same for every validator |

The first two columns are estimates, from the counted mix of instructions. The third was measured on a prototype.

We expected native code to win by thirty times, and it wins by two. Half of a swap's fuel pays for entering, storage and payments, which every option must charge.
Stores are dear to a validator however they are made: native ones to a 64 KiB stack, one in 7 steps, cost 100 ns and 1.55 bytes of checkpoints a step, and over 32 MiB 198 ns and 7.85 bytes. The budgets allow 90 ns and 0.22 bytes.
So we chose the interpreter, which leaves the judge alone. **The price is computing:** about 50,000 instructions a second for the whole chain. Applications are plain RV64IM, so a user mode could later run the same sources.

| tempting | why not |
|---|---|
| count only instructions | Scattered stores then keep 35 times the budget. |
| a hash table for storage | Its hash is public, so an attacker can lengthen a victim's search until his exit fails. A tree of fixed depth costs everyone the same. |
| copy pages in and out, or a fixed region each | Copying 4 KiB costs more than a swap, whose table alone spans 32 MiB. |
| let the ledger install code between epochs | Each such epoch drains, for up to 2,000 blocks. |
| longer frames | Their witnesses do not fit in 40 KiB, and checkpoints cost the same. |
| refund unused fuel | The ledger admits by the allowance, and never learns the use. |
| WebAssembly | It needs a validator, frames and tables in the kernel, and gains nothing when it is interpreted. |
| a larger heap than 48 MiB | A wiped validator downloads a MiB in 0.95 s. By `params`, it recovers in 208 s with 32 MiB, 223 s with 48 and 239 s with 64, of 240. |

## What a review cut

The first design also let a chain's raw guest live on as an "heir", moved it over with two special messages, and let applications be upgraded. A review ran attacks on the prototype, and all of that went.

| cut | because |
|---|---|
| the heir | One planted word of scratch took $4,999.99 of a buyer's $5,000, and a thief could deploy it first. |
| the two messages that carried balances over | With $10 in escrow, two withdrawals of 2^63 were accepted. The first took 146.8 million steps of its 134.2 million. |
| upgrades | A notice may be 0, a call signed for one version runs the next, and each version takes heap for ever. |
| paying an account that is not open | Nobody knows whose it will be, or later in which asset. The `Block` message now says how many are open. |
| blocks of 2^26 fuel | One cost $41, and 2.6 s of every validator's processor. The most is now 2^24. |

The system calls already name an asset, and an application's header has a spare link, since applications are immutable and other assets are to come.

## What changed from the prototype

| change | gain |
|---|---|
| A call ends by a long jump, from any depth. | No function returns "out of fuel" for its caller to forget. `charge` either returns or ends the call. |
| Code and constants come in two kinds of piece, and code is masked as it arrives. | Every message but a call has the same allowance of 128. A deployment needed 16 steps an instruction. |
| A link of 0 points at a cell that stays zero. | The walk to a cell has no branch, and no case for a missing one. |
| A cell holds the exclusive or of its bytes and their first values. | Global variables need no first call that copies them, at that caller's cost, and take no room until they change. |
| A store that changes nothing does nothing. | Storing zero makes no cell, so a way out can clear a user's entry without room. |
| The log has 16,384 entries, and a full one is a fault. | At 1,024 it read as "out of fuel", which more fuel would not mend. The longer log keeps no more for each unit of fuel; see below. |
| `OverLimit` is a status of its own. | Forgetting `--limit` is the first thing that a new user does, and it read as an overdraft. |

A sale in the swap now takes 9,156 fuel besides its data, and 4,736 steps. A first purchase takes 19,656. The kernel is 7.5 KB of code.

## Proving the weights

Random programs had found one weight in the prototype that was too low, so samples would not do. A test now follows the built machine code with unknown inputs. Its branches make a graph of 230 forks, in which an edge weighs its steps less the fuel that is checked on the way.
No cycle and no path from one message to the next may weigh more than nothing. That takes 30 ms, and the longest path leaves 19 steps.

It needs every loop either to charge in each round or to have a fixed count, which is a good rule for a reader too. Undoing is the exception, and is paid for as the log grows. The test found three faults in our first builds:

- A level of the tree above a new cell took 41 steps, and was charged 32.
- A call with too little fuel to begin took 155 steps of its 128, since it cleared its whole input.
- Our mend of that made the compiler put a large temporary on the kernel's stack, which could then have run into the call's context.

Random images keep the other invariants over 600,000 calls. We planted 17 faults in the kernel, and those tests and the rest caught 13. All four that they missed were at the edge of a region, such as a result that ends one byte too far, so edges now have a test of their own.
The unchanged judge accepts all 20,616 leaves of two deployments and four calls, of which three fail.

## What fuel costs a validator

Each application is unrolled, and has 42 MiB of shuffled storage. These are single runs of 2^29 fuel, on two cores of a busy AMD EPYC with AVX-512 and 32 MiB of cache:

    go test ./internal/vm/history -run '^$' -bench Hostile -benchtime 1x -kernel.bits 29

| for each unit of fuel | steps | processor, ns | bytes kept | a cold proof, ms | the prototype's ns, on another host |
|---|---|---|---|---|---|
| additions | 0.92 | **52.4** | 0.017 | 0.7 | 37.2 |
| scattered loads | 0.83 | 44.8 | 0.009 | 1.8 | 33.9 |
| empty calls | 0.49 | 39.1 | 0.031 | 0.8 | 29.7 |
| stores all over the stack | 0.20 | 12.1 | 0.119 | 1.0 | 12.7 |
| growing the stack | 0.06 | 7.5 | 0.117 | 1.1 | 4.1 |
| scattered stores | 0.33 | 25.4 | 0.120 | 4.4 | 16.7 |
| the same, undone | 0.34 | 26.2 | 0.180 | 4.4 | 18.0 |
| the same, with the longest log | 0.35 | 24.2 | **0.181** | 3.4 | |
| rows of stores, undone | 0.42 | 31.8 | 0.171 | 3.6 | 21.6 |
| one word again and again, undone | 0.51 | 35.3 | 0.071 | 0.6 | |
| scattered payments, undone | 0.17 | 18.5 | 0.129 | 4.4 | 12.7 |
| **the budget** | 1 | 90 | 0.22 | | |

With `-kernel.bits 32 -kernel.guard`, calls take 5/8 of a history's steps, beside 1.57 million transfers. Other tests shared the two cores during some of these runs.

| a full guard | on 2 cores, s | checkpoints, MiB | live memory, MiB | leaves between checkpoints |
|---|---|---|---|---|
| additions | 70 | 278 | 667 | 32,768 |
| growing the stack | 19 | 562 | 885 | 32,768 |
| scattered stores, undone | 56 | **693** | **1,038** | 28,672 |
| the same, with the longest log | 56 | 689 | 1,024 | 28,672 |
| rows of stores, undone | 61 | 670 | 1,019 | 32,768 |
| one word, undone | 61 | 412 | 759 | 32,768 |
| payments, undone | 34 | 557 | 896 | 24,576 |

The budget is 37.7 s on 8 cores, which we did not run. A history's allowance for checkpoints grows with its steps, and undone stores take few steps for what they keep.
At the old base of 640 MiB, the prototype's checkpoints were 2.9 million leaves apart in that row. So `baseBytes` is now 896 MiB.

## The watcher

A raw guest is given one message at a time, and every store to a balance is watched. Under the kernel only calls need that, and until an application is deployed a feed costs what it did.
The guesses about mishandled money give way to one sum: balances and holdings must change by just the accepted deposits and withdrawals. We chose that over comparing with the escrow, because a top-up would hide money that was made.

A dry run is the real kernel on a frozen copy of the tiles that the epoch has touched, so it cannot disagree with the call, and the executor does not wait for it. One runs at a time, and providers run none.
The copy gets all the room that it wants, so the answer can say how much is lacking. The longest, of 2^24 fuel, took under 0.4 s from the command line.

`kestrel call` sends a call even if its dry run fails. Refusing would save a fee, but the command may be the retry of a purchase that has succeeded, and would then report a failure that is none.
A watcher may lie, so a dry run alone can raise a call's price only to 64 fees and $1 of room.

## Wrong guesses about C

- We first named the new functions `take`, `pay` and `holdings`. Programs for raw guests have such names of their own, so all that is new begins with `kestrel_`.
- `memcpy` called `memmove`, and the compiler turned that back into a call to `memcpy`. It does the like to any loop in a `memset`, so that pass is off.

## Not done

[Events in feeds](application-feeds.md), [an index of the epochs that changed an account](attacking-the-kernel.md#a-stranger-emptied-every-history-bug-3120) and [a faster interpreter](tuning-the-interpreter.md) came later. So the weights and the figures above are those of the first build.

- [Done later.](a-longer-history.md) `trace_bits` could not be raised by an amendment, so a stored bounded chain that moved to the kernel got one swap in 3 s. The length of a history is in every game's nodes, the judge and the replicas' index, and an overlap would have to keep the two lengths apart.
- `kestrel call` and both clients add a quarter to a dry run's fuel, and at least 2,048. A chain on which all do so takes 208 swaps a second by arithmetic, and not 250. At first they also rounded up to a whole fee, which cost the caller nothing and left 128.
  A sixteenth would give 246, but it would not pay for one more cell, at 1,248, if another call came first and changed the path.
