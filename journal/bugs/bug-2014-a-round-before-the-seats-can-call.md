# Bug 2014: a restarted replica counts a round before the seats can have dialled it

**Found by** the design review, by reading.

**How it showed.** Five ports that had just started, and that no seat had dialled, made a tick in their second block. A seat's call to a machine that is down fails after up to 4 s, and is repeated 1 s later. So each restart of a majority could charge an honest validator two ticks in which it was online.

**Cause.** A round's clock ran from the first call that the replica heard.

**Fix.** No round counts before the replica's first live head, since until then it may admit the wrong keys. For three blocks after that, and at most 6 s, a round counts only if every seat has finished its turn.

The review suggested setting `RollCall`. That flag also overrides the probes, so a round that they void would have counted. The sweep has a field of its own instead.

**A wrong first try** did the same at the founding, and a fault test that disputes block 1 lost a second tick. We left the test alone. A replica whose first head is block 0 has kept no seat from a game, so it does not wait. The port's own tests now begin at block 0, and not 1, for that reason.

We did not apply the wait to each new seat or key. Liars could then stop every tick by changing keys in turn.

**Cost.** One replica's restart costs nothing. A majority's costs about three blocks, and only if some seat is silent.

**Test.** `TestReplicasThatHaveJustStartedMakeNoTickUntilASeatCouldHaveCalled`.
