# Bug 5038: a Go application's stored slice was rewritten by the next caller

**Who found it.** A model's test of the public interfaces.

**How it showed.** `s.word = call.Bytes()` built with no warning. The first caller stored `A`, the second sent `Z`, and the state then read `Z`. An application can never be changed.

**The cause.** Only a comment said that the state must hold no pointer. The build checked global variables, by their symbols, and the state has none.

**The fix.** The build checks each type argument of `app.State` with `go/types`, and refuses all but numbers, booleans, and arrays and structures of them. It refuses a type parameter too, since that may stand for anything.
A check while the call runs would have needed Go's type descriptors in the image, and would have come only after the deployment.

In safe Rust a call's data does not live long enough to be stored. That was read, and not run.

**The test.** `TestGoRefusesAStateThatCanHoldAPointer`.

**What it cost.** One more run of `go list` in each build. A state with a pointer into itself did work, and is now refused.
