# Bug 613: files with a byte order mark were refused without the cause

**How it showed.** Settings, a key and `ca.pem` that a Windows editor had saved were "not a key file", or held "no certificate in PEM". PowerShell's `>` writes UTF-16, and the runbook saves a certificate that way.

**The fix.** Package `textfile` decodes by the mark, with one call of `x/text`. Settings, keys, replicas' certificates, TLS files, `genesis.json`, constants and scenarios are all read through it. Nothing is guessed about a file that has no mark.
Lists in flags and variables may have spaces after their commas, and a comma at the end. An empty item in the middle stays, since peers and seats' ports are listed in order.

**The tests** are `TestFilesAreReadAsWindowsSavesThem` and `TestListsMayHaveSpacesAndALastComma`.

**Other forms.** We saved each of eight kinds of file again in 10 to 43 ways. All take marks, UTF-16, Windows line ends and a missing last newline. Lone carriage returns, code fences and wrong types are refused, and in TOML with their line.
An empty file of constants is taken to change none. That search also found [bug 640](bug-640-an-empty-path.md).

**Arguments** come from such files too. An amount, an address or an id is trimmed of spaces, a carriage return and the mark. A reference is not, since two texts must never become one payment. A key file that holds an address is told so. The test is `TestArgumentsAndKeysAreReadAsPeopleSaveThem`.
