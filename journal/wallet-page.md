# A wallet in the browser

> A move's id [no longer covers its tip](paid-once.md), which replaced the rules here for when a client may sign again.

A user used to need Go and a terminal. So we wrote a TypeScript client, and a page on it whose key never leaves the browser.
The hard part was not the signing. A browser is reloaded, closed and opened twice, and none of that may make a move twice.

## Who may sign again

A tip is signed, so a higher bid is a second move, and the ledger would apply both. The Go client signs again only when the last copy
has expired unsaved, and the command keeps each copy in a locked file. The page needs the same two things: a write that is on the disk
before the move leaves, and a way for two tabs to agree.

| option | why not, or why |
|---|---|
| `localStorage` | It cannot be awaited until it is on the disk, and it has no atomic update among tabs. |
| Web Locks, as the command locks its files | A page that came without TLS from another machine has none. A frozen tab would also hold its lock, and leave its move unfinished in every other. |
| IndexedDB, with one conditional update | Chosen. A transaction can ask for strict durability, and is atomic among tabs. |

These were weighed on paper; only the last was built.

Our first idea was for any tab to take up a stored move, and bid again if it had expired. That is wrong even with a lock. Someone who closes the
page, pays in another way, and comes back a week later would pay twice without pressing anything. Running a command again is a request,
and opening a page is not. So only the tab that made a move signs it again. Every other tab sends the stored copy, and if that has expired says "not made".

That opened a second hole: one tab says "not made, it is safe to make it again" while the first is about to bid again. Both are now the
same conditional update of the move's record, so only one can happen, and a new copy leaves only after its update. The other tab waits three seconds
first, so that a live tab usually wins. The browser test holds up a tab's request until a second tab has declared the move dead, and then lets it go.

A refused move is kept too, and watched until it expires, since whoever saw it could send it again once the account has money.

Before it believes `expired`, the package also asks `Move`. It costs one call on a rare path, and the mistake that it guards against costs a whole payment.
That is no help against someone who forges both answers, so the package [now also needs a path that it can trust](stealing-money.md).

## Where the page sends its calls

Passing them through the node that serves the page would have needed no settings and no CORS. But all users would then be one host to the
replicas' limiters, a validator would do strangers' work, and the page would stop with that one node. So the page calls the nodes itself, and is told
where they are by three settings, which also make up its security policy. A validator's own list of replicas is not used for that: it may name private addresses.

The CORS library takes an empty list of origins to mean every site, so an empty list does not use it at all.

## Money for a new key

A new key has no account until somebody pays it. Loading the devnet's treasury key works, but is a poor first step. A faucet on the server would
put a signing key and a new limiter in a node. Instead the devnet funds one more account and publishes its key, and the page pays from it in the
same way as it makes any move. Only `kestrel devnet` does that.

## The key at rest

WebCrypto can hold a key that scripts cannot read. But the user could then not save its file later, a hostile script could still sign with it, and
a page without TLS has no WebCrypto. The key is stored as it is, and the page says so. The real exposure is the node that serves the script, which
no storage mends. The page and its guide say that too.

## Keeping two clients the same

A Go test writes 24 envelopes, 320 bids, and good and bad addresses and amounts, and fails when the file is out of date. The package's tests read it.
So a change to the Go client's bidding fails the checks until the TypeScript follows.

## What was measured

In Chromium on a devnet with blocks of 250 ms, on a busy machine:

| | |
|---|---|
| from pressing the button to "paid", fast, five times | 464 to 747 ms |
| the same once, in blocks of 32 moves with 200 senders who do not tip | 501 ms, with a tip of one cent |
| a free withdrawal | foretold as 50 s, and took 50.5 s |
| calls from an open page that follows one withdrawal | 24 a second, or 6 a block |
| the script | 190 KB |
| `sdk/check`, with Go's cache warm | under 45 s |

An open page costs its replica five or six queries a block, and one or two more for each unfinished move. Many thousands of open pages would want one stream each instead. That is not built.

Ten rules were then broken on purpose, among them the conditional update, the guard against a double click, and the probe of a silent replica.
Nine broke a test. The tenth took an answer that was older than an earlier one, and its test could not fail: the old answer that it replayed could no longer be
read, so the client moved on for that reason. The test now keeps the answer's bytes, and fails as it should.
