# Paid once, whatever the client is told

The command has since [given each payment a reference](payment-names.md), and signs an expired order again by itself.

**The problem.** A move's id covered its tip, and each new bid took a new expiry. So a move that was signed again was a new payment, and the clients had to
guess when that was safe. [The first fix](stealing-money.md) taught them which paths to trust. Both guesses were then broken. The wallet page trusted any
network once it had come over `http:`, and a forged "expired" made one payment of $10 pay $200. A forged chain id made the command pass over its kept
move, and three reruns paid $10 more each. Even with nobody lying, the same move and salt, signed a block later, paid twice.

**The rule.** An id covers the sender, the expiry, the salt and what is asked for. We call that an order. The tip and the price of a fast exit are signed, but are
not in the id. A client stores the order, and may then sign it as often as it likes, since the ledger applies an id once. No client decides anything from an answer that could cost a second payment.

Sequence numbers would do the same, but one waiting move would block its whole account. References that never expire would make every submission rest on a complete archive.

## What the pool does with two bids for one move

A higher tip must replace a lower, and the lower must stay if the higher is refused.

The first try kept the lower bid beneath the higher, and put it back when the higher left unsaved. That took a field, a re-entry and a rule for its reserved cost, and it
missed a case. A user with five cents bids three, and stuffers go to ten. The bid used to expire in three blocks, and the withdrawal then went free. Now an order
lasts 500 blocks, and no lower bid could ever get out from under the one that was outbid.

So bids that ask in different ways wait side by side, each in its own queue: with a tip, and as the free withdrawal. Within one way a higher tip replaces a lower at
once, or is refused at once. The first bid to be applied answers the others. A sender can now hold a place in two queues and pay for one, which is no worse than a bid that expires in the next block.

## After the expiry

A new order in place of an expired one is a new payment, and rests on one answer. The plan was to let TLS vouch for that answer, and have the command go on by itself.
But `until kestrel pay ...; do :; done` would then be paid each time round by whoever held a certificate, or sat in a proxy. So the command stops, and needs `--anew` or a yes at the terminal.
The same goes for a move that a watcher calls rejected, since anyone can run a watcher. It first forgot such an order after a day, and [now never does](stealing-quotes.md).

This has a cost. A free withdrawal behind half a million sybils can wait an hour, and an order lasts 17 minutes. The command used to sign again by itself, and now its user must.

## TLS

With no trusted paths, plain text is refused to any host but loopback, and a bare `host:port` means TLS. The Go client refuses in its transport, so a redirection cannot get round it.
`init` issues ECDSA certificates, since browsers take no Ed25519 ones. It throws the authority's key away: someone who adds that authority to a browser would otherwise trust its holder for every site.

## What a fast withdrawal is shown

A quote is firm, so a wallet can promise a least amount: that of the worst quote it carries. But it asks for quotes again as it signs, and they may be worse.
The command asks its user again. The page has nobody to ask by then, so it carries no quote below what it showed, and otherwise says "not sold". Both then offer the free way for the same order.

That left the page open to four cheap, false quotes. It would show their price, fail, and show their price again, for ever. So the TypeScript client
remembered failures from one withdrawal to the next. That [was broken twice](stealing-quotes.md), and it now shows the price of the worst quote that would do.

A withdrawal that was sold has spent the money, so if its answer is lost, every provider calls the retry an overdraft. Both wallets look the order up before they report that.
