# Bug 1121: a refill for fees was counted twice

We killed `kestrel transfer ... 9.89 --fee-from-kestrel`, from an account with $10, while it waited for its refill of $0.11.

- It said "this run sent nothing", though it had sent the refill.
- The same command then refused: the watcher's balance already lacked the $0.11, and the command took it off again.
- `withdraw 10 --fee-from-kestrel` was refused, though that withdrawal is free. The advice was to "withdraw all", even to someone who had typed that.
- Of three such commands at once, one lost the race for the free withdrawal, and told its user to wait for the next period.

The command and the client each had half of the decision. `PlanRefill` now says how much, whether one is under way, and whether the move can do without. `CoverFees` plans once more after a refusal. No money was lost in any of these.
`TestAFeeFromKestrelIsCountedOnce` covers the second and third. TypeScript's `coverFees` checks no balance, so it has only the last, and calling it again is safe.

Commands that run at once still share one refill. If each opens an account, all but one may be refused as `no_funds`, and must be run again.
