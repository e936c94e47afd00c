# Bug 640: an empty path meant the working directory

**How it showed.** While settings were tried with empty values, `genesis = ''` was looked for in the working directory. So `data_dir = ''`, or `--data-dir "$UNSET"`, kept a node's data wherever it was started, and so in more than one place. It is of a kind with [bug 608](bug-608-a-tilde-in-the-settings.md).

**The cause.** The parser makes every path absolute, so the checks for a missing setting never saw an empty one.

**The fix** (`cmd/kestrel/typedflags.go`). An empty path counts as not given, and is refused where one is required. **The test** is `TestAnEmptyPathIsNotTheWorkingDirectory`.
