# Bug 391: half a cure for a lost seat

**How it showed.** A tester of the game found it, on real processes. A seat was given up, and its operator ran `kestrel bond`, as the runbook and `/readyz` said.
`ValidatorSeatless` cleared, but every replica still refused the validator, and the next lie won.

**The cause.** A new seat is played by its owner's key. The alert counted only one of the two ways to be turned away, and no advice named the second step.

**The fix.** The alert lasts until the validator is let in. `/readyz` gives each step that is left, with the address to name. `kestrel bond` says so when the seat is played by its owner's key, and the runbook has both steps.
The ledger still forgets a vacated seat's key. To remember it would let a stolen key, which may be what lost the seat, spend the new bond too.

**The tests.** `TestAValidatorThatIsTurnedAwayGivesTheWholeCureAndRaisesNoFalseAlarm` failed before. On real processes the alert now stays on after `kestrel bond`.

**What it cost.** `ValidatorSeatless` also fires between `kestrel playing-key` and the restart that follows it. `kestrel bond` makes one more query.
