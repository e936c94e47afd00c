# Bug 5444: a title with an accent, as Excel saves it, could not be acknowledged

**Found by** a model's test on real processes.

**How it showed.** A file in Windows-1252 had the title "Gehälter März". It was refused, and refused again with the very `--ignore-title` that the refusal printed.

**Cause.** The title kept its bytes, and the parser of flags puts U+FFFD for each that is not UTF-8.

**Fix.** Such a byte is written as `<e4>`, in the refusal and in the flag. With U+FFFD in the title too, the flag for "Amounts in £" would have passed "Amounts in €". Guessing the code page could show the wrong sign.

**Test.** `TestATitleThatIsNotUTF8CanBeAcknowledged`, in internal/ui/sheet.

**Cost.** The refusal shows such a title less plainly than the spreadsheet does.
