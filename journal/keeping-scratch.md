# Keeping or clearing scratch between two applications

An application's next version needs its state. Another application must not get it, or [its users can steal](bugs/bug-2000-a-guest-inherited-planted-scratch.md). Nothing in two images proves which case it is.

| when the proposer says nothing | verdict |
|---|---|
| Keep, as before | The first application's users choose the second's state. |
| Clear | Whoever follows the earlier guide wipes every user's holdings, for good. |
| Go by the source file's name | Two applications may both be `main.c`. |
| **Refuse** | Chosen for real money. It loses nothing, and costs one flag. |

A trial goes by the name, so that editing and reinstalling a guest takes no flag. The same name keeps. A guest with no name and no use for scratch clears after one that had a name. All else is refused there too.
`kestrel.h` puts the name into the image, so a guest that is built again has another hash. Signers and users are told the choice in either case.

Keeping keeps all memory above the balances, as older editions do. We did not split that further: the outbox and the verdicts are the same application's too.
