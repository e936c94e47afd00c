# How the guest meters itself, and how it is built

**Problem.** A call must never pass its allowance, or saved withdrawals would be dropped, and should use
nearly all of it, or a "full" epoch would be smaller than it claims. The machine has no instruction counter.

- A counter in the machine would add a word that changes at every step, and so a second write to each leaf.
- A generous bound for each round survives any compiler, but wastes the difference. The C example
  does this: it allows 12 steps for a try that takes 8 or 9.
- *Chosen:* exact costs, in `guest/meter`, for a build that is committed anyway. A test compares them
  with the machine's own count, so a rebuild that moves one fails. The first guess at a round (268 steps
  for nine SipHash rounds) was wrong: it took 297, for loop control and an inlining mark that the
  compiler keeps as a `nop`. Eight take 267.

**The runtime.** Go's linker keeps its runtime even when the entry point never reaches it: the linked
file was 1,530,269 bytes, of which the guest's own code was under 1,000. All of it would be in the genesis
state, and would change with every release of Go. `guest/build` keeps only package main's functions,
and refuses code that refers to anything else. The file is 1,172 bytes. The price is that the guest can
have no globals and no 64-bit constants, which the compiler puts in read-only data.

**The costliest epoch is not only calls.** Calls are capped at 3.9 million scattered stores an epoch, but
a transfer makes two in 128 steps of allowance, and is limited only by the ledger's 2,048 moves a block.
One run each of a 2^32 history with 3 million accounts, on 8 cores of a busy machine, before any tuning:

| epoch | steps | wall | CPU | memory |
|---|---|---|---|---|
| the costliest calls alone | 4.23 billion | 50 s | 376 s | 577 MiB |
| 3.7 million transfers, and the costliest calls in the rest | 3.97 billion | 68 s | 405 s | 1,209 MiB |

`kestrel bench commit --worst` uses an epoch of the second kind.
