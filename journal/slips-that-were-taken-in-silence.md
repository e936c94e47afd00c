# Slips that the command took in silence

These bugs share one cause: a library's default was taken for our own rule.

| bug | the slip | the default | now |
|---|---|---|---|
| 3005 | `--to A --to B` paid B, and a second `--guest` dropped the first | kong lets the last value win | One hook, on the root of all commands, refuses a flag that is typed with two values. |
| 3024 | An empty `KESTREL_DAEMON_LISTEN` opened some port on every interface | kong takes an empty variable for a value, and Go an empty address for any | A daemon's empty variable is none. An empty `--listen` is refused. |
| 3026 | `max_withdrawal = 1000000.00` was refused as `1e+06` | `fmt.Sprint` of a float | It is written with no exponent. |
| 3019 | `retention = "6m"` was six minutes, which left references a memory of 11 | `time.ParseDuration` | Bare minutes are refused. `6m0s` is taken. |
| 3023 | A gateway's password was printed in errors | an address was shown as it was typed | The client shows addresses without what comes before the `@`. |
| 3025 | A Mac's `._` file beside an order stopped the rerun | any `.json` was an order | A name that begins with a dot is not. |
| 3014 | The signer's secret key was published as a tag | 64 hexadecimal digits are a valid tag | `Order.Sign` compares them. The commands do so before they store or print anything. |
| 3011 | Money that was paid to the escrow's address was credited to nobody | only a terminal was warned | `pay` takes the escrow only as the word. |

**Choices.** A flag that is repeated with the same words passes, since an alias may add `--json` to a command that has it, and nothing is lost. Lists still collect their values. `--set` still lets a key's last value win, since that is how scripts lay one setting over others.
We did not let a later flag win over a wrapper's, as many programs do: the variables already serve as defaults that a flag overrides.

For the retention we weighed a warning, and a refusal outside trials only. A shorter retention deletes blocks before anyone reads a log, and the setting is read before the genesis says whether the chain is a trial. One spelling that nobody needs is the smaller rule.

`url.URL.Redacted` keeps the user's name, which is often the token, and cannot help with a URL that does not parse, whose error quotes it whole. So we cut at the last `@`.

**A leaving validator.** `unbond` said that the validator "can play no more", and the runbook let it stop once nothing was locked. But the seat outlasts its stake, and agreements wait for it: withdrawals took up to 594 s, and not 7. The command and the runbook now say to keep it running until `kestrel balance` shows no seat. We first wrote that this takes about a window. On a devnet with a window of 100 the seat was still there after some 700 blocks, since only ticks in which a payout is due count.
So a leaver on a quiet chain must run for the whole week. The rule is unchanged, and a move that says "away" would be the real cure.
