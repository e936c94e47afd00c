# Plain names in the code

A review found that newcomers could read the game and the judge, but not the shell around them. It used private words, and common words with several meanings. We renamed them in one commit, with no other change in flight, so that no branch had to be merged across it.

| before | lines of Go, with tests | now |
|---|---|---|
| annal | 234 | epoch header |
| ruling | 120 | epoch result |
| hail | 238 | token request |
| knock | 339 | initiation, as in WireGuard's handshake |
| badge | 181 | admission token. The setting and the metric keep `badges`, since operators type and read it. |
| scout | 115 | pre-executor |
| stamp | 234 | Only an epoch has one. A cursor has a block tag, a file a version, and a logged write a key. |
| mark, the noun | | log position |
| run, as a type | | `epochJob` in the validator, `runner` in a drill, `loader` in the load, and `setupRange` in a backing |
| place, as a type | | `operand` in the translator, and `movePosition` in the checker |

Older entries of this journal keep the old words, so read them with this table.

## How

A script split each Go file into names, comments and strings. It renamed the first two, and left the strings, because some are the labels of hashes and signatures: `kestrel knock` and `kestrel ruling` are on the wire for good. We changed the messages of errors by hand. A type whose name is also a common verb, such as `run`, was renamed through the type checker.

A plain search and replace would have changed those labels. Renaming each symbol with a language server would have left every comment as it was.

## What stays

*Place* keeps two meanings, a replica's number and room for one move, because refusals, receipts and the API use both. The glossary defines them. *Run* is a row of blocks in the lineage, which users read, and a sorted run in the index, which is the field's word.
