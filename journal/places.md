# Replacing a replica's key

**The problem.** `init` threw the authority's key away. With one replica's credentials lost, restarting two others halted the chain for good: only two
were past their [gates](boot-gate.md), and the cold exit needs all five. A leaked key was trusted for ever, by replicas and by validators.

| option | what goes wrong |
|---|---|
| Change Raft's configuration. | It needs a commit, and the chain may be halted. |
| Certify a second key for the same replica. | Two processes then vote in one place. With the generations taken out, the simulation forks the log. |
| A list of revoked keys in each node's settings. | Every operator must act, and nothing says when it is safe to start the newcomer. |
| **The authority signs (place, generation, key), and the highest wins.** | Chosen. The newcomer is a replica that has lost its disk, for which the gate exists already. |

## What the first design missed

It had the gate's reports carry five numbers, and the newcomer wait for three of the other four, so that the old holder could never again find two partners.

| hole | how it goes wrong | rule |
|---|---|---|
| The fourth can lead. | It counts the old holder, itself, and one of the three, which answers *it* gladly. | Every message carries the roster, and that is read first. |
| Numbers can be forged. | A thief announces generation 2^32 - 1 of every place. | A roster holds signed certificates, of 102 bytes each. |
| A wiped replica meets the thief. | The warm exit took one report, so the thief could vouch for any log. | Every warm exit needs reports from a quorum, and a replacement discards those in hand. |
| Three reports are not enough. | They can be the thief's, that of one who never heard, and that of one who forgot. A second reader found this. | Only replicas that are past their gates count. |
| One generation is issued twice. | Two keys hold one place. | The keys' bytes break the tie. |

The newcomer needed no rule of its own: the cold exit hears all four, and the warm one commits an entry behind the roster on three disks.
Each rule has a script in `consensus/roster_test.go` that forks the log without it, or a test on real sockets. X.509 is now only TLS's wrapper, so a replica's key is an ordinary key file.

## A validator that first meets the thief

With an empty disk it cannot tell. Waiting for three replicas' heads would be safe, but would let whoever cuts three paths silence it, where today one path is enough.
So it believes the first head, which can cost it no bond, and takes that back when any true replica shows a higher generation. It stores no roster.

**A wrong guess.** It first threw away all its work at that moment. A drill showed it downloading its state and executing the epoch again in mid-game, for a sound key's
replacement. It now keeps the state and the execution that the other replicas' heads bear out.

Playing the thief found two more faults. A head with a block time of a thousand hours stopped the validator from ever dialling again, and one whose inbox contradicted its own root made it exit.

## Evidence

    go test ./internal/replica/consensus -run WithKeysReplaced -v -seeds 4000 -timeout 1h
    kestrel drill scenarios/rekey.toml

In the simulation, old holders never learn that they were replaced, and go on leading, voting and rebooting. No seed of 4,000 failed at three replicas, or at five, where 17,118 keys were replaced.

**The search is weak,** and the scripts are the better evidence. With no generations at all, the first storm broke only 5 of 60 seeds at three replicas and 4 at five, where it never forked
the log. With calm spells, and partitions that set the two holders against each other, it breaks 21 and 6.

## What is left

- A stolen key is trusted by each replica until that one hears of the next. Nothing undoes what a thief did before.
- The simulation's old holders are honest. Those that lie are tried only in scripts.
- Whoever has old keys for three places, and sits on the path of a replica that has lost its disk, can give it a false log.
- The authority cannot be replaced, since the genesis names it.
