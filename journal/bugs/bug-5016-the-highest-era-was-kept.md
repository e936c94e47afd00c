# 5016: a running Go client refused every receipt once the era had gone down

**Found by** a model's test of the clients.

**How it showed.** Disks from before a `recover` were put back with no flag. The example exchange could not confirm that an order had expired, so its customer stayed debited until a restart.

**Cause.** The client kept the highest era that it had seen, and refused a receipt of any lower.

**Fix.** It keeps none. A receipt is held against the era of the status that the same call has just read, as in TypeScript.

**Test.** `TestARunningClientTakesReceiptsOnceTheEraHasGoneDown`.

**Cost.** A replica that lies about the era in that one status can pass off an older receipt. Replicas that lie are not defended against.
