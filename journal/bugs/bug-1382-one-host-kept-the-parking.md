# Bug 1382: one host could keep the whole parking

**Seen.** A [parked](../intake.md) caller could not be put out for 10 s, whatever its host had cost. A padded request takes 19 of the 8,192 spaces, so by arithmetic 43 a second from one host keep them full. Users then hold their places while they wait, and a replica again takes only 2,000 a second.

**Fix.** The parking follows the places' rule. A caller whose host has cost more than the newcomer's is put out, if such callers hold a quarter of a sample's spaces.

**What is left.** The refused envelopes of a waiting batch are counted only by their bytes. They can hold about 50 KB more for each caller, or 400 MB in all.

**Test.** `TestOneDearHostCannotKeepTheParking` failed before.
