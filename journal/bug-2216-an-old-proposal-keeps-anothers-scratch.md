# Bug 2216: an earlier release's proposal keeps another application's scratch

Open. The tester of edition 3 found it, with `pending-app-after-app.sh`. 3fddd8af left the swap pending after another application. A user's word there became tokens, which he sold for another's $4,999.99. This is the rest of bug 2000.

**Cause.** Terms below edition 3 cannot say whether a guest is the next version, and always keep scratch.

| option | why it was not built |
|---|---|
| A hold clears scratch | If the guest is the next version, every user's holdings are lost. |
| Hold such terms until they are announced again | What is announced must take effect, and a repair that is pending would stall. |

`status` says that scratch is kept, and the council can propose again with `--replace --scratch clear`. `TestNoOldEditionStartsAnApplicationOnAnothersScratch` shows it.
