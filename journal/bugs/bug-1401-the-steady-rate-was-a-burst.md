# Bug 1401: the steady rate lasted for 158 s

**Seen.** With every seat agreeing, saving fell to 512 a block after 4.3 million withdrawals. `kestrel params` gave a steady rate of 19,848 a second.

**Cause.** That figure left out the guard, which lets 3,145,728 withdrawals go unrecorded. Each record names the next target at once, and that is recorded a window later. So the recorded state is up to two windows old.
The rules sustain 3,145,728 in 608 blocks, or **2,586 a second**, and fewer while a seat holds out. Beyond that, users wait for the next record, for up to 10 minutes. An order lasts for under three, so it may have to be signed again.

| option | a second | why not |
|---|---|---|
| name the target shortly before it can be recorded | under 5,200 | The rules would have to guess how long an upload takes. |
| keep each old state for a window, and record as often as one is uploaded | 10,000 with about six states | It changes what replicas keep and validators fetch, and the models with it. It is the way to go further. |
| a larger guard | in proportion | A wiped validator's budget has only 38 s to spare. |
| **state the true rate** | 2,586 | Chosen. One exodus passes the guard whole. |

The rates of the others are sums, and none was built. `steady_withdrawals_s` is now 2,586, and the old figure is `burst_withdrawals_s`.

**Tests.** `TestTheGuardSustainsWhatItHoldsInTwoWindows` plays the ledger for six windows: 2,586 a second never meet the guard, and 2,650 do. `TestANewChainsRecoveryAndExodus` pins both figures, where it pinned one.
