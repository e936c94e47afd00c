# Bug 724: Follow tried for ever behind a gateway that refused it

[Bug 611](bug-611-calls-that-could-never-succeed.md) was fixed in the loop of ordinary calls, and `Follow` has a loop of its own. Behind a gateway that answered 401 or 404, or at replicas of another chain, it yielded nothing and never ended.

Both loops now share the list of addresses that have refused. A stream may last for months, so its list is emptied by every message. A provider starts its session again after the error, and now shows the cause.
The TypeScript client has no `follow`.

**The tests.** `TestFollowEndsWhenEveryAddressTurnsItAway` and `TestFollowEndsOnlyWhenEveryAddressIsOfAnotherChainAtOnce` failed before.
