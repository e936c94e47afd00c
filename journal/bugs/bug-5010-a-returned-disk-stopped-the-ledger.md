# Bug 5010: one recovered disk stopped the ledger, and served lost balances

**How it showed.** A model's test of the operator's tools found it, on real processes. After a restore with no flag, one replica's real disk was put back. It answered with a lost balance, and each leader panicked. In 3 runs of 13 its entries got into the other four logs.

**The cause.** Both histories started cold from the same images, and so used the same terms and indexes. The gate compared only those. A restore that the witnesses found began no era.

**The fix.** The gate compares blocks' hashes, at both exits, and a cold start goes with the history that an era or most disks stand for. A conflict begins an era once a block is committed after it. [The design](../lost-histories.md) has the rest.
The same mistake was in three more places: taking fetched entries, holding the log against the state at a boot, and the cold exit's choice of the best log.

**The tests.** `TestADiskOfALostHistoryIsReplacedThoughNobodyNoticedTheRestore`, `TestGatesStayShutWhileNoHistoryHasAMajority`, `TestOneEraBeginsIfTheWitnessesFindARestoreAndNoneAfterAPowerCut` and `TestSearchOfRestores` failed before.

**What it cost.** A round trip at each gate, and an election after a conflict. Two kinds of message and a section are new, and the last release skips them.
