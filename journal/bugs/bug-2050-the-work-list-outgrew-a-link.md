# Bug 2050: the work list outgrew a link

**Found by** the tester of the core's rules, with `call-too-long.sh`. At about 9,500 claims the list passed 4 MiB and was dropped, and no block was a tick again.

**Cause.** A statement's limit was chosen for the reference constants.

**Fix.** It now follows from the limits of `Validate`, with moved claims, and is 85 MB. Refusing such constants would not have mended stored chains. With 9,950 false claims the script's withdrawal was paid by block 128.

We read these other limits against the largest constants, and played none of them.

| limit | the most that constants ask |
|---|---|
| a link's pool, 1 GiB | 16,383 proofs, or 671 MB |
| a link's move, 256 KiB | a proof of 40 KiB |
| an entry of the log, 16 MiB | The pool stops short of it, and a replica refuses constants that cannot fit. |
| a backing's 32 epochs | 32 unpaid epochs |
| a seat's 2,048 open questions | More are asked as those are answered. |

**Cost.** A peer with a replica's key can make another hold longer statements in memory.

**What is left.** The bound does not count the time to send a list, which for the longest is 7 s uncompressed. Nothing near that size was timed. That belongs to [bug 2065](bug-2065-commits-outlast-the-bound.md).

**Test.** `TestALinkCarriesTheWorkListOfAnyConstants`.
