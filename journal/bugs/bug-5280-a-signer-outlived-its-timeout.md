# Bug 5280: a signer that timed out at a terminal was not ended

**Found by** a model's test on real processes.

**How it showed.** OpenSSL asked for a pass phrase, and got none in time. The command said that it was ended, but it went on reading the terminal, with the echo off.

**Cause.** At a terminal the signer has no process group of its own, so that it can ask for a PIN. Only its shell was killed.

**Fix.** The shell's descendants are found in `/proc`, and ended with it. The terminal's settings are then put back, and what was typed is dropped.
We did not give the signer its own group in the foreground. Ctrl-C would then miss the command, and commands that run side by side would take the terminal from each other.

**Test.** `TestASignerThatIsEndedAtATerminalLeavesNothingBehind`, in internal/access/signer.

**Cost.** None while the signer answers. A program that has left its parent, as an agent does, goes on.
