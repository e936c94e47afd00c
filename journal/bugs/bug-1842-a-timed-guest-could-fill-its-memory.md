# Bug 1842: a guest that was truly timed could still outlast a recovery

**Seen.** `--timed-guest` stated only how often a call stores and loads. One store in 400 steps still fills all 256 MiB within hours.
The estimate of a recovery allows for full tables and 1 MiB more, but 91 MiB lie outside them. So a founder whose statement was true could have a state that no wiped validator downloads within its budget.
The statement also said nothing of deposits, transfers and withdrawals, which the machine does not meter either.

**Fix.** [The statement](../../docs/raw-guests.md#for-real-money) now covers every message, and allows the guest 16 MiB of its own outside `scratch`. That adds 15 s to a recovery.
Nothing enforces it, as nothing enforces the rest.

**Test.** `TestAValidatorRecoversInTimeFromAllThatATimedGuestMayKeep` reads the limit from the guide, and puts it to the estimate. With the old guide it finds 332 s, of a budget of 240. No such recovery was played.
