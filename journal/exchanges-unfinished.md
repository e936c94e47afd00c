# What exchanges still lack

- The wallet page opens no account by a fast exit. For a fee it tells the user to withdraw first, and does not do that itself.
- A payout asks no watcher for each row's verdict.
- The load sends no payouts.
