# Receipts: statements that a majority signs

**The problem.** A trial exchange could prove nothing to an auditor. Answers and headers were unsigned, and the only proof, a page of the outbox, was gone an epoch later.

## The options

| option | cost | verdict |
|---|---|---|
| A Merkle tree of each block's moves, and signed headers | We measured 0.7 ms at each replica for a full block, and 72 ms for one of payouts | Old blocks have no such tree, and no tree shows that a move is in no block. |
| Signatures in consensus | A round of them in every block | It changes the log, for something that is seldom asked for. |
| **Each replica signs a fact when asked, and the client gathers a majority** | A prototype took 30 µs to sign, 0.4 ms to check, and 1 ms for a balance's path | Built. It works for every block that is kept. |

With five replicas on loopback, in three runs each, the whole command took 28 to 32 ms for a move's receipt and 32 to 39 ms for a balance's. `kestrel verify` took 21 to 23 ms, with the program's start.
The files have 3.2 and 5.0 KB, with the manifest and three certificates. A binary form would have had 800 bytes.

## What had to be decided

- **The statement is a map of plain texts, and those are what is signed.** There is no second, binary form that could say something else than the reader sees. A verifier needs no change for a new fact.
  A field that is unknown or given twice is refused, since JSON's parsers take the last and people read the first.
- **An id alone cannot be called expired.** `Move` takes the caller's word for an expiry, which misleads only that caller. Signed, it would let anyone get "expired" for a move that is still waiting. So the replica is given the order, and works out the id.
- **A statement has no height of its own,** or no two replicas would sign the same. A withdrawal can still be paid between two answers, so the client asks each replica again until a majority agrees.
- **`rejected` is a fact too.** Otherwise an overdraft of any size would have a receipt that says `saved` for good. A fast exit states what arrived, and not its amount, for the same reason.
- **The era is that of the newest block,** and not of the move's, which the archive does not keep. It tells whether the ledger has been restored since the receipt was signed, which is what its reader needs.
- **A balance is from the recorded state.** A majority is sure to hold that, and it follows the confirmed one by a few blocks.
- **A bad signature refuses the whole file,** even beside a majority of good ones. The client checks each before it joins them, so one broken replica cannot spoil a receipt.
- **Certificates moved to `rules/roster`,** since the client may import nothing from `access`. `place` keeps their names.

## What is left

- **The clients still report `expired` on one replica's word.** A caller can demand the evidence with `OrderReceipt`. Making that the rule would break every client that knows one address, such as a gateway's.
  The replica that is asked should first gather its peers' signatures itself.
- There is no statement of a header, and none of a transfer's verdict, which replicas do not know.
