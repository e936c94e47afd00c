# Bug 2108: with no pipeline, closes can wait for a record

Partly fixed. The tester of the core found it, with `no-pipeline-waits.sh`. With `pipeline_ticks=0` and `record_epochs=2`, a withdrawal that was promised block 580 was paid in block 666.

**Cause.** `Validate` asks for enough `record_epochs` only on a pipelined chain, and the forecast did not count that wait.

**Fix.** In every edition the forecast now counts that wait in `expected` and `latest`, and names it. It expects no time once the record is late. `TestAForecastCountsTheWaitForARecord` shows that, and the script exits 0.

**Open.** The close still waits for up to a window. More unrecorded epochs would lengthen a validator's recovery, and an earlier record would drop a state that one may be fetching. Refusing such constants would break programs that use them.
`TestNoValidConstantsMakeAnAgreedEpochWaitForARecord` shows the wait.
