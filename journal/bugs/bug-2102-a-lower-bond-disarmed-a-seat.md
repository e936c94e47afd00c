# Bug 2102: a lower bond disarmed a seat

**Found by** the tester of the core, with `lower-bond.sh`. After the bond fell, an owner took out his surplus. A game of the old terms was pending, his seat was asked for no move in it, and a lie won.

**Cause.** The work list called a seat leaving by the old bond alone. And nothing stopped an unstake that left it unable to claim in that game.

**Fix.** A seat is asked for moves unless it lacks both bonds. With only that, the script exits 0. But the seat may have to claim too, so the pool refuses such an unstake as `locked` until the old games end. The script now stops at that refusal, with exit 2.

**Cost.** A surplus waits for up to one dispute. An owner who gives up the seat does not wait.

**Test.** `TestALowerBondDisarmsNoSeatWhileTheOldOneIsPlayed`.
