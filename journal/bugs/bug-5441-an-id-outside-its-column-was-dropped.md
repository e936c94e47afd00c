# Bug 5441: an id outside its column was dropped from the results, and its row was paid again

**Found by** a model's test on real processes.

**How it showed.** Two files of results were joined, after a spreadsheet had saved one with semicolons. A key on another machine paid that one's row again, erased its id, and exited 0.

**Cause.** A line counted as read if its quotation marks paired up. If its cell under `id` was empty, it was taken for a row that had never been saved.

**Fix.** A line cannot be read if it has no address under `to`, or if its only id is outside the columns `id`, `reference`, `tag` and `why`. Its ids then stop the run, unless this key's record has them for the file's rows. An address in capitals is now matched too.

**Test.** `TestAnIDOutsideItsColumnIsNotPassedOver`, in internal/ui/wallet.

**Cost.** A hash in a column of the user's own, in a line with no id, stops the run until it is taken out.
