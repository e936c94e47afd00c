# Telling users what Kestrel made of a move

**The problem.** The ledger saves a transfer without knowing the sender's balance in Kestrel. An overdrawn one said
"Saved" and never arrived, and nothing could look it up. Only someone who executes the inbox knows.

**Where the verdict comes from.** Three ways were weighed, on paper; only the last was built.

- *From the history that a validator computes anyway.* It costs no second execution, but the history works in
  batches and shows memory only at checkpoints, and strangers' questions would reach into the defence.
- *Executing the epoch so far for each question.* It is right for any guest, and costs up to 2^32 steps a question.
- *A second interpreter that stops when the guest asks for a message that has not come* (`machine.Live`). It hashes
  nothing: 7 ns a step against 32 for the history ([upper-registers](upper-registers.md)), once, however many ask.

The last needs a rule for guests: finish a message before reading the next. Otherwise a watcher would report a byte
left from an older epoch. `kestrel init` tries the guest on the same interpreter, and so checks that rule on five messages.

**It must not slow the defence.** A validator with a key runs it only once somebody has asked, on one goroutine, and
looks every 2^20 steps whether the defence has anything to compute. So users should ask a watcher without a key. The
cost to a defence under a flood of questions has not been measured.

**Old verdicts are in no state,** since the guest overwrites its table. Watchers copy it to a file at each confirmation,
in sections that carry their own digests, so that a damaged file is missing and never wrong. A watcher that lacks one
executes the chain again from the genesis. That is slow on an old chain, but it needs no peer to be believed.
