# Bug 2066: any amendment can cost two disputes

Open. The design review found it, and `new-terms-wait.sh` plays it. After a change of fee a withdrawal took 714 blocks, against 413 with no amendment.

**Cause.** The first epoch of new terms closes only once all before it are recorded.

The review's fix is to skip that wait if the guest and the game's constants stay. Heads, validators, the forecast and the checker all assume it, and mixing terms any further lets a lie win. It was not built.
`TestANewFeeCostsNoSecondDispute` shows it.
