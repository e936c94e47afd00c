# Scenarios written from the manual alone

People will write their own scenario files. So we wrote some from docs/scenarios.md, with mixtures that no file in scenarios/ has, and played each once on real processes. Most had blocks of 250 ms and a window of 40, on four crowded cores.

Every failure was the drill's: bugs [1820](bugs/bug-1820-a-hostile-provider-kept-a-drill-going.md), [1821](bugs/bug-1821-a-higher-bond-unseated-a-drill.md), [1822](bugs/bug-1822-late-seats-never-joined.md) and [1823](bugs/bug-1823-a-drills-providers-approved-no-guest.md).
`burst_s` was also ignored on a continuous chain, and is now refused there.
By the code, `step_proof` did not fire there at the confirmation when late liars reached no proof. It now does, though the liars reached one in all three files that tried to show it.

## A large dispute beside full blocks

The rule of [bug 1383](bugs/bug-1383-full-blocks-outlast-the-commit.md) had only been computed. `scenarios/crush.toml` plays it: 480 false claims over two epochs, while users send 5,500 withdrawals a second for 24 s, with 2 s blocks and a window of 40.

| one run, on four shared cores | |
|---|---|
| paid | 132,500 of 132,500 |
| saved a second | 4,533, where the rule allows 4,864 |
| `save_p99_ms` | 12,503, since users queue |
| the longest wait | 44 blocks |
| the best lie | 0 ticks |
| the longest gap between blocks | 2.8 s |

The drill itself sent 17% of the requests over 100 ms late. The links were loopback, so this says nothing of a commit between sites.

## What is still refused

Sybils fill the open epoch for the whole run, so a continuous drill would need another way to tell that its load is paid. `illegal`, `double_bond` and `forged_payout` name epochs where a continuous chain names games, and some of their moves would be legal there. `copies` follows one game.
None of those is a matter of a few lines.
