# Bug 1500: tests filled the lobbies too soon

**Seen.** On ten cores with a load of about 90, `TestABadgeThatComesAfterABareSYNStillReachesItsLobby` failed 15 times in 240. Either the seat found no room, or a stranger found some.
`TestANewPlayingKeyTakesTheLobbyFromAThief` failed 4 times in 300, and `TestAnOverheardBadgeIsSoonOfNoUse` once.

**Wrong guesses.** That the seat's own calls filled its lobby first, and that the salt changed in mid-call.

**Causes.** Both are the tests', which stop the port judging knocks. The length of each queue at a failure showed them.

1. The port gives the kernel its program only once it has opened every lobby. Until then the kernel spreads calls over all listeners. In three failed runs, strangers sat in about a dozen lobbies or more,
   and 1, 2 and 4 of them at the cookie listener. A port that judges has emptied those after 17 turns each, and the gap occurs only at its start. In the test they stayed, and a full cookie listener answers no SYN.
2. Each listener's goroutine takes one call before it waits for its turn. When it woke late, it took that from a full queue, and left a place.

**Fix.** The tests wait until the kernel has its program. The first one also waits until the port has taken its call, and until it has cut the queue. Its seat no longer calls before the flood.
The helper `fill` fills each queue a second time. No assertion or limit changed, and nor did the product.

**After.** Under a like load, the first passed 720 times in 720, and the second 350 in 350.
