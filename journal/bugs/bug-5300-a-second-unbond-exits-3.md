# Bug 5300: a second `kestrel unbond` exits 3, and says "holds no seat" (open)

**Who found it.** A model's test of `727021fe`, on real processes.

**How it shows.** The seat has resigned, and must still vote. An owner who believes the message and stops the validator makes every withdrawal wait a window. A rerun is promised to exit 0.

**The cause.** A finished run deletes its file, so the saved move counts as another's. `once.Decide` then reports for `KeySet`, but stops for `SeatEmpty`, and `client/testdata/once.json` pins that. `makeOnce` takes a stake of 0 for no seat.

**A fix to try.** Decide by the seat's state before any saved move, which would mend [bug 5305](bug-5305-the-present-key-is-named-again.md) too. A `bond` after an `unbond` also exits 3 without `--anew`.

**The test.** `TestARerunOfUnbondExitsZero` is marked, and plays the script that first showed it.
