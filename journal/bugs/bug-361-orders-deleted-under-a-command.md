# Bug 361: a job whose orders were deleted under it paid beside its retry

**How it showed.** A tester of the clients found it, on real processes. A job followed the signpost to another job's orders, and waited before it had made its own. The other job deleted that directory. A retry with the same `--reference` began a new one, and both paid.

**The cause.** The traces were looked at only as a command began. After that only the party's file kept two commands apart, and that went with the directory.

**The fix.** A command leaves its new order's trace, and then looks at the others again, before it signs. Without a reference, a retry that has ended leaves no trace. So such a command also makes no order once its party's file has gone.

**The test** is `TestAJobWhoseOrdersAreDeletedUnderItDoesNotPayBesideItsRetry`.

**What it cost.** The traces are listed twice. Two commands in a dead heat may both be refused, and so is one without a reference whose directory is deleted before it has an order. They have then sent nothing.
