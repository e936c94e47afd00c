# What exchanges still lack

- The wallet page opens no account by a fast exit. For a fee it tells the user to withdraw first, and does not do that itself.
- A payout asks no watcher for each row's verdict. No test covers the TypeScript payout's raising of tips.
- The load sends no payouts.
- The trial of a guest's stores is [a guess, and no bound](tags-accounts-and-calls.md#a-guest-that-stores-too-widely).
