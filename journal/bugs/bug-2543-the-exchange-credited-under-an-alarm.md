# Bug 2543: the example exchange credited made money under an alarm

**Found by** the tester of the clients, with `exchange-pays-under-alarm.sh`.

**How it showed.** A faulty guest made $5,000. The exchange credited a transfer of it, and paid that out of its ledger balance.

**Cause.** It never asked for alarms, and the documents told only depositors to.

**Fix.** It asks between reading of money in Kestrel and crediting it. That address's feed then waits, with any later payments on the ledger, until no alarm stands and its watcher is ready.

**Test.** `TestMoneyInKestrelIsCreditedOnlyOnceNoAlarmStands` failed before. The script passes.
