# Bug 1106: a proposal's file was read loosely

A field that the command did not know was skipped. So a misspelt one was left out of what the members signed, and a misspelt `terms` made the file a cancellation. Both are now refused.

The file is passed around by people, and one that Windows had saved with a byte order mark was not read. It now goes through `textfile`, as settings and keys do.
`--signature` takes hexadecimal that is broken into lines, and `--stipend` with no defender is refused.
