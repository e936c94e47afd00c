# Bug 1700: liars who joined a chain lost the true game

Fixed. It was in `kestrel attack`, and cost only a test its lies.

In the outside check's chain `large`, with seed 3994, the liars of `filling` made no claim. That theme fills the disks, so the fear was that a filling disk keeps game moves out.

## It was not the disk

The guard is asked in one place, the public port's intake, and passes every game move there. Claims, splits, proofs and parts come by the seats' port, which never asks it. It also passes a free rekey and a stake of a whole bond.
Played again, the chain failed alike. The first attacked epoch closed about 18 s before any disk was filled. The liars were connected and had bonds, and their record holds no answer.

## The cause

An attacker that joins starts from the recorded epoch, and works out each game's id from the serial of the true claim before it. For the recorded epoch it took the first claim with the true span.
But a claim on a false parent can have that span too. An earlier theme's liars had made two in epoch 23, just before the honest one. So the new liars waited for a game that was gone, and never found another. They still signed, which hid it.

It now takes the claim of the seat that the ledger names as the winner. `TestLiarsWhoJoinBuildOnTheClaimThatWonTheRecordedEpoch` failed before.
With the same seed, four such claims then came before the true one. The liars made all four of theirs, and the truth lost 2 ticks while the disks filled.

Validators were never exposed, since a replica follows their backing from the confirmed state.
