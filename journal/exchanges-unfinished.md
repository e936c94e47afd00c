# What exchanges still lack

Built: kestrel payout, SubmitBatch, Lookup, receipts (Attest, receipt, verify, package receipt, docs/receipts.md), feed --follow/--csv, FollowFeed/followFeed, withdraw all.

Not done:
- Clients say "expired" on one replica's word. First let a replica gather its peers' Attest over the peers' mux (replica.go join), or clients with one address break. Then change Deliver/SendOrder, TS deliver/sell, wallet.resume, and the fakes that say expired.
- Tags, opening a recipient's account, fees out of Kestrel, calls: need an amendment.
- payout asks no watcher for each row's verdict; the outside check has no payout user; SubmitBatch was never flooded.
- Bug 790 (a payout outbid itself) is fixed; no test covers the TypeScript payout's raising of tips.
