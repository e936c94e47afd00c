# Bug 5446: the check of a Go application's state read other files than the build

**Found by** a model's test on real processes.

**How it showed.** Two sources with opposite build constraints were refused as "redeclared", though release 727021fe built them. With brackets in `TMPDIR`, a state with a string in it was built.

**Cause.** [The check](bug-5038-a-go-state-held-a-pointer.md) found the sources by a pattern. That ignored their constraints, and matched nothing in such a directory.

**Fix.** `go list`, which the check runs anyway, says which files are built.

**Test.** `TestGoChecksTheStateInJustTheFilesThatItBuilds`, in guest.

**Cost.** None.
