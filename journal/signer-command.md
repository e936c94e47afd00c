# Signing with another program

## The problem

Both clients took any signer, but every command read its secret from a file. So a treasury's, a seat owner's and the authority's key had to lie on the machine that ran the command.
Only `amend sign --signature` had a way round, by hand.

## How the signer is reached

| option | for | against |
|---|---|---|
| Link PKCS #11 | No process for each signature. | It needs cgo, and the releases are static. A cloud's service would need its own library each. |
| An agent on a socket, as SSH has | One PIN for many signatures. | Every user would have to find or write an agent. |
| A program that stays, with a protocol on its pipes | As fast as an agent. | No existing tool speaks it. |
| **A shell command for each signature** | OpenSSL and `pkcs11-tool` work as they are, with no wrapper. | It costs a process each time. |

`kestrel payout` of 300 rows on a devnet, which shared three cores with it, by turns:

| key | three runs, in seconds | more for each row |
|---|---|---|
| a key file | 1.1, 1.2, 1.6 | |
| OpenSSL 3.0.19 | 5.1, 6.5, 5.0 | 11 to 18 ms |
| SoftHSM 2.6.1, by `pkcs11-tool` | 8.9, 13.4, 8.3 | 22 to 41 ms |

Every row was saved in each run. A single payment does not notice that. A program that sends thousands should give the client a `crypto.Signer`.
SoftHSM also made a deposit, a withdrawal and a fast exit. No cloud's service and no real module was tried.

## The details

- **The key file stays, and holds the public key.** The orders, the pinned chain and the authority's record are all found by that file's name. A flag for the address would have needed a second way to find each, and a lost directory of orders can mean a second payment.
- **The message is a file on the standard input,** and not a pipe, since OpenSSL 3.0 must know the size of what it signs with Ed25519. The file has no name, so a kill leaves nothing.
- **The signer's exit code is not passed on.** The parser of flags exits with the code of any error that has one, and 3 tells a script that the payment has been made.
- **A secret key beside a signer command is refused.** Using either in silence would surprise someone.
- **A signer gets its own process group only if there is no terminal.** With one it could not ask for a PIN. So at a terminal, a timeout ends only the shell, and Ctrl-C ends all.
- **`pkcs11-tool` cannot ask for a PIN here.** It wants the standard input for that, so the page passes the PIN in a variable.

Two things in a payout took signing to be free. It gave up after `--timeout` with no row saved, though it signs 256 rows before it sends one, so it now goes on while the signer is at work.
And each batch was dated before it queued for the signer. With 32 batches and 0.12 s a signature, every order would have expired before it was sent, and again at each retry. A batch that has waited now asks for the height again. That second fault was found by reading, and no test has so many rows.

## The witnesses' keys

A witness's key was an HMAC under the authority's seed, so that [a lost one can be issued again](witnesses.md). A module does not give out its seed.

| option | verdict |
|---|---|
| Draw the keys, and keep them in the authority's record | A quorum of witnesses can vouch for old disks, so the record would hold what the module is there to keep off disks. |
| Draw them, and never issue one again | A change of the list needs a majority of the old one, so losing most witnesses could not be mended. |
| **Hash the authority's signature of the witness's name** | Chosen. Ed25519 is deterministic, and whoever can get that signature can already vouch as the authority. |

Key files go the same way, so a key can be moved into a module later. No released chain has witnesses, so nothing stored changes.
Some signers, such as threshold ones, draw their nonces at random. The command asks twice, and signs no list if the answers differ. Such an authority can have no witnesses, which is a limit that remains.
