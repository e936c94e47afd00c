# Bug 2465: a spare's path was freed while in use

**Found by** rerunning the case of bug 2463 on its fix, which had made it.

**How it showed.** A provider could not open a file whose name was binary junk. In the same run a watcher died, whose log was not kept.

**Cause.** Go 1.26.8 worked out the address of `spares[1-older]` once, and used it again after two calls. `-gcflags=-live` shows that the array was neither live nor a stack object there, so the collector freed its strings.

**Fix.** Both spares are copied before the calls. It costs nothing. Other code was not searched for the same pattern.

**Test.** `TestADamagedSpareIsReplacedThoughTheCollectorRunsMeanwhile` failed before.
