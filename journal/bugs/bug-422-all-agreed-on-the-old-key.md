# Bug 422: `kestrel generations` succeeded while all agreed on the old key

**How it showed.** A tester who followed up another's lead found it, on real processes. A replica's key was being replaced, but a firewall kept the newcomer from its peers, and the old process ran on. The runbook's last step exited with 0, and all five still trusted the old key.

**The cause.** The command checked only that the replicas agree. Nothing told it what to expect.

**The fix.** It takes the new key's address, and fails unless that key holds a place. The runbook's step gives it.

**The test** is in `cmd/kestrel/certify_test.go`, where the command now fails for a key that nobody has heard of.

**What it cost.** Nothing. Without an address the command is as it was.
