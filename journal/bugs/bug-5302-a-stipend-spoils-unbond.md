# Bug 5302: a defender that earns a stipend is often refused `unbond` (open)

**Who found it.** A model's test of `727021fe`, on real processes.

**How it shows.** It is told to "leave the amount out", which it has done. That was 8 tries of 25, at a round trip of 100 ms and with blocks of 400 ms. Nothing is sent.

**The cause.** `takeAll` turns "all" into the stake of that moment. `checkSeat` reads the seat again, and finds more.

**A fix to try.** Have `checkSeat` ask whether the whole stake was meant.

**The test.** `TestADefenderCanUnbond` is marked, and plays the script that first showed it.
