# Bug 2039: empty and odd arguments were read as something else

**Found by** the tester of the clients and connectors. We then read the arguments of the users' commands.

| typed | was read as | now |
|---|---|---|
| `status "" --wait`, or `--wait` with no move | the chain, with exit 0 | refused |
| `status ID --mine` | the id alone | refused |
| a whole number with leading zeros, in any command | octal | decimal; `0x` still works. A call also shows its numbers |
| `verify --roster ""` | no check of the era or the keys | refused |
| `--orders-dir ""`, and `--order ""` or `--out ""` of `receipt` and `payout` | the default | refused |
| `--chain` or `--after` of 64 zeros | left out | refused |

**Cause.** A zero value stood for "left out", and the parser reads numbers in base 0.

An empty `--watchers`, `--providers` or `--ca` still clears its variable. An empty `feed --after` is the API's empty cursor, and an empty `--hex` or `--text` is no data.

**Test.** `TestNoEmptyOrOddArgumentIsReadAsSomethingElse` failed in each of its cases before.

**TypeScript.** The encoder took a missing field, null or '' for 0, and a limit of NaN was no limit. `sdk/src/arguments.ts` checks each request against its schema, and each limit (`sdk/test/arguments.test.js`).
