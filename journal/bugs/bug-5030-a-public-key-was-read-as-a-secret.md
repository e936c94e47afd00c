# Bug 5030: `key show` took a public key for a secret

**Found by** a model's test on real processes.

**How it showed.** With a signer command set, `key show` read a public key in hexadecimal as a secret, after advising `chmod 600`. Someone who knew the public key took $499 from the address that it printed.

**Cause.** Only the commands that sign refused a secret beside a signer command. `balance`, `feed`, `status` and `receipt` read the file as `key show` did.

**Fix.** The check is in `signer.Read`, through which every command reads a key. `client.ReadKey` refuses digits in a file named `.pub`. It advises `chmod` only for a file that has a secret's form, and says that it takes it for one.

**What is left.** With no signer command and another name, nothing tells the two apart: both are 32 bytes, and half of all secrets are points of the curve. Stored keys have no mark, and must open.

**Test.** `TestAPublicKeyIsNotTakenForASecret`, in cmd/kestrel.

**Cost.** To show a secret key's address, unset `KESTREL_SIGNER_COMMAND`. A secret in a file named `.pub` must be renamed.
