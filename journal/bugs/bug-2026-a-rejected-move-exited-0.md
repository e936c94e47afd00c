# Bug 2026: a rejected move exited 0

**Found by** the tester of the clients.

**How it showed.** With one of two watchers down, an overdrawn transfer exited 0, though the other watcher rejected it. So did an overdraft with no watcher up, and a rejected row of `payout`.

**Cause.** A verdict was "what all watchers say" or nothing, and nothing counted as success. `payout` asked no watcher at all.

**Fix.** `wallet/verdict.go` keeps what each watcher said.

| the watchers that are named | exit |
|---|---|
| any rejects the move | 1 |
| none answers | 4 |
| some accept it and the rest are silent, or none is named | 0 |

`--anew` still replaces a named payment only if every watcher, or the ledger, rejects it. Otherwise a liar could wait for the honest watcher to be down, and be paid twice. It now exits 1 and says so, where it used to exit 0.
For the same reason a row that only watchers reject stays `saved`, with their word in `why`.

**Cost.** A payout without `--wait` asks each watcher once for each row. A lying watcher can make a good payment exit 1. A command waits up to its timeout for a watcher that is behind, if no other has answered.

**Tests.** `TestNoCommandSucceedsWithAMoveThatAWatcherRejects` and `TestAScriptCanTellThatNoWatcherAnswered` failed before.
