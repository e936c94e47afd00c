# Bug 2105: lost places outlast a stolen key

Open. The tester of the core found it, with `lost-places.sh`. A thief of the playing key burnt 16 of a seat's 17 bonds. With a fresh key and a bond, the seat could not claim, and a lie won.

**Cause.** A burnt bond keeps its place in the quota until the epoch that was then open is paid, and that needs a claim.

| option | why it was not built |
|---|---|
| A rekey returns one place | Liars can rekey too, so the count of claims behind every bound rises. With 17 places `kestrel params` gives a `request_bound` of 710, against the promised 700. |
| One key may use all places but the last | It needs a count for each key, and changes what every attack drill's liars can do. |

The ledger cannot tell this seat from a liar who has rekeyed. So any fix either gives liars a 17th place, or takes the 16th from every key.

A seat with fewer than `claim_quota` bonds is safe, and the runbook advises one. `TestASeatWithABondAndAFreshKeyCanClaim` shows it.
