# 5028: a limit of 0 on the price of room was no limit

**Found by** a model's test of the clients.

**How it showed.** `kestrel app room APP 5000 --max-room-fee 0` paid $50. In TypeScript, `maxRoomFee: 0n` also lifted the cap of $1 on a dry run's estimate.

**Cause.** Each client took 0 for "not given", and put the usual limit in its place.

**Fix.** The flag and TypeScript tell the two apart. A Go order has `NoRoomFee`, as it has `NoAccountFee`, and both clients store and read the 0.
The other limits were gone through: `--max-cost 0` is refused, and the rest take 0 as nothing.

**Tests.** `TestALimitOfZeroBuysNoRoom`, `TestAStoredLimitOfZeroOnRoomStaysZero` and `sdk/test/limits.test.js`.

**Cost.** None. The stored order has no new field.
