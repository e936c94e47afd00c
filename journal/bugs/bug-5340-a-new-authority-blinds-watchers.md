# Bug 5340: certificates that are reissued by the runbook cut off every watcher and provider (open)

**Who found it.** A model's test of `727021fe`, on real processes.

**How it shows.** After the fifth replica has its new certificate, they fail with "certificate signed by unknown authority" until they are restarted. Deposits that name such a watcher are refused.

**The cause.** `ca.pem` is read once, at the start. By reading, the removal of a leaked authority has no effect on a running node either.

**A fix to try.** Read the file again for each new connection.

**The test.** `TestWatchersFollowAReissueOfTheCertificates` is marked, and plays the script that first showed it.
