# Fast exits

*Open offers and the `buy` move have since given way to [quotes](../quotes.md).*

**The problem.** Counted from the request, a withdrawal waits up to 70 minutes with no attack at all: the rest of its hour, and
then the window. No change to the game mends that. But anyone who executes the inbox knows within a block whether it will be accepted.

**The choice.** The ledger lets such a party buy the withdrawal ([protocol.md](../../docs/protocol.md#a-fast-exit)). The other ways
that we know add trust or a second signature: a provider that pays on a promise, or a claim ticket that the user must sell.

**Decisions in the rules.**

- *A buy names a block's height and hash, and buys only offers up to that block.* The hash alone shows that the buyer follows this
  chain. The limit means that it can only buy what it has executed, even if a false replica showed it later withdrawals.
- *A buy names one epoch and at most 256 numbers.* With 12 bytes for each and the usual 5,400 for a move, a block of the largest
  buys beside a lane of the largest proofs would have been 18 MB, more than an entry of the replicated log can hold.
- *Paying a page closes its offers.* On short epochs a page can be paid within an offer's 30 blocks, and a buyer would have paid for nothing.
- *A sale keeps the recipient and the amount,* and the buyer is paid only for an accepted record with both. Otherwise a guest that
  breaks its contract could hand a stranger's record to a buyer.
- *Prices are charged one by one.* Amounts are unbounded, so their sum could wrap.

**Measured,** at the reference constants with 3 million accounts and 3.8 x 10^9 steps. Each is one run of `kestrel drill`, with every process on one
8-core machine. Cash is counted from the first sending of a withdrawal until the block that credits its recipient is seen.

| | `fast.toml` | `bank-run.toml` |
|---|---|---|
| what happens | all are for sale; one of two providers is wiped | half are for sale; 2,400 lies, a censor, two replicas destroyed |
| valid offers; bought | 38,000; all | 229,696; all |
| overdrafts for sale; bought | 2,000; none | about 2,000; none |
| cash, median | 3.2 s | 3.3 s |
| cash, 99th percentile; the target | 4.0 s; 4.5 | 4.2 s; 6.5 |
| from the request, for one that is not bought | 735 s | 1,097 s |

Two blocks are the least: one saves the withdrawal, and the next holds the buy. The wait of one that is not bought was measured on epochs of 65 and 224 blocks. With
the reference's 1,800 it would be up to 70 minutes. A provider used 30 CPU-seconds and 308 MiB in `fast.toml`.

**How it is checked.** The checker's model of the market was written from [protocol.md](../../docs/protocol.md#a-fast-exit) and the formats.
It agreed with the ledger on every move of the random test that offers both the same ones, and that test catches each of eight mistakes that were put in
the ledger on purpose. The audit asks separately whether each withdrawal was paid once. In the simulator, foolish buyers name
everything in every block, and some buyers race the page; its rule `paid_once` catches the four of those mistakes that concern who is paid.

**What a drill's providers are given.** Their capital is a share of the *valid* amounts for sale, since some overdrafts ask for 2^64 - 1 cents.
