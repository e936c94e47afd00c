# Bug 614: small slips of the command

| what happened | now | test |
|---|---|---|
| `devnet --guest` and `--set` were ignored on an old directory. | A flag that asks for another guest, constant, name, port or number of nodes is refused. Any other is said to have no effect. Refusing them all would break running the same command again, which the devnet advises. | `TestADevnetRefusesFlagsThatAskForAnotherChain` |
| A drill took a `block_moves` at which its replicas exit. | The scenario is refused, with the line. | `TestADrillRefusesBlocksThatNoReplicaCanCarry` |
| Off a terminal, a withdrawal that the command called an overdraft was sent, and spent the free one. | It is not sent, and nor is such a transfer. Only a watcher that has reached the ledger's height counts, and `--force` overrules one that lies. The ledger is asked first, since a retry's own payment may be why the money is gone. | `TestAScriptsOverdraftIsNotSent` |
| `kestrel help` was an error. | It is `--help`, also for one command. | `TestHelpIsACommand` |
| Tests left hundreds of `kestrel-spent-word-*` files in `/var/tmp` and the home. | [Those records are gone](../live-consent.md). Chromium also left a directory for each test, and is now given one that is deleted. | Run with an empty `HOME` and `TMPDIR`, the tests of the command, the replica and the pages leave only the `go` tool's own counters. |
