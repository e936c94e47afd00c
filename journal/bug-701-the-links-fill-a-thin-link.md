# Bug 701: the replicas' links keep a wiped replica out, behind a link of 1 Mbit/s

**It is open, and `1bacc1fe` did not have it.** No answer is wrong. The replica stays out of service, and so counts as one of the two that may be lost.

**How it showed.** `tools/peerfaults/thin-link` failed in the long suite, and in each of three more runs. After 45 s the wiped replica had no open gate, or no leader that it heard steadily.

**What we know.** The link was nearly full before the links came. Its queue holds half a second, and now drops about a fifth of its packets. Each figure is from one run.

| build | |
|---|---|
| `1bacc1fe` | sound after 17 s, and then receives 890 kbit/s of 1,000 |
| with the links | not sound after 45 s. It sends each peer about 9 KB a second |
| the same, with the links never started | sound after 14 s, and 902 kbit/s |
| with an unchanged head repeated once a second, and not every 50 ms | not sound |
| and with pulses five times as rare, and a second between dials | not sound |

So the links are the cause, and our guess that heads and pulses were was wrong, or not the whole of it. We have not tried the links without BBR, or without their fetching of parts from all peers at once, nor found what takes the 900 kbit/s without them.

**The test.** `TestAWipedReplicaBehindALinkOfOneMegabitIsSoonSound` is marked. It runs the script, which is unchanged.
