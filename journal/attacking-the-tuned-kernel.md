# Attacking the tuned kernel

**The question.** Since [the first attack](attacking-the-kernel.md), the interpreter has become [a table of handlers](tuning-the-interpreter.md) with new weights, feeds have events, and [Rust and Go](rust-and-go.md) can be built. Someone who wrote none of that tried to break it.
The kernel held. The build of Go applications did not: it made one that was accepted with a wrong answer. Each run on real processes was made once, on three cores of a busy machine.

## A second model

The existing tests compare programs that only jump forward with the machine, and check invariants of random ones. Neither would notice a wrong weight, or a wrong value in a loop that also pays and stores.
So [a model](../guest/model_test.go) states each call again, down to its fuel. It shares only constants with the kernel, though its author had read that. [Its programs](../guest/differential_test.go) loop, jump through registers, take addresses and sums from their input, and have stray bits in every instruction.

| check | result |
|---|---|
| 200,000 calls from 5,000 seeds, of which 108,019 were accepted | The same status, cause, result, events, balances, storage and room. The same fuel unless that ran out, and the same registers if it was accepted. No call outran its allowance. |
| Every leaf of 12 epochs of such programs, as a validator computes them | The judge accepts each. |
| Five faults put into the kernel: a jump's weight, a load's sign, a multiplication, a limit that never falls, a stack that is not cleared | The short form of the test finds each. |

We expected the fuel of a call that runs out to match too. The kernel reports 144 more when that happens in the inner loop, which is harmless, since any figure above the allowance means the same.
The random programs never fill the undo log, which has a test of its own.

## Go's extractor

We built 27 small programs both natively and for the kernel. Of the first 20, six built and then failed when they ran, and eight were refused. An application cannot be changed, so one whose way out sorts a list would have kept its users' money for good.

| bug | program | what happened | the guess behind it |
|---|---|---|---|
| 3460 | `slices.Sort`, `slices.Max`, or any generic function that calls another or a method | It built, and faulted at address 0. | Few functions read their dictionary. |
| 3461 | `bits.Len64(201)`, in a function too long for Go to inline it | **It was accepted, and gave 0 in place of 8.** With nothing after the table, it faulted. | No text is longer than the application's own longest. The library's table is a text of 256 bytes. |
| 3462 | a local table, a structure's literal, `bits.Div64`, `bits.OnesCount64`, comparing texts | It was refused, the first two in the name of `chacha8rand`. One long text made every short one as long. | An address belongs to the nearest symbol before it. |

All three have one cause. The linker keeps no symbol for a text or a literal, so the extractor inferred from an address what lay there.

| option | |
|---|---|
| Copy at least 256 bytes of each text, and give dictionaries a cell that points to itself. | That is two more guesses, and all types would compare as equal. |
| Search the linked file for the bytes of each listed text. | A table of pointers can match by chance. |
| **Read the compiler's listing,** which names the target and the offset of each reference, and the size of each symbol. | An address of which neither it nor the linker knows is refused. Read-only data is copied with its pointers, so function values now work too. |

Our first repair gave `type:string`, which a panic names, the address 0. A generic function's `any(x).(string)` was then silently false. Each type now has an address of its own that cannot be read, and code that names any other type is refused.
26 of the 27 programs now agree with the native build. The last has a switch on types, and is refused. We took `slices.Delete` out of another, since it appends and is refused too. [Three](../guest/golibrary_test.go) are kept as tests.

Six programs in Rust had a sort, 128 bits, traits, statics, parsing and floats. Four agreed. Two were refused, for want of `fmod` and `fmaxf`.

## On real processes

| we tried | what happened |
|---|---|
| A devnet of `fb3032d8` was upgraded, and amended to the kernel. That release's example exchange and `feed --follow` ran throughout. An application emitted events that named the exchange's account and $10,000, paid it $3.11, and paid it $21 more in calls that failed. | Both showed just the $3.11, also after the watcher, the provider, the validator and a replica were wiped. |
| That release's `verify`, on a receipt of a call with a limit of $500 | It shows a limit, and no amount. |
| A quote for $95 of $100, then a call, then the fast exit | With limits of $90, 2^64 - 1 cents, and just enough to wrap the sum, each exit was refused as `uncovered`. With $5 it was bought. The provider lost nothing, nor in 40 races of the two commands, though the exit won 39 of those. |
| 300 calls in bursts, half of them undone. The application's feed and a payee's were read in both directions, in pages of 7 and of 100, before and after a wipe. | All readings agreed, and added up to the cent. The payee saw no event. |
| A rejection with escapes, a line break and a change of direction | The command prints it quoted. We only read the wallet page's code, which shows it as text. |
| Starting the amended devnet again | **It hung in silence (bug 3463).** It waited for its provider, which is never ready under terms that it has not approved. It now goes on, and says what the provider needs. |

We did not try the wallet page in two tabs, a wrong clock on real processes, or the application's feed across pruning.

## A first reading of the pages

We also followed the README as a newcomer: the demo, a rehearsal for real money, an application, a payout and a feed. The program did all of it, and the pages had these faults.

- The rehearsal named no watcher or provider, and sent its reader to steps that need both, and a certificate that it does not have. Its three replicas gave a bound of 840 blocks, where every page said 700.
- The first start made two witnesses, where their own page asks for three, and left their port closed.
- The README listed two faults of edition 4 as those of a new chain. Three figures were those of edition 4.
- `kestrel params` left out one part of the worst delay, so its printed sum gave 354 for 370.
