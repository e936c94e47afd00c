# Parting the watcher and the schema

## The watcher

One package of 6,800 lines was the watcher, the auditor, a provider's prices and the guesses about raw guests. It was named `provider`, though most of it serves a node that buys nothing.
It is now `watcher`, with three packages that do no I/O: `market`, `rawguest`, and `tracer`, which the kernel's calls need too.

The other way was a package `provider` that builds on `watcher` through hooks. A provider's losses are found while the auditor executes old epochs, and are stored in its checkpoint. Its book moves with each block of a session, and its reasons to stop are part of the view.
That would have taken a hook at each of those points, with one user each, and would have rewritten tests that guard money. So the provider's shell stays in the watcher, in `buying.go` and `losses.go`, and only its decisions have left.
The alarm for mishandled money stays too, since the kernel's check of sums raises it. The gain is for readers only, and nothing was timed.

## The schema

`ledger.proto` had 1,008 lines, and every feature edited it and its two generated files. Its messages are now in nine files by topic. All keep their package, names and numbers, and a comparison of the descriptors before and after found no difference.

- **The files' names begin with `ledger_`.** Go's protobuf registers each file by its path for the whole program, and panics if two have the same. A user's own `status.proto` or `feed.proto` would have met ours.
- **`ledger.proto` imports them publicly,** so a user's schema that imports it still compiles. Whoever copies it must now copy the others too.
- **`Moment`, `MessageID` and `Stage` have a file of their own.** In any topic's file they made the imports circular.
