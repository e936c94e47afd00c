# Drills of amendments and rolling upgrades

## The problem

Amendments had tests of their rules, and little else. No liar had met one on real processes, and the checker knew only the genesis's terms.
Nobody had shown that two releases can share a ledger.

## The checker

It has a second telling of the 19 rules. A test offers both it and the ledger the same random amendments, among moves of every kind, on chains that begin hourly or continuous.
With 60 seeds, 209 amendments took effect: 55 with a guest, and 22 that ended an hourly chain. Its quick form plays 24 of the seeds.

They differed in four places, and reading the code for those showed a fifth. One was the ledger's fault ([bug 1080](bugs/bug-1080-a-roll-could-follow-an-amendment.md)). In the others the protocol page was silent, and it now says:

- The block that enacts terms already shows the progress that those call for.
- A period counts its blocks from its own start, and not from the genesis.
- A record made under hourly terms does not delay the next.
- A new `carry_steps` keeps what is missing from the bucket.

The first epoch of new terms is allowed the documented delay, and no more: until the epoch before it is paid, and two windows after that.

## Lies about the guest

| option | verdict |
|---|---|
| An overlay with a false first leaf, as other lies are | It is cheap, but no faulty validator would ever agree with it, so it tests only the judge. |
| A real execution by the wrong guest | Chosen. It costs one more history for each side of the switch, and is the very claim that a validator with the wrong terms would make. |

A time cannot name the two epochs, since they last 0.4 s. So such a group is sent in at the close of the epoch that suits it. Both lies part from the truth at step 0, and the judge proves that step.

`amend.toml` found no fault in the product. The best lie reached 10 and 13 ticks of 60 in the first two runs. The first failed only because the checker wanted a recorded sender for the council's moves.

## Rolling

With one build on both sides, 16 restarts under load and during a dispute lost no order, and the longest gap between blocks was 2.6 s.
A build that sends more than the present one reads could not join at all ([bug 1081](bugs/bug-1081-most-wires-could-not-grow.md)).

| option for the other build | verdict |
|---|---|
| The last release, from git | Its wires are older than the freeze, so it can show nothing until the next release. `--roll-to` will take it. |
| A switch in the product that pads messages | It would ship code that only a test wants. |
| This source, edited by an overlay | Chosen. The test fails if a pattern no longer matches, but a new message must be added to its list by hand. |
