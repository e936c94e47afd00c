# Bug 148: the replica's tests ran out of open files

**How it showed.** On 32 cores, nine tests of `internal/replica` failed in one run. Seven said `too many open files` at once. Two waited for a replica that never answered again.

**The cause.** One test fills a public port's 4,096 places, with both ends in the tests' own process. Beside it 31 other tests may run, each with up to five replicas, and a replica now has more sockets, for its probes and its peers' lobbies.
In a second run the process held 16,997 files at once, of 20,000, and 8,190 were that test's. The two that waited had lost a listener: the tests' own stand-in for a port stopped accepting at its first error.

**The fix.** That test runs alone. Its flood is unchanged. The stand-in now accepts again after an error.

**The test.** None shows it steadily, since it needs the tests to overlap by chance.

**What it cost.** The package's tests take some seconds longer.
