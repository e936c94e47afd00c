# A stranger's first day

A model that had seen none of the code read only the README, the pages that it links, and the program's help. On real processes it then did what an adopter would:

- ran the demo and a devnet
- founded a rehearsed chain for real money, and handed its only seat over to a new one
- wrote a savings jar in Go, and deployed and called it
- listed, minted and withdrew euros
- paid 3,000 rows in dollars and 20 in euros, and checked receipts
- withdrew with both clients, from projects outside the checkout

All of it worked in the end but the hand-over. The payout was interrupted once and killed once, and the balance then fell by the file's total, to the cent.
Of 101 spreadsheet variants of the two files, none was misread. The refused ones named their cause, and others differed only in a row's number or in a reference that had been changed on purpose.

## Bug 3980: a rehearsal made no tick that counts

The new seat stayed at "no veto, 0 of 270 tokens" through 47 epochs, though its validators were ready. Nothing said why: every `/readyz` was `ready`, and withdrawals were paid in their own block. Only a metric did, with 150 of 152 blocks tickless.

The wrong guesses were that a new seat needs traffic, that offers leave a seat which is not waited for no time to vote, and that the crowded machine starved the rounds. A second rehearsal in a network namespace of its own, with one seat, also stopped ticking at its first withdrawal.
Printing each sweep showed `Silent` for ever, beside a pace of 1.

Three places read the beacons. Two let one on loopback stand for a distant one, and the recall's did not. So it saw no beacon, and stood the round's clock. Beacons on other hosts were not affected.
The rehearsal's test had waited for `ready` on an idle chain, which ticks with no round. It now makes a withdrawal and counts ticks, and all three places use one function.

With the fix a new seat had a full bucket within 5 s of naming its key, with no traffic. The old seat was vacated 10 minutes after `unbond`. Meanwhile 340 withdrawals, one after another, each took at most 2.04 s.

## Bug 3984: a payout in dollars lost the ids of earlier results

This one was found by running the payout's tests after another fix. `TestResultsThatAnEarlierReleaseWroteKeepTheirIDs` failed on every run, also without that fix.
The wallet knew dollars by no name, so it gave each row the asset "units of asset 0000...". `payout --json` printed that. Each row also seemed changed since the earlier results, so a forgotten row whose id stood only there was written again without it. No row was paid twice.

## The other stumbles, worst first

| stumble | what was done |
|---|---|
| Bug 3981. A mint by an issuer with no dollars blamed the account in euros, and `bond` did not say whose account was missing. | After that refusal the command asks for the sender's account, and prints the command that opens it. |
| Neither runbook page funded the new issuer or the new owner. Nothing said which key signs as the council, or gave the deposit that must follow a mint. | The pages have those commands. |
| `join validator` printed `kestrel bond` with no key, so it would have staked from whichever `KESTREL_KEY` named. | It prints `--key`, and says that the owner needs money. |
| The rehearsal said to work in `cluster/`, and then named `cluster/treasury.key`. It left 15 daemons to start by hand, had no wait for them, and was hidden on the beacons' page. | It is a page of its own, with two blocks to paste. It says that the warning about the disk is expected. |
| Bug 3983. A receipt of a balance gave that of the genesis after 12 epochs, as "confirmed". | The command says when a later epoch is confirmed. The proof needs a recorded state, so the receipt itself is unchanged. |
| Bug 3982. `payout` gave one cause 20 times, which would have hidden any other. It also said of one row in 3,000 that it had been paid. | Each cause is given once, with its rows. |
| `safe-to-stop --successor` before `unbond` asked for a twin. | It asks for `unbond`. |
| After the README's withdrawal, the one that `devnet` suggests was refused as a repeat. | It suggests another sum. |
| No page said how to depend on the Go client, or what a seat is before the README's results. `npm pack` left a file for git to find. | A sentence each, and an ignored pattern. |

## What remains

- **No alert fires when blocks come and none is a tick,** unless the probes or the link say why. Bug 3980 would have set off none.
- A receipt of a balance can be 512 epochs old, which is long on a quiet chain.
- `kestrel call` sends a call that its own dry run has seen rejected, and pays the fee.
- A second `app deploy --json` of the same image gives the id as `earlier`, so the guide's `jq .id` gets `null`.
- `withdraw` prints its id twice and the address up to three times.
- A validator with no seat logs "cannot reach a replica", and then its reason every 5 s.
- A cause that quotes the cell, such as a file that is not UTF-8, is still given for 20 rows.
