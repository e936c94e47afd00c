# Bug 1820: a hostile provider kept a continuous drill going for ever

**Seen.** A continuous scenario had `hostile = 1` and 15 s of load. It was still running after four minutes.

**Cause.** The run ends once no epoch is unpaid and the open one is empty. A hostile provider voids its quotes by withdrawing in every block. Each epoch was paid on time, so no deadline passed either.

**Fix.** On a continuous chain, hostile providers stop once every user has an answer.

**Test.** `scenarios/medley.toml` is that file. It now ends in under a minute.
