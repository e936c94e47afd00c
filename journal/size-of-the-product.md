# The size of the product

## The problem

We aimed to add this release's features and end no larger than `1bacc1fe`. We missed by 15,000 lines.

    git ls-files chain client guest internal | grep '\.go$' | grep -vE '_test\.go$|^internal/lab/|test/' | xargs cat | wc -l

| part | `1bacc1fe` | `b1a98e3a` |
|---|---|---|
| replica | 22,779 | 25,181 |
| rules | 4,712 | 7,360 |
| ui | 5,372 | 6,659 |
| vm | 4,115 | 6,286 |
| access | 4,479 | 5,077 |
| sys | 4,049 | 4,987 |
| provider | 2,746 | 4,349 |
| client | 2,437 | 3,468 |
| chain | 1,847 | 3,317 |
| validator | 2,647 | 3,291 |
| setup | 773 | 1,090 |
| guest | 385 | 457 |
| **the product** | **56,341** | **71,522** |
| the lab, which is not counted | 22,085 | 28,168 |

[A first search](parting-the-replica.md) had found little to delete. We guessed that it had missed unused fields, and copies with other names, and searched again.
No behaviour, format or wire was to change.

## What each search found

| search | found |
|---|---|
| `deadcode`, from the program and the examples | four functions, which tests, tools or the client's users need |
| every name's uses, by the type checker | a channel of the mesh that was woken for each move, and that nobody read; three readers of the ledger and `Backing.About`, which only tests or the lab called; one method of an interface |
| fields that are never set, or never read | only keys of maps, layouts on a wire, and seams for tests |
| `unparam`, on exported functions too | nothing real: it does not see callers in other packages |
| runs of five lines, alike or of one shape | 128 pairs, of which five are alike to the letter |
| functions whose syntax trees are half alike | one that was worth merging, `echo.WithHostOf` |
| hand-written library functions (`modernize`) | eight idioms of a line each, which we left |
| comments that name a file, package or identifier that is gone | two |

**The guess was wrong.** The deletions came to about 35 lines. Parting files and the replica's start by job added about 55, mostly imports.
The product will get much smaller only by giving up a feature or a defence.

## What stayed, and why

- **`Backing.Epoch`, `Start` and `Inbox`.** They are on the seats' wire, and keep a stale backing of nodes from spending a bond.
- **Three ways to write dollars.** Each is one line. They give different text, and two are in public packages.
- **Several ways to write and sync a file.** They differ in what they refuse to overwrite, in their locks, and in the disk that tests put beneath them.
- **`Client.KnowsChain`.** Nothing of ours calls it, but it is public.
- **`straight`,** of 163 lines, is the interpreter's loop. **`mergeBlocks`,** of 81, is one loop whose steps share their state.

## Renames

| was | is |
|---|---|
| tidings; dossier | `epochNews`; `evidenceList` |
| door; errand; acquaintance | `portState`; `keyUpdate`; `knownHost` |
| reign | `leaderState` |
| rationed | `limitedReaderAt` |
| courier | `deliverFunc` |

## Tests that changed

Four files read the same facts through `GameByID`, `Disputes` and `Backs`, and assert what they did:
`lab/check/twin_test.go`, `provider/decoy_test.go`, `vm/terms/terms_test.go` and `seatwire/conn_test.go`.
`tools/results` went with its test, since no document has the marks that it filled in.
