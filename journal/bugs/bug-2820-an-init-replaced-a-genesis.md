# Bug 2820: an `init` replaced a genesis

**Found by** a reading of the code.

**How it showed.** In a cluster's directory with no `cluster.json`, `init` wrote a new genesis over the old, and then failed at the first key. If the keys had been moved away, it succeeded.

**Cause.** Only `cluster.json` was taken for a sign of a cluster.

**Fix.** `setup.Write`, which `devnet` uses too, writes nothing if any genesis, configuration, key or certificate is in its way.
By their code, `key new`, `join`, `certify` and `amend propose` refuse such files already.

**Cost.** An empty `genesis/` is refused too, and so is a certificate that lies where `init` would copy it.

**Test.** `TestAnInitReplacesNothingOfAClusterWhoseListIsMissing` failed before.
