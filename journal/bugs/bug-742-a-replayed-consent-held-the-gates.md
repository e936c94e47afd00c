# Bug 742: a replayed consent held up a recovery

**How it showed.** By reading, and then in the simulated world. A consent is no secret, and the public port takes it from anyone. A gate kept only the last one, and began a new round for each.
So if one replica restarted and the authority signed again, the first consent could be sent to the other four, and it displaced the second. Copies of the right one threw away each round in which they came.
The ledger stayed down, and nothing was lost. It takes someone who has seen a consent, such as the thief of a replaced key to whom the command was pointed.

**The fix.** A gate keeps every consent for its boot, and ignores a copy. Only the authority can add to that list. Each still fits only the boots and the log that it names, so keeping more allows nothing new.
To remember only which had been seen would not do: an old one could still come once, and the command's retry signs the very same bytes.

**The test** is `TestConsentsThatAreSentAgainDoNotHoldUpARecovery`. Both of its cases failed before.
