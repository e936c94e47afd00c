# Bug 2216: an earlier release's proposal keeps another application's scratch

**Found by** the tester of edition 3, with `pending-app-after-app.sh`. 3fddd8af left the swap pending after another application. A user's word there became tokens, which he sold for another's $4,999.99. This is the rest of bug 2000.

**Cause.** Terms below edition 3 cannot say whether a guest is the next version, and always keep scratch.

| option | verdict |
|---|---|
| A hold clears scratch | If the guest is the next version, every user's holdings are lost. |
| The council says which, and the notice that has run counts | Either answer takes edition 3, of which validators need notice. Users were told that scratch is kept, and need notice of clearing. It would also be the first entry that hastens terms. |
| **Hold such terms until they are proposed again** | Chosen. The council can end a delay, and nobody can undo a theft. |

**Fix.** The leader pauses such a notice in its last block. `status` says so from the upgrade on, and `show`, `sign` and `announce` refuse such a file. `--scratch keep` now raises `rules` to 3, so that the terms say it.

**Cost.** Such an amendment takes a second notice, even if it is a repair. One that takes effect before most replicas are upgraded, or while an old one leads, is not held.

**Test.** `TestNoOldEditionStartsAnApplicationOnAnothersScratch`. On real processes the swap that 3fddd8af left pending stayed so, and started once it was proposed again.
`TestGoldenApplicationKeepsItsStateAndItsCursors` expected its stored next version to start by itself. It now requires the hold, proposes that guest again, and checks the same state.
