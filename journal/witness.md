# What a leaf and its witness hold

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
