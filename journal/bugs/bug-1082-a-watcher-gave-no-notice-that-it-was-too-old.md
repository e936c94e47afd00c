# Bug 1082: a watcher gave no notice that it was too old

A validator reads announced terms, and raises an alarm if it lacks their `rules`. A watcher did not read them at all, and a provider dropped the error.
So their operators had a week's notice and heard nothing. At the switch the watcher would stop giving balances and alarms.

Both now read the terms, log the rules that they need, and set `kestrel_watcher_too_old`, on which `WatcherTooOld` fires.
`TestAValidatorAndAWatcherThatAreTooOldSaySoAndWaitForTheirUpgrade` waited in vain for the watcher's line before.
