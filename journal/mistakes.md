# Amounts, addresses, and a command that is run twice

Each of these lost money for someone who tried the commands as a new user.

**Amounts.** `0100` was read as octal cents. Amounts are now decimal dollars, parsed as text and never rounded. `.50` is
refused because a shell makes it from an unquoted `$1.50`, and `1,000` because it means one in many countries. `unbond 0`
used to mean the whole stake, and is an error. The API and the files of constants still count in cents.

**Addresses** are bech32m, and hexadecimal keys are accepted nowhere, since one lenient entrance would keep the old risk.
Keys of small order get no account. Decoding each point to test that would slow the start of a node with three million
accounts, so seven values of y are compared instead, which with either sign of x give all 14 encodings of such points. A test derives them from the curve.

**Running a command again.** After a lost answer, people press the up arrow. So a move is synced to a file beside the key
before it is sent, and the same command sends that move again. Three of our first ideas were wrong:

- *Delete the file at a refusal.* A refused envelope stays valid until it expires. After a top-up, a delayed copy and
  the new signature could both be applied. So it is kept, and sent again.
- *Name the file after the move's contents.* Ten equal payments started at once would then become one. So files are named by
  id, and the sending process holds a lock. Only a file with no lock is resumed.
- *Delete it once the move is saved.* Interrupting `withdraw --wait` and running it again would withdraw twice. So it is
  deleted when the command has finished its report.

The price is that, if a command was cut short long ago, the next equal command only reports on the old move and makes no new one. It says so.
We prefer that, since a payment that was not made can still be made, and one that was made twice cannot be taken back.

**Variables.** The devnet's `KESTREL_KEY` gave the treasury's key to any watcher started in that shell. Letting the file
beat the variable would not help, since a watcher's file names no key. Daemons now have variables of their own, which start with `KESTREL_NODE_`.
