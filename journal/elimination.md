# Confirming by elimination

> The rule is still in force. The figures are from plain bisection, and from a defender that could answer in advance. [Wide splits](wide-splits.md) replaced both.
> T is the window of 300 ticks, and D is the dispute bound.

**The problem.** By time alone, the true claim waits until its weakest path has T ticks, so every tick in
which an honest move was due is added to the wait, even when each lie was disproved minutes ago.

**The rule.** Once entry has closed, the only claim that is not refuted is confirmed. It needs no new
assumption: the true claim is in the game by then, and no proof can refute it. The simulator checks on every
block that the true claim is never refuted, and that the rule fires when it should and at no other time.

**What it gains.** Blocks from the close to the payout, at the reference constants, against a defender that
answers in the next block. The floor is 302. A *wary* defender also sends the answers that one move of a liar
would make due; `kestrel validator` went further still ([advance.md](old/advance.md)). "By time" adds the ticks that the winner still lacked.

| attack | by time | with elimination | wary, by time | wary, with elimination |
|---|---|---|---|---|
| no lie | 302 | 302 | 302 | 302 |
| 1 lie, played out | 334 | 302 | 312 | 302 |
| 1 lie, a block behind | 334 | 302 | 302 | 302 |
| 30 lies, played out | 334 | 302 | 312 | 302 |
| 30 lies, both budgets spent | 530 | 302 | 522 | 302 |
| 1 lie, never bisected | 303 | 303 | 302 | 302 |
| 1 lie, left above its leaf | 334 | 334 | 312 | 312 |
| 30 played out and 1 left | 334 | 334 | 312 | 312 |
| the same, both budgets spent | 530 | 530 | 522 | 522 |
| 1 eager lie, left above its leaf | 318 | 318 | 318 | 318 |
| 1 eager lie, entered late | 318 | 318 | 318 | 317 |

    go test ./internal/lab/sim -run Elimination -v

The column "by time" is a sum, which was checked once against a build with the rule taken out, and agreed. Of 5,000 random
small games (`kestrel sim --games 5000`), 1,406 epochs ended by elimination, 8.8 ticks early on average.

**Against whom it gains nothing.**

- *One liar who walks away.* A claim is refuted only if its owner bisects all the way down to the false
  leaf, and nobody else can do that for it. Stopping one move short costs the liar nothing, since the bond is
  lost either way. One such claim among any number restores the whole wait, so the rule does not lower D.
- *A liar who enters late,* and is refuted only when the true claim has its T ticks anyway.
- *Full blocks.* Entry closes by ticks, so each full block is still a block of waiting.

So it helps against lies that are played out, and against mistakes, such as a validator with a bug. It helps
most when they come with censorship or a crash, which it hides entirely. It is kept because it is eight lines
of the rules and cannot lengthen a wait. No promise rests on it.

**In a flood.** With the real ledger, pool and attacker, the truth beats 2,400 lies in 388 blocks with or
without the rule, since all but the window is full blocks. With the defender away for 100 blocks it is 386 with the
rule and 483 without, and 442 either way if the liars walk off part-way down. The figures without it are from a
build with the rule taken out.

    KESTREL_LONG=1 go test ./internal/lab/attack -run ReferenceConstants -v

**Rejected,** on paper:

- *Also eliminating a claim that lags T ticks behind.* A lie could then win with a low total, so the highest
  false total would stop saying how close a lie came.
- *Closing entry by blocks rather than ticks.* It would hide full blocks inside the window, but the budgets are
  in ticks: full blocks could then keep the true claim out.
- *Pacing honest moves so that blocks stay short of full.* Each tick won that way is a tick for the lies too.
