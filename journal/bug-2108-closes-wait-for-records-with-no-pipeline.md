# Bug 2108: with no pipeline, closes can wait for a record

Open. The tester of the core found it, with `no-pipeline-waits.sh`. With `pipeline_ticks=0` and `record_epochs=2`, a withdrawal that was promised block 580 was paid in block 666.

**Cause.** `Validate` asks for enough `record_epochs` only on a pipelined chain, and the forecast does not count that wait.

The checks of a genesis may never get stricter, so the forecast must count it, and the commands refuse such constants. No fix was tried.
`TestNoValidConstantsMakeAnAgreedEpochWaitForARecord` shows the wait.
