# A seat's owner, and its playing key

**The problem.** One key held a seat's stake and played for it, so a validator could change its key only by leaving. In a test on real processes, squatters took the 198 empty
seats, and then that one too for a tip of 5 cents. A lie won. They had their stakes back a block later, and had spent $205.

## Who a seat is

The obvious design has the port admit playing keys, and the ledger find a seat by one. That needs the keys to be distinct, and each answer to that brought another problem:

| option | what is wrong with it |
|---|---|
| Refuse a key that another seat has. | A liar sees the honest validator's next key on its way, and names it first. |
| Have the new key sign the move too. | That works, but costs a second signature and an index. A move taken under the old key is also void if the key changes before its block. |
| **A knock names the owner, and proves the playing key.** | The validator needs one more setting. |

We chose the last. The ledger stores the playing key and never looks one up. Game moves carry the owner's name, so the lane, the game and the checker did not change. Turns, credit,
shares and the limit on new connections were already kept by seat, so a new key in every block earns nothing. It only resets that seat's own connections.

## A rekey in a stuffed lane

A thief with the playing key wants the owner's move kept out, and an owner from the genesis has no money to bid with. Letting every rekey go first would sell 199 of the users' 512 slots
in each block for a cent each. So a seat's first in an epoch is free and goes first, and later ones bid.

We had said that a stolen key loses "the bond". It can lose every free bond in the seat, up to the quota in each epoch. So stake one, and keep a spare in the owner's account.

## How unbonded money is paid

A second move to collect it would be one more thing to forget, so the block that ends the wait pays it. A queue with an entry for each unstake was the first idea, but 200 seats that take out a little in every block would
leave 60 million entries. So an account has one sum, and adding to it starts the wait again. There is then at most one for each seat, and one for each bond that waits or was lately burnt. Each block passes over them all, which is 10,000 for $1B.

A stake takes from that sum first. The money never reaches a balance early, so squatting is no cheaper, and an operator who unbonds by mistake can go back at once.

## What is left

Squatting is dearer, and still possible. Holding 199 seats for an hour ties up $19.9M for a week, which is $38,000 at 10% a year. Against an escrow of $1B that is little, so the honest validator must still have its seat before the attack.
Rent would charge the honest seat too, whose defence is unpaid. Letting a larger stake put out a smaller would let the richer side put out the honest one.

**On real processes,** an owner with no money had its rekey saved in the block after its validator was killed in a game, though stuffers that tipped 5 cents filled that block. The validator came back
with the new key, and the best lie reached 5 of 70 ticks.
