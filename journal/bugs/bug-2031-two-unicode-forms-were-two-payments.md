# Bug 2031: two Unicode forms of a name were two payments

**Found by** the design review.

**How it showed.** `--reference rené` paid once with a composed accent, and again with a decomposed one.

**Cause.** A name was hashed byte for byte. [Bug 1601](bug-1601-a-reference-in-another-unicode-form.md) had mended only payout files.

**Fix.** A new payment is saved under the composed form. The lookup tries that, the name as given, and the decomposed form, and so does the search of `KEY.orders`. So names that were saved earlier are still found.
Refusing other forms would have stopped programs that name payments after files. Looking all up but saving the given bytes would let two forms that are sent at once both pay.

**Cost.** Up to two more references in the lookup of an accented name. Whoever signs without our clients must compose the name too.

**What is left.** A name that an earlier release saved half composed is found only by that same spelling.

**Tests.** Four cases of `TestANameMeansTheSameToEveryPayer` failed before.
