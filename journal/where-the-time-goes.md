# Where the time goes

## The question

Do 200 real validators in three sites vote within half a second of a block, and what holds up the last of them? One machine cannot say. Its drills use stand-ins that share one execution, since 200 validators with 3 million accounts each do not fit on 32 cores, and they would all compute in the same instant.
