# Bug 2065: commits can outlast what the bound allows

Open. It is row B1 of the known limits. The bound allows a commit 0.5 s, and a block of 4 MB took 0.9 s on the promised network. That helps no lie. By the design review's arithmetic, commits of 1 s give 760 blocks in place of 700.

The fix is to time a lane of 8 MiB, and to charge commits by their size. The time to send [a long work list](bug-2050-the-work-list-outgrew-a-link.md) is left out too. Neither was timed.
`TestTheBoundAllowsForTheCommitsOfThePromisedNetwork` only compares the allowance with that earlier measurement.
