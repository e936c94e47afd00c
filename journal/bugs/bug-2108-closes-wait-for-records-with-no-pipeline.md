# Bug 2108: with no pipeline, closes can wait for a record

The tester of the core found it, with `no-pipeline-waits.sh`. With `pipeline_ticks=0` and `record_epochs=2`, a withdrawal that was promised block 580 was paid in block 666.

**Cause.** `Validate` asks for enough `record_epochs` only on a pipelined chain, and the forecast did not count that wait.

**Fix.** In every edition the forecast now counts that wait in `expected` and `latest`, and names it. It expects no time once the record is late. `TestAForecastCountsTheWaitForARecord` shows that, and the script exits 0.

From edition 4 the close does not wait. Such a chain may have as many unrecorded epochs as close in two windows, and 64 more. `TestNoValidConstantsMakeAnAgreedEpochWaitForARecord` shows it.
An earlier record would drop a state that a validator may be fetching, and refusing such constants would break programs that use them.

**Cost.** With a window of 300 and `record_epochs` of 2, a wiped validator may replay 364 epochs in place of 4. The default chain allows 512, the guard bounds what they hold, and the check of the absence budget counts them.
With no pipeline, a window of over 4,064 closes is refused.
