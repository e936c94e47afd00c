# Bug 613: files with a byte order mark were refused without the cause

**How it showed.** Settings, a key and `ca.pem` that a Windows editor had saved were "not a key file", or held "no certificate in PEM". PowerShell's `>` writes UTF-16, and the runbook saves a certificate that way.

**The fix.** Package `textfile` decodes by the mark, with one call of `x/text`. Settings, keys, replicas' certificates, TLS files, `genesis.json`, constants and scenarios are all read through it. Nothing is guessed about a file that has no mark.
Lists in flags and variables may have spaces after their commas, and a comma at the end. An empty item in the middle stays, since peers and seats' ports are listed in order.

**The tests** are `TestFilesAreReadAsWindowsSavesThem` and `TestListsMayHaveSpacesAndALastComma`.
