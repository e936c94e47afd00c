# What a leaf and its witness hold

> These choices stand. The limit on a proof was 64 KiB when this was written, and is now 40 KiB.

**Problem.** One true step that the judge cannot verify loses the game, and one false step that it
accepts does too. So the rules must leave no choice anywhere, and a prover must be able to build a
witness without knowing how the judge works.

**A jump to a bad address.** An effect should fit 16 bytes, so that two can later share a chunk. That
leaves 32 bits for the pc, but `jalr` can compute any 64-bit target.

- Truncating the target would send a wild jump somewhere valid.
- Moving to a reserved "bad" pc and halting there adds a state, and loses the address of the culprit.
- *Chosen:* the jump itself halts and changes nothing, as a bad load does. A pc is then always code, or
  the address just past it, and halting needs no flag.

**Which words a witness opens.**

- Letting the prover open whatever it likes is simplest, but then a liar can pad every proof to 64 KiB,
  and moves must have no padding.
- Opening only words that the frame has not written is smallest, but the prover must then repeat the
  judge's decoding exactly.
- *Chosen:* all the registers (256 bytes, where a path to one costs 128), and a set of chunks given by
  one short function, `Witness.Needs`, which looks only at the opcode and the address. The prover and
  the judge both call it, and the judge refuses any other set. A leaf has exactly one witness.

**Opening the base.** The base is a chain of up to 32 spans. Only the last link before the frame is
opened: the hash before it is given bare, since the chain's last hash already binds it.

**Size.** The largest witness that the judge accepts is 38,898 bytes (`trace.MaxWitnessSize`), against a
limit of 64 KiB for a proof. A test builds it.

**What testing found.** Putting every leaf of short programs to the judge found one bug at once, in the
history: asked for the root of memory it gave zeros, so no seal of a frame without stores could be proved.
That is most seals of a real epoch, and a liar who chose one could not have been refuted.

To see whether the tests can fail, 23 faults were planted in the judge and the witness by hand. Twenty
were caught. One showed that no program jumped further than 4 KiB, and is now caught too. The other two
change no verdict: a check that repeats another, and the unused chunk shown for a load from x0, which halts.
