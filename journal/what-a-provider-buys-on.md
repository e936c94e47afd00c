# What a provider buys on

A provider now buys only while it vouches, and stops after a loss: see [who vouches](who-vouches.md).

**The problem.** A provider risked its money on epochs that nobody had checked (bug 2007), and under constants that would repay it in a year (bug 2011). It now stops for both, and its operator can vouch for either.

| for unchecked epochs | |
|---|---|
| Stop only while a keeper is away. | Deleting its disk, or waiting for the pruning, would then end the refusal. |
| A switch that trusts the ledger. | It would stay on, and cover every later absence too. |
| **`trust_up_to`, an epoch.** | Chosen. It covers what the operator has looked into, and the refusal names the number. |

| for constants | |
|---|---|
| Judge whether they are worse. | A shorter window repays sooner, but may let a lie win. Any such rule is a guess. |
| Approve the terms by their hash. | Each new fee or council would stop every provider, and a hash tells the operator nothing. |
| **`approved_constants`, each as `name=value`.** | Chosen. It must list each constant that differs from the genesis's, but for the two fees and the edition. A constant that a later release adds is covered by itself. |

A quote also ends within `unbond_blocks`, or two blocks if that is less, since unknown terms could take effect after that.

Both cost availability. Users can still withdraw the free way while no provider buys.
