# Bug 5042: an application's feed was cut short in silence

**Who found it.** Two models' tests, of the clients and of the record.

**How it showed.** With the only replica that keeps everything down, `kestrel app events` listed 46 of 80 events, and exited 0.

**The cause.** A watcher takes the bounds of an application's feed from the ledger's feed of a key with the same bytes. That key has no account, and the ledger set `older_elsewhere` only for one that has. The command never read the field either.

**The fix.** The ledger always sets it, so the watcher also goes to the keeper when that is up. The command exits 4, as `kestrel feed` does.

**Tests.** `TestAReplicaThatStartsKnowsWhatAnAbsentOneKeeps` asks about a key with no account, and `TestAnApplicationsEventsThatMayBeCutShortAreNoSuccess` has the command.

**What it cost.** While such a keeper is down, `kestrel feed` of a key with no account exits 4 too.
