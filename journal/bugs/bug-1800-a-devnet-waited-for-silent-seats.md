# Bug 1800: a devnet waited for silent seats

The README's first withdrawal took 25 s. A devnet seated ten attackers for `kestrel attack`, nobody played them, and every agreement
waited until they were dormant. `--dishonest 0` did not help, since a 0 was taken for a flag that was left out.
So were `devnet --accounts 0`, and a 0 for any constant of `kestrel params` that follows from the preset.

| option | cost |
|---|---|
| no attackers by default | the documented `kestrel attack` fails on a plain devnet |
| seats that begin dormant | a new field of the genesis, and an exception to a rule that safety rests on |
| the devnet plays the seats honestly | ten more validators, which the attack must then displace |
| **the genesis funds them, and the attack stakes** | one more block before an attack |

The attack stakes before it chooses its epoch. Otherwise the honest seat could confirm that epoch alone, while the stakes were on their way.
The first withdrawal now takes 0.6 s. An hourly devnet, and one that is given `--dishonest`, seat the attackers as before.
The tests are `TestADevnetSeatsNoSilentAttackersUnlessAsked` and `TestParamsKeepsAZeroThatWasTyped`.
