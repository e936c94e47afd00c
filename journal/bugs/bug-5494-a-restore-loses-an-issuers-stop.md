# Bug 5494: a restore lets a stopped issuer mint again at once (open)

**Found by** a model's reading, and then shown on a real chain.

**How it shows.** The council stops an asset's minting, as it would after a theft of the issuer's key. Every node is then put back to a copy from before that, and the key mints 1,000,000 in the first blocks.

**The cause.** A stop is a move like any other, and is lost with its block. The wait after an outage holds back settlements, and not mints.

**The fix to try.** Mint nothing during that wait, so that the council has time to announce the stop again.

**The marked test** is `TestAnIssuerThatWasStoppedCannotMintAfterARestore`. Its replicas are not told of the restore, and it has no witnesses.
