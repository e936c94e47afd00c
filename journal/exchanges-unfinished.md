# What exchanges still lack

- The wallet page sends no tag, opens no account by a transfer, and takes no fee from Kestrel. A payout's rows have no tag.
- A payout asks no watcher for each row's verdict. No test covers the TypeScript payout's raising of tips.
- Neither the load nor the outside check sends payouts, tags, data or openings. `SubmitBatch` and `Attest` were never flooded.
- The trial of a guest's stores is [a guess, and no bound](tags-accounts-and-calls.md#a-guest-that-stores-too-widely).
