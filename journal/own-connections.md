# Ten thousand connections a second

**The question.** Do five replicas of 8 cores hold 10,000 withdrawals a second when every user has a connection of their own?

One machine of 32 cores cannot tell. The replicas alone would have 40, the users' side of 10,000 handshakes a second needs about ten more, and loopback has no packets to speak of.
The smallest cluster that answers it is five machines of 8 cores, one for a validator, and enough for the load that none has over 20,000 open files.
