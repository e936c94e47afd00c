# Stored data: freeze it, and migrate nothing

[Pinning the editions](pinning-the-editions.md) adds transcripts of the rules, and upgrades from a real release.

**The problem.** Until `1bacc1fe` a change of format meant a new chain, and the one test of old data had a flag, `-renew`, that overwrote the data when it failed.
The coming changes touch moves, outcomes, snapshots and the genesis at once. Users' chains must survive them.

## Options

| | verdict |
|---|---|
| Convert a directory when it is opened | A replica starts by executing the blocks after its snapshot, and the log holds blocks without their outcomes. So a crashed directory cannot be converted without the rules that wrote it. And a converted block has another hash, which every later block names. |
| Raise the archive's `format`, and accept the old label | Tried in a prototype. The number is hashed into each block's digest, so that build called sound blocks damaged. CONTRIBUTING had told us to raise it. |
| A decoder for each version | Every encoder would need its version too, to reproduce old hashes. |
| **Frozen encodings that grow by trailing sections** | Chosen. One decoder, and a value that uses nothing new keeps its bytes. It costs five bytes for each section that is used. |

Stored data refuses an unknown section, since it may change what the rest means. That is reported as a later format, and not as damage, which would be mended by deleting it.
Sockets skip one, so that nodes can be upgraded in turn.

## Testing it

We could build the old release in CI and have it write fresh data. That takes five minutes for each release, and depends on an old toolchain. So each release's files are kept as a zip, of under 4 MB, whose digest is in the source.
The script that makes one refuses to overwrite it.

- Blocks are of 100 ms, since pruning deletes whole files of 1,024 blocks. Retention counts blocks, so the files do not age.
- A kill leaves the page cache, and so never leaves a log ahead of its archive. The script puts back an archive that it copied two seconds earlier.
- The validator is paused before the kill, so the stored game is one that the liars win unless today's validator answers.
- The first zips ended after their game was over: the script had waited for a count of claims that is only set at the confirmation. The replay test, which demands a game at the end, caught that.
- Rebuilding an older index was reported as damage, and is now only logged. That of `a70a977` still counts once, since it has no salt, and so looks like one that has lost it.
- `a70a977` has no `kestrel backup` and no references. Its backup is made as its own runbook said.
- Answers are compared as JSON, and may gain fields.

## The default chain, frozen at 727021fe

`freeze` and `freeze-continuous` found hourly chains and chains of edition 4, so neither stores anything that only edition 5 has. `freeze-default` therefore runs the chain that `init` founds, with 100 ms blocks and `trace_bits` 26 as its only changes of substance.
Its zip has 9.7 MB, since a state is recorded only after 512 epochs, and that took 4,200 blocks. We kept the default rather than shorten it, because short constants had turned earlier trials into edition 4 unnoticed.

The recorder of transcripts knew nothing of assets, applications, witnesses or appendices, and never topped up a debt. It now has a mode `kernel` with all of those.
We measured what it reaches with Go's coverage of `internal/rules/ledger`. That showed `payDebts` at 0% and `writeOff` at 40% in the first try, and 86% and 93% once the plots paid debts and named keys to write off. Sales are still only in the stored chains.
It records editions 4 and 5. The transcript of `fb3032d8` has the older ones.
