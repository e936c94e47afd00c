# Wallets that wait, in held calls

**The problem.** `AwaitWithdrawal` asked each second. With an address and a connection for each wallet, 10,000 worked, and at 20,000 the p99 of a poll was 10 s, since five replicas have 20,480 places in all.
Beside a holdout a withdrawal waits for ten minutes, and a few blocks then pay tens of thousands. The target was 50,000 wallets, each told within 0.5 s of the block.

**The choice.** [`FollowWithdrawal`](../docs/api/wait.md) is a stream. The port keeps it in [a parking of its own](../internal/sys/daemon/holding.go), and the replica wakes it with its [cohort](../internal/replica/query/cohorts.go).
