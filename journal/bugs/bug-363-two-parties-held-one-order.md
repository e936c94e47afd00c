# Bug 363: two parties held one order

**How it showed.** A tester of the clients found three cases, on real processes.

- A plain command joined the order of one with `--anew`. Both ended well, and neither deleted the order, so the next payment was not made.
- `bond` held the order of a running `bond 5`, with the same result.
- A plain retry joined a command with `--anew`, and was killed. The first deleted the order, and the next retry paid again.

**The cause.** A party's minutes say when its order may be deleted. But a command of another party could take the order up, and then had only a lock, which says nothing once it has gone.

**The fix** (`internal/ui/wallet/outsiders.go`). Such a guest leaves a file beside the order until its caller has been told, and the order stays while that is there. Parties that end together let go one at a time, so the last knows that it is the last.
A command for the usual amount takes up no order until it knows that the order is for its move.

**The tests** are `TestTwoPartiesThatEndTogetherDeleteTheirOrder`, `TestABondOfTheUsualAmountHoldsNoOrderForAnother` and `TestAnOrderStaysForARetryThatJoinedItFromAnotherPartyAndWasKilled`.

**What it cost.** The directory of orders is listed twice more for each move. `bond` meets the order of a command that spells its amount out only after its first call.
