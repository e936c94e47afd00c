# Bug 1104: an agreement could make a block too long for the log

The pool fills a block up to 1 KiB below the log's limit, and the leader then adds the agreement, with 68 bytes for each seat. Such a block cannot be proposed.
It takes a chain with nearly the most `block_moves` that a replica allows, and long moves. `FitsLog` allowed for the seats, but counts each move as a short one. And the rules never asked it about an amendment.

The pool now leaves room for the largest agreement, which is 272 KiB of 16 MiB. So `FitsLog` reads only constants that cannot be amended, and the command no longer asks it.

`TestABlockOfTheLongestMovesFitsTheLog` now adds that agreement to each block's size. It found 17,055,168 bytes before, against a limit of 16,777,216.
