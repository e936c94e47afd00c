# Bug 5070: `safe-to-stop` approved stopping a chain's only validator

**Who found it.** Two models' tests, of the public interfaces and of the runbook.

**How it showed.** With `KESTREL_REPLICAS` left from another chain, it said "its owner has no seat" of a running chain's only validator, and exited 0. It also approved a hand-over to a seat that had resigned, and on a quiet chain to one whose validators were dead.

**The causes.** Each took a missing fact for a yes.

- A client names its chain to a validator only once it has met that chain, and `Seats` does not name one. So "not among these seats" passed for "vacated". The other callers of `WithChainOf` all ask for the ledger's status first.
- Anything with a key passed for a validator, and so did a provider. That was found by reading.
- A seat that owes no vote looked alive.

**The fix.** It asks for the status first, so a validator of another chain refuses the call. It has `--chain`, which `KESTREL_CHAIN` sets, for replicas too. `Seats` says how many of each seat's validators are connected, a successor needs one, and `status --seats` calls a seat with none `unheard`.

| to know that a successor runs | verdict |
|---|---|
| Ask its validator | It may be another operator's, and every documented command would need a new flag. |
| Demand a vote within the last few blocks | A sound hand-over on a quiet chain would wait for ever. |
| **Ask the replica who is connected** | Chosen. The count was there, for the metrics. A validator that has hung can stay connected on a quiet chain, and is then found only at the next epoch. |

**Tests.** `TestSafeToStopApprovesNothingByAnotherChainOrOfAnotherNode` asks a real chain beside a mock of another, and `TestAValidatorMayStopOnlyIfItsTwinCanCarryOnOrItsSeatIsGone` has the successors.

**What it cost.** One more call. A hand-over is refused until the replicas have been upgraded.
