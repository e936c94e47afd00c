# 5482: the commands published a key that lacked a digit

**Found by** a model's test of the fix of bug 5033.

**How it showed.** `transfer --tag` with 63 of the key's 64 digits put them on the ledger, which leaves 16 guesses. TypeScript signed a call whose data had the whole key after its first word.

**Cause.** Only the page looked for pieces. TypeScript tried only each run of 64 digits from the start of a field.

**Fix.** The commands and both clients refuse 32 digits of the key in a row, anywhere in an argument, a tag or a call's text. One wrong digit always leaves such a run. TypeScript finds them in a call's bytes too.

**Test.** `TestNoTagIsSignedThatHoldsHalfOfItsSecretKey`, and `sdk/test/arguments.test.js`.

**Cost.** A made-up key that is mostly zeros cannot sign in TypeScript for data that has 16 zero bytes in a row. Where only an address is known, as with a remote signer or `dryRun`, still only a whole key is found.
