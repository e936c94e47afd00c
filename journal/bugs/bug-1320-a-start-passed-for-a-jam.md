# Bug 1320: each start passed for a jam

**How it showed.** `tools/repro/flooded-link.sh forged` allows no jam, and every replica counted one. One run had 8 to 30. The forger had no part in either.

**The causes.**

- A peer whose card has not been read counts as lost. So each start counted a jam, which fires an alert, and warned of a flood. That warning also silenced a true one for a minute.
- A replica gives its card at once, but asks for cards only when its boot gate has heard from its peers. Until then it echoes nothing. A peer that was quicker took those probes for losses.
  Ten of them slow its clock for 2 s, and more make it back off for over 6 s. Jams are counted five times a second, which fits the 8 and the 30. We had no logs of that run.

**The fix.** A card says whose cards its giver has read, and a replica that reads a new key tells its owner to ask again. Earlier probes are then forgotten.
No jam is counted or logged until cards have been swapped with a majority. The clock stands meanwhile, as before, and a replica that stays so is still not ready.

| option | why not |
|---|---|
| Have the script subtract the jams at its start | The false alert would stay. |
| Count nothing in the first seconds | Replicas start minutes apart. |
| Forget all that came before the first echo | It guesses what the peer can state, and a flood looks the same. |

**The tests** are `TestProbesThatCameBeforeThePeerHadOurCardAreNoJam` and the unchanged script, which `.ci/long` now runs.
