# One instruction that made execution seven times as fast

**The problem.** All earlier figures came from an AMD processor. On an Intel Xeon with both AVX-512 and the SHA
extensions, `kestrel bench commit` gave a `hash_ns` of over 8,000 where about 60 was expected, and the interpreter,
which hashes nothing, was several times slower too. A validator's rebuild counts against its absence budget, so this
was a matter of safety.

**The cause.** gohashtree's AVX2 and AVX-512 routines return without `VZEROUPPER`, so the upper halves of the vector
registers stay in use. Intel processors then charge for every change between the older SSE encoding and the newer one,
and the thread stays in that state until something clears it. Go uses SSE to copy and to clear small values, and the SHA
instructions have no other encoding. The timing at start, which chooses between the two routines, was misled as well:
after its first round it timed the SHA routine in the slow state.

**The cure** is `VZEROUPPER` after each call, in a few lines of assembly. Three runs each of
`kestrel bench commit --steps-log2 26 --cores 1 --accounts 300000`, on a shared machine (family 6, model 207):

| | before | after |
|---|---|---|
| `hash_ns`, the library's stock routine | 8,490 to 8,970 | 64 to 65 |
| `used_hash_ns`, AVX-512 | 31 to 32 | 31 to 32 |
| executing, ns a step | 45 to 51 | 6.9 to 7.2 |
| executing and hashing, ns a step | 59 to 63 | 32 to 35 |
| answering one lie, ms | 6.2 to 6.9 | 1.1 to 1.3 |

The other way out was never to use AVX-512. It needs no assembly, but the table shows that it doubles the cost of a hash,
and a processor without the SHA extensions would still take the AVX2 routine, which has the same fault.

**The test times nothing.** `XGETBV` tells which groups of registers are in use, so the test asks the processor after a
call. It fails when the instruction is taken out.

**The rules no longer batch.** The assembly, the `go:linkname` into the library and the timing at start were all in
package `merkle`, which the judge, the ledger and every user of `client` import. They are now in `batchhash`, and
`merkle` uses only the standard library. The largest tree that the rules hash whole is a page, of 63 nodes.
