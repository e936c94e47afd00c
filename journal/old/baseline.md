# The baseline, and what has changed since

> `e5cb0bb`, `f827583`, `3722c91`, `dd8b309`, `7e3a357`, `764ad2e` and `860f829` have [wide splits](../wide-splits.md). Every other commit on this page played plain bisection, which those replaced.
> [docs/results.md](../../docs/results.md) has the current figures.

The baseline is commit **`6287170`**, the first in which `kestrel demo` paid everyone through a real dispute.
Later versions are measured against it. The two commits took turns, three runs each, with fresh seeds and no
warm-up. Every run is given, in the order in which it ran, with the range in brackets.

**The machine**, unless a section says otherwise: a virtual machine of 32 AMD EPYC cores (family 25, without
AVX-512) and 125 GiB, which ran nothing else, on a shared host. Go 1.26.8. In a checkout of each commit:

    CGO_ENABLED=0 go build -o kestrel ./cmd/kestrel

## `860f829`, on the flood at a quarter of the time

There were two comparisons, `3722c91` with `860f829` and then `6287170` with `860f829`, each on a fresh machine. All played the same settings, which this makes
from the file in `860f829`. They are those of the next section.

    s=$RANDOM
    { sed -e "s/^seed = .*/seed = $s/" -e 's/3_800_000_000/950_000_000/' -e 's/for_s = 20/for_s = 5/' \
          -e '/^\[expect/,$d' scenarios/flood.toml
      printf '[chain]\nblock_time = "500ms"\ntrace_bits = 30\n'; } > /tmp/quarter.toml
    (sleep 120; time taskset -c 24-31 ./kestrel bench defend --lies 3184 --cold --cores 8 --seed $s --json) &
    time taskset -c 0-23 ./kestrel drill /tmp/quarter.toml --out /tmp/quarter; wait

| | `3722c91` | `860f829` | `6287170` | `860f829` |
|---|---|---|---|---|
| seeds | 21594, 29765, 22974 | 24280, 6053, 16527 | 16400, 24601, 23830 | 27190, 11082, 1877 |
| **`wait_max`**, blocks | 314; 314; 314 | 313; 313; 313 | 499; 498; 499 | 313; 313; 313 |
| **`wait_max_s`** | 165.7; 163.5; 163.4 | 157.3; 157.2; 157.4 | 257.4; 254.4; 254.8 | 157.1; 157.5; 157.2 |
| **`false_timer_max`**, of 300 | 110; 112; 111 | 112; 112; 112 | 109; 109; 28 | **112; 111; 112** |
| `recovery_blocks` | 12; 13; 12 | 13; 14; 13 | 23; 22; 22 | 14; 12; 13 |
| `imposed_blocks` | 100; 100; 101 | 100; 100; 100 | 101; 101; 102 | 100; 100; 100 |
| `full_blocks` | 12; 12; 12 | 11; 11; 11 | 76; 76; 76 | 10; 10; 10 |
| `honest_moves` | 9,000; 9,002; 9,026 | 9,012; 9,025; 9,032 | 47,410; 47,431; 47,209 | 9,034; 9,006; 9,045 |
| `honest_cpu_s` | 88.8; 88.5; 87.8 | 87.6; 86.8; 89.1 | 168.0; 157.6; 158.7 | 88.8; 87.7; 90.9 |
| `honest_rss_mib` | 454; 456; 474 | 476; 466; 478 | 580; 591; 607 | 467; 471; 468 |
| `replica_rss_mib` | 1,273; 1,208; 1,226 | 1,148; 1,169; 1,149 | not reported | 1,149; 1,143; 1,158 |
| `save_p99_ms` | 511; 508; 509 | 498; 499; 499 | 521; 509; 507 | 498; 499; 499 |
| `block_gap_max_ms` | 1,645; 1,636; 1,495 | 1,393; 1,333; 1,495 | 1,074; 1,129; 938 | **1,222; 1,589; 1,292** |
| CPU-seconds of both commands, by the host | 1,443; 1,352; 1,345 | **1,487; 1,504; 1,547** | 1,773; 1,646; 1,651 | 1,588; 1,505; 1,583 |
| of the drill, by `time` | 1,307; 1,222; 1,217 | **1,355; 1,369; 1,412** | 1,633; 1,515; 1,523 | 1,444; 1,371; 1,445 |
| of its five replicas, by the report | 412; 363; 359 | 368; 377; 372 | 363; 296; 283 | **405; 375; 410** |
| of `defend`, by `time` | 355; 344; 336 | **494; 505; 527** | 655; 645; 662 | 533; 487; 510 |
| **defend `--cold`**, at 2^32 steps | | | | |
| `ready_s` | 23.9; 23.9; 23.6 | 23.9; 24.5; 27.1 | 41.8; 43.8; 43.5 | 25.9; 24.5; 24.1 |
| `moves_per_s` | 6,433; 5,770; 6,347 | 8,987; 9,001; 8,264 | 16,429; 18,267; 17,578 | **8,476; 8,452; 8,405** |
| `lie_cpu_ms` | 2.6; 2.9; 2.5 | 1.8; 1.9; 2.1 | 4.9; 4.4; 4.6 | 2.0; 2.0; 2.0 |
| `rss_mib` | 1,048; 1,090; 1,068 | 1,019; 1,008; 1,039 | 1,161; 1,167; 1,130 | 1,032; 1,041; 1,036 |

No run failed, and none is left out. Each drill executed 952 million steps, met 2,400 false claims with 2,400 proofs, paid 39,000 withdrawals and rejected 400, with no violation.
The cores waited for the host under 5 s in each run of the first comparison, and 2 to 22 s in the second. The host counts 13 to 24% fewer CPU-seconds than `time` does, and we do not know why.
The next section's total is of both commands.

**Against `3722c91`**, the wait is one block and 4% shorter, and the largest replica holds about 75 MiB less. `full_blocks`, `save_p99_ms` and the `rss_mib` of `defend` are a little lower.
`defend` makes about 40% more moves a second, and spends a quarter less on a lie, but its harness changed too: it now asks the validator over the seats' wire.
Over all six runs of `860f829` the ranges overlap for the best lie, the recovery, the longest gap, `ready_s`, and the honest validator's processor time and memory. Only the longest gap has a better median.

**The drill takes 12% more processor time than at `3722c91`**, which is about 150 CPU-seconds. The replicas and the honest validator take about as much as before, and a watcher, which the old report does not list, takes 10.
We have not traced the rest, which leaves the liars, the load and the checker. The whole of `defend`, with its untimed parts, takes 47% more, and 80 to 90 s where it took 55 to 60.
The honest validator holds 466 to 478 MiB, where `e5cb0bb` held 399 to 405 in the next section. Those two did not take turns, but that section's gain in memory is gone.

**Against the baseline**, the wait is 186 blocks and 38% shorter. The recovery takes 13 blocks rather than 22, and the honest validator needs 44% less processor time and 21% less memory.
The drill takes 5% less processor time, and `defend` is ready in 25 s rather than 44.

**Three things are worse than in the baseline.** The best lie comes two or three ticks closer, if we set aside the baseline's run of 28, which we have not explained. The longest gap between blocks is about 200 ms longer,
and the replicas spend about a third more processor time. `moves_per_s` is lower too, but a game needs a fifth as many moves. Each commit brings its own attacker.

## The present seats' port, on the flood at a quarter of the time

There were two comparisons, `6287170` with `f827583`, and `3722c91` with `e5cb0bb`, each on a fresh machine. `3722c91` has wide splits and the first seats' port.
`e5cb0bb` is `f827583` with a few later fixes. All played the same settings, which this makes from the file in `e5cb0bb`.
The drill had 24 cores, and after two minutes `bench defend` began on the other eight.

    s=$RANDOM
    { sed -e "s/^seed = .*/seed = $s/" -e 's/3_800_000_000/950_000_000/' -e 's/for_s = 20/for_s = 5/' \
          -e '/^\[expect/,$d' scenarios/flood.toml
      printf '[chain]\nblock_time = "500ms"\ntrace_bits = 30\n'; } > /tmp/quarter.toml
    (sleep 120; taskset -c 24-31 ./kestrel bench defend --lies 3184 --cold --cores 8 --seed $s --json) &
    taskset -c 0-23 ./kestrel drill /tmp/quarter.toml --out /tmp/quarter; wait

| | `6287170` | `f827583` | `3722c91` | `e5cb0bb` |
|---|---|---|---|---|
| seeds | 3048, 26214, 3931 | 5220, 14040, 12774 | 9150, 13287, 25137 | 12432, 18275, 15695 |
| **`wait_max`**, blocks | 498; 498; 497 | 312; 312; 312 | 314; 314; 314 | 312; 313; 312 |
| **`wait_max_s`** | 255.3; 253.9; 254.0 | 156.6; 157.1; 156.6 | 165.0; 163.3; 163.0 | 156.6; 157.2; 156.7 |
| **`false_timer_max`**, of 300 | 108; 111; 109 | 113; 110; 114 | 112; 111; 112 | 114; 112; 111 |
| `recovery_blocks` | 23; 21; 21 | 13; 12; 15 | 14; 12; 12 | 14; 13; 13 |
| `imposed_blocks` | 100; 102; 101 | 101; 99; 100 | 100; 101; 101 | 101; 101; 100 |
| `full_blocks` | 75; 75; 75 | 9; 9; 10 | 12; 12; 12 | 10; 10; 9 |
| `honest_moves` | 47,253; 47,301; 47,394 | 8,984; 9,008; 9,013 | 9,022; 9,010; 9,002 | 9,007; 9,012; 9,013 |
| `honest_cpu_s` | 161.7; 158.1; 159.0 | 93.3; 91.6; 96.5 | 90.9; 89.6; 84.6 | **94.7; 94.9; 93.4** |
| `honest_rss_mib` | 583; 620; 638 | 407; 400; 402 | 465; 463; 454 | 405; 403; 399 |
| `replica_rss_mib` | not reported | 1,088; 1,136; 1,133 | 1,262; 1,210; 1,252 | 1,129; 1,159; 1,182 |
| `save_p99_ms` | 524; 508; 509 | 499; 500; 500 | 510; 509; 508 | 501; 500; 499 |
| `block_gap_max_ms` | 1,460; 944; 1,318 | 1,197; 1,695; 1,173 | 1,572; 1,392; 1,385 | 1,181; 1,312; 1,307 |
| CPU-seconds of both commands | 1,675; 1,605; 1,651 | 1,630; 1,605; 1,703 | 1,385; 1,342; 1,314 | **1,654; 1,662; 1,588** |
| **defend `--cold`**, at 2^32 steps | | | | |
| `ready_s` | 44.2; 43.2; 43.7 | 23.1; 23.3; 33.3 | 25.3; 24.4; 23.6 | 25.2; 23.8; 22.6 |
| `moves_per_s` | 20,114; 19,037; 19,538 | 8,196; 7,585; 5,649 | 6,447; 6,709; 7,132 | 7,453; 7,692; 8,069 |
| `lie_cpu_ms` | 4.0; 4.3; 4.4 | 2.1; 2.2; 3.0 | 2.4; 2.3; 2.0 | 2.4; 2.2; 2.2 |
| `rss_mib` | 1,201; 1,189; 1,153 | 994; 1,044; 1,022 | 1,060; 1,069; 1,088 | 1,036; 990; 1,044 |

No run failed, and none is left out. Each drill executed 952 million steps, met 2,400 false claims with 2,400 proofs, paid 39,000 withdrawals and rejected 400, with no violation.
The shared host was busy during the third run of `f827583`, whose cores waited 437 s in all. They waited 51 s in the first run of `6287170`, and under 8 s in the others.

**Against the baseline**, the wait is 186 blocks and 38% shorter. Recovery, the honest side's processor time and its memory all fell by a third or more.
Lies came no less close. `moves_per_s` is lower, but a move now carries several levels, and a game needs a fifth as many.

**Against `3722c91`**, the wait is one or two blocks and 4% shorter. The seconds come mostly from blocks that keep to their schedule: 502 ms each on average, where they took 520.
The honest validator holds about 60 MiB less, and the largest replica about 90 less. `full_blocks`, `save_p99_ms` and the `rss_mib` of `defend` are a little lower.
The ranges overlap for the best lie and the recovery. We claim no gain in `block_gap_max_ms` or `moves_per_s`, since one run of `f827583` was worse in each than any of `3722c91`.

**Two things got worse.** The honest validator spends 6% more processor time, and the whole run 23% more, which is about 310 CPU-seconds.
That total includes the replicas, the liars, the load and the checker, and we have not traced which of them grew. Each commit brings its own attacker.

## Wide splits and the seats' port, on the flood at an eighth of the time

This is `scenarios/flood.toml` with blocks, trace and outages an eighth as long, a quarter of the withdrawals, and as many lies.
There were two comparisons, `6287170` with `dd8b309` and `5865837` with `7e3a357`. In each the two commits took turns on the whole machine.

    { sed -e "s/^seed = .*/seed = $RANDOM/" -e 's/3_800_000_000/475_000_000/' -e 's/for_s = 20/for_s = 2.5/' \
          -e 's/40_000/10_000/' -e '/^\[expect/,$d' scenarios/flood.toml      # the later commit's file
      printf '[chain]\nblock_time = "250ms"\ntrace_bits = 29\n'; } > /tmp/eighth.toml
    ./kestrel drill /tmp/eighth.toml --out /tmp/eighth

| | `6287170` | `dd8b309` | `5865837` | `7e3a357` |
|---|---|---|---|---|
| seeds | 25556, 22282, 19316 | 22240, 7300, 9509 | 13460, 16307, 27820 | 1033, 21784, 283 |
| **`wait_max`**, blocks | 495; 494; 494 | 305; 305; 307 | 375; 374; 375 | 305; 305; 305 |
| **`wait_max_s`** | 130.4; 128.5; 128.5 | 86.0; 84.1; 84.6 | 98.9; 97.7; 97.9 | 85.1; 83.7; 83.9 |
| **`false_timer_max`**, of 300 | 26; 107; 108 | **127; 131; 123** | 102; 100; 99 | **126; 127; 130** |
| `recovery_blocks` | 23; 22; 22 | **39; 40; 38** | 13; 14; 13 | **38; 39; 41** |
| `imposed_blocks` | 99; 99; 99 | 95; 96; 96 | 101; 99; 101 | 96; 96; 96 |
| `full_blocks` | 72; 74; 73 | 2; 2; 4 | 73; 71; 73 | 2; 2; 2 |
| `honest_moves` | 44,995; 44,905; 45,012 | 9,010; 9,009; 8,954 | 44,874; 44,972; 44,915 | 8,976; 8,988; 9,032 |
| `honest_cpu_s` | 85; 81; 83 | **115; 113; 112** | 47; 50; 48 | **111; 110; 116** |
| `honest_rss_mib` | 563; 581; 527 | 520; 531; 510 | 420; 428; 422 | **598; 592; 593** |
| `save_p99_ms` | 258; 254; 254 | 255; 255; 255 | 256; 254; 254 | 255; 255; 255 |
| `block_gap_max_ms` | 957; 1,092; 1,033 | **1,558; 1,317; 1,376** | 925; 1,220; 1,172 | **1,432; 1,294; 1,430** |
| CPU-seconds of the whole run | 675; 626; 624 | **890; 864; 873** | 566; 559; 555 | **896; 884; 900** |

Every promise held in all twelve. Each executed 476 million steps, met 2,400 false claims with 2,400 proofs, and paid 9,750 withdrawals.
The wait is 189 blocks shorter than the baseline's, and 70 shorter than that of `5865837`. In seconds the medians are 34% and 14% shorter.

**With `trace_bits = 29`, lies came closer, and the defence cost more.** The best lie gained about 27 ticks on `5865837`, and the recovery took about as many blocks longer.
The honest side makes a fifth of the moves, but spends more than twice the processor time on them, and that work does not shrink with the blocks.
In the log of one more run, on 8 cores, a wiped validator had its history after 4.5 s, and took another 17 s to catch up with the game.
A profile of that part, in a later run, put 83% of the validator's time in working out moves, and 70% in running the guest again from a checkpoint. A wide move needs
several neighbouring stretches or frames, and `history` starts from the checkpoint again for each.

**We blamed wide splits for this, and were wrong: it came from the size that we chose for timing.** At 30 bits, and at the reference 32, the moves publish heights 12 and 6,
and a frame is 2^6 leaves. At 29 they publish 11 and 5 instead. At 30 bits, with twice the steps, the doubling and the slow recovery are gone:

| at a quarter of the time | plain bisection, `3532b19` | wide splits, `3722c91` |
|---|---|---|
| `honest_cpu_s` | 87 to 92 | 85 to 91 |
| `recovery_blocks` | 12 to 13 | 12 to 14 |
| `false_timer_max` | 107 to 108 | **111 to 112** |
| `block_gap_max_ms` | 1,025 to 1,232 | **1,385 to 1,572** |

So wide splits cost the honest side no more than bisection, and no less. The best lie gains about 4 ticks rather than 27, and the longest gap between blocks is still longer.
These two commits did not take turns, and differ in more than their splits. The baseline ran beside `3532b19` and again on the day of `3722c91`, with like results (`honest_cpu_s` 145 to 165, then 158 to 162).
With blocks of 2 s, `wiped.toml` recovered in 11 blocks ([states](../states.md#measured)). Each commit brings its own attacker.

Before each drill of the second comparison came `taskset -c 0-7 ./kestrel bench commit --steps-log2 29 --cores 8 --seed $s --json`, with the drill's seed.
The ranges overlap.

| | `5865837` | `7e3a357` |
|---|---|---|
| `wall_s` | 3.02; 3.08; 2.98 | 2.97; 2.97; 3.20 |
| `commit_ns_per_step`, where `hash_ns` is 37.2 | 35.7; 36.6; 36.9 | 36.7; 37.0; **38.5** |
| `exec_ns_per_step` | 3.9; 4.3; 4.3 | 4.4; 4.5; 3.9 |

### Committing and defending with wide splits, at 2^32 steps

The commands are those of [the older comparison](#committing-and-defending-at-232-steps), except that `commit` ran on
cores 24 to 31, beside the other three. All 32 cores were therefore in use, so compare the two columns with each other
rather than with the older table. All 24 commands passed their own checks.

| | `5865837` | `764ad2e` | target |
|---|---|---|---|
| seeds | 4909, 29208, 21336 | 9964, 16398, 15353 | |
| **commit** | | | |
| `wall_s` | 26.7; 26.8; 28.8 | 26.0; 26.5; 28.9 | |
| `commit_ns_per_step` | 41.5; 41.1; 42.1 | 40.5; 40.4; 41.7 | |
| `commit_ns_per_step` / `hash_ns` | 0.94; 0.89; 0.92 | 0.81; 0.82; 0.95 | 1.0 |
| `exec_ns_per_step` | 4.9; 4.9; 5.7 | 4.8; 4.4; 5.9 | |
| **defend, disk intact** | | | |
| `ready_s` | 1.5; 1.3; 1.6 | 1.8; 1.3; 1.8 | |
| `moves_per_s` | 12,609; 12,967; 10,389 | **5,450; 5,644; 4,448** | 768 |
| `lie_cpu_ms` | 4.4; 4.4; 5.3 | 2.9; 2.9; 3.6 | 10 |
| `rss_mib` | 1,017; 999; 1,020 | 1,063; 1,029; 1,003 | 2,048 |
| **defend `--cold`** | | | |
| `ready_s` | 27.2; 27.1; 29.8 | 27.6; 26.4; 30.5 | |
| `moves_per_s` | 15,675; 14,236; 12,242 | **5,553; 6,370; 4,587** | 768 |
| `lie_cpu_ms` | 4.0; 4.1; 4.9 | 2.9; 2.6; 3.7 | 10 |
| `rss_mib` | 1,005; 978; 995 | **1,078; 1,073; 1,066** | 2,048 |
| **defend `--cold --worst`** | | | |
| `ready_s` | 36.5; 35.6; 42.4 | 37.7; 36.3; 43.5 | |
| `moves_per_s` | 11,511; 13,160; 8,462 | **3,709; 2,613; 2,820** | 768 |
| `lie_cpu_ms` | 7.0; 6.1; 9.1 | 5.0; 7.1; 6.6 | 10 |
| `rss_mib` | 1,920; 1,858; 1,839 | **1,992; 1,958; 1,953** | 2,048 |

No run missed a target, but two things got worse. The median of `moves_per_s` fell to 43% of what it was with the disk
intact, to 39% with `--cold`, and to 24% with `--worst`. A move now carries up to seven levels, so moves are not the same
unit: the whole game takes about 12,500 honest moves rather than 68,000. The slowest run is 3.4 times the target.
Memory also grew, by about 80 MiB with `--cold` and 100 MiB with `--worst`, where the largest run is only 56 MiB under
the target. The ledger and the liars account for about 50 MiB of that growth.

A lie costs about 30% less processor time, except with `--worst`, where the ranges overlap. They also overlap for every
`ready_s` and for every figure of `commit`. The lower ratio in two runs comes mostly from a slower `hash_ns` (49 to 50,
against 44 to 46 in the other four), so it is no gain. The shared host was busier during the third run of each commit.

The sections below are older, and end at `3532b19`.

## Committing and defending, at 2^32 steps

Three groups of 8 cores worked side by side, so they shared the memory's bandwidth.

    s=$RANDOM
    bench() { c=$1; shift; taskset -c $c ./kestrel bench "$@" --cores 8 --seed $s --json; }
    (bench 0-7 commit --steps-log2 32; bench 0-7 defend --lies 3184) &
    bench 8-15 defend --lies 3184 --cold &
    bench 16-23 defend --lies 3184 --cold --worst &
    wait

Each command checks its own answers, and all 24 passed. `commit` compares the history's end with plain execution,
and has the judge check 100 leaves. `defend` plays under the ledger's rules to the last payout, and fails unless
the true claim won and each lie met a proof.

| | `6287170` | `f83c1b1` | target |
|---|---|---|---|
| seeds | 27214, 18273, 9460 | 13934, 9381, 20693 | |
| **commit** | | | |
| `wall_s` | 43.9; 42.0; 43.3 (42.0 to 43.9) | 23.2; 23.3; 22.6 (22.6 to 23.3) | |
| `commit_ns_per_step` | 72.6; 70.4; 73.2 (70.4 to 73.2) | 36.0; 38.3; 36.5 (36.0 to 38.3) | |
| `hash_ns` | 37.2; 41.1; 37.2 (37.2 to 41.1) | 37.2; 37.3; 40.9 (37.2 to 40.9) | |
| `commit_ns_per_step` / `hash_ns` | 1.95; 1.71; 1.97 (1.71 to 1.97) | 0.97; 1.03; 0.89 (0.89 to 1.03) | 1.0: **missed once** |
| `exec_ns_per_step` | 6.9; 6.1; 6.4 (6.1 to 6.9) | 3.1; 3.7; 3.5 (3.1 to 3.7) | |
| `kept_mib` | 158; 158; 158 (158 to 158) | 181; 181; 181 (181 to 181) | |
| **defend, disk intact** | | | |
| `ready_s` | 1.3; 1.2; 1.1 (1.1 to 1.3) | 1.1; 1.1; 1.2 (1.1 to 1.2) | |
| `moves_per_s` | 20,300; 19,188; 19,768 (19,188 to 20,300) | 17,914; 16,390; 16,258 (16,258 to 17,914) | 768 |
| `lie_cpu_ms` | 3.9; 4.1; 4.1 (3.9 to 4.1) | 3.0; 3.4; 3.5 (3.0 to 3.5) | 10 |
| `rss_mib` | 1,219; 1,183; 1,191 (1,183 to 1,219) | 953; 980; 971 (953 to 980) | 2,048 |
| **defend `--cold`** | | | |
| `ready_s` | 44.9; 42.7; 41.2 (41.2 to 44.9) | 23.6; 25.1; 23.2 (23.2 to 25.1) | |
| `moves_per_s` | 17,986; 19,104; 19,350 (17,986 to 19,350) | 16,382; 14,871; 18,344 (14,871 to 18,344) | 768 |
| `lie_cpu_ms` | 4.2; 4.4; 4.3 (4.2 to 4.4) | 3.7; 3.7; 3.3 (3.3 to 3.7) | 10 |
| `rss_mib` | 1,215; 1,222; 1,170 (1,170 to 1,222) | 989; 995; 996 (989 to 996) | 2,048 |
| **defend `--cold --worst`** | | | |
| `ready_s` | 51.6; 50.8; 51.6 (50.8 to 51.6) | 30.9; 30.9; 31.8 (30.9 to 31.8) | |
| `moves_per_s` | 14,044; 13,401; 13,222 (13,222 to 14,044) | 13,796; 13,908; 11,872 (11,872 to 13,908) | 768 |
| `lie_cpu_ms` | 7.3; 7.5; 7.4 (7.3 to 7.5) | 5.4; 5.4; 6.5 (5.4 to 6.5) | 10 |
| `rss_mib` | 2,373; 2,333; 2,411 (2,333 to 2,411) | 1,861; 1,868; 1,859 (1,859 to 1,868) | 2,048 |

Committing costs half of what it did, and a wiped validator is ready in 24 s rather than 43. On this processor
committing is at its target and no better: one run was 3% over. The 0.6 of [commit-speed.md](../commit-speed.md) needs
AVX-512. Two things got worse. With the disk intact, `moves_per_s` fell by a sixth, which we have not
traced; it is still twenty times what a full lane needs. And a finished history holds 23 MiB more.
`ready_s` with the disk intact has not moved beyond the baseline's range. `rss_mib` includes the ledger and the
liars, which hold about 265 MiB (395 with `--worst`).

## Eight cores against one

These ran alone, at 2^29 steps. In each pair, here and below, one core and eight gave the same span.

    s=$RANDOM
    for c in 8 1; do taskset -c 16-23 ./kestrel bench commit --steps-log2 29 --cores $c --seed $s --json; done

| `wall_s` | `6287170` | `7d15980` |
|---|---|---|
| seeds | 12592, 6178, 24877 | 8122, 11823, 29227 |
| 1 core | 32.3; 31.5; 32.1 (31.5 to 32.3) | 17.3; 16.3; 16.3 (16.3 to 17.3) |
| 8 cores | 5.46; 5.41; 5.34 (5.34 to 5.46) | 3.13; 3.13; 3.31 (3.13 to 3.31) |
| ratio (target 6.5: **missed**) | 5.9; 5.8; 6.0 (5.8 to 6.0) | 5.5; 5.2; 4.9 (4.9 to 5.5) |

Both times fell, and the ratio with them; [commit-speed.md](../commit-speed.md) says what limits it.

At 2^30 steps we have only another machine of 32 cores (family 26, with AVX-512), whose load average was 16 to 51.
Both commits had seeds 4901, 28270 and 22470.

| `wall_s` | `6287170` | `f83c1b1` |
|---|---|---|
| 1 core | 77.3; 81.8; 78.0 | 31.4; 34.2; 31.0 |
| 8 cores | 18.1; 13.2; 12.1 | 7.3; 6.8; 6.4 |
| ratio | 4.3; 6.2; 6.4 | 4.3; 5.1; 4.9 |

## The flood, at a quarter of the time

This is `scenarios/flood.toml` with blocks, trace and outages a quarter as long, and as many lies and withdrawals.
Both commits played the same text, with the whole machine. Make it from the later commit's file:

    { sed -e "s/^seed = .*/seed = $RANDOM/" -e 's/3_800_000_000/950_000_000/' -e 's/for_s = 20/for_s = 5/' \
          -e '/^\[expect/,$d' scenarios/flood.toml
      printf '[chain]\nblock_time = "500ms"\ntrace_bits = 30\n'; } > /tmp/quarter.toml
    ./kestrel drill /tmp/quarter.toml --out /tmp/quarter

| | `6287170` | `3532b19` |
|---|---|---|
| seeds | 25137, 13530, 32404 | 31328, 7858, 9376 |
| `ok` | all, with no violation | all, with no violation |
| `wait_max`, blocks | 496; 409; 406 (406 to 496) | 379; 379; 380 (379 to 380) |
| `wait_max_s` | 254; 210; 208 (208 to 254) | 194; 194; 194 |
| `imposed_blocks` | 102; 99; 99 (99 to 102) | 100; 98; 99 (98 to 100) |
| `excess_blocks` | 94; 10; 7 (7 to 94) | -21; -19; -19 (-21 to -19) |
| `false_timer_max`, of 300 | 116; 29; 26 (26 to 116) | 107; 108; 107 (107 to 108) |
| `recovery_blocks` | 21; 23; 19 (19 to 23) | 12; 13; 12 (12 to 13) |
| `full_blocks` | 77; 77; 77 | 77; 77; 78 (77 to 78) |
| `honest_moves` | 47,382; 47,239; 47,344 (47,239 to 47,382) | 47,412; 47,521; 47,443 (47,412 to 47,521) |
| `honest_cpu_s` | 165; 155; 145 (145 to 165) | 92; 92; 87 (87 to 92) |
| `honest_rss_mib` | 704; 602; 612 (602 to 704) | 530; 483; 469 (469 to 530) |
| `save_p99_ms` | 519; 508; 508 (508 to 519) | 509; 511; 509 (509 to 511) |
| `block_gap_max_ms` | 1,216; 1,034; 1,003 (1,003 to 1,216) | 1,232; 1,025; 1,103 (1,025 to 1,232) |

Every run executed 952 million steps, met 2,400 false claims with 2,400 proofs, paid 39,000 withdrawals and rejected
400, each matched with an independent replay. The censor spent all of its 90 ticks in each.

The wait is now the window, the full blocks and two more, whatever the best lie reached, because the true claim is
confirmed by [elimination](../elimination.md). The outage and the censorship fall inside the window, which is why
`excess_blocks` is negative. The baseline also waited out the best lie's total. So the gain is 117 blocks against
its worst run, and about 30 against the other two.

**Lies came no less close.** The best reached 107 or 108 in every run, and in two of the baseline's only 26 and 29.
We did not trace why the censor gained so little in those two. Each commit brings its own attacker, and the later
one [is stronger](../attacker.md), so this row does not compare the defenders alone.

The wrong answer that the next section describes did not show in these three runs. It depends on when the leader dies.

## The baseline in the full-size flood

One run of `kestrel drill scenarios/flood.toml`, seed 12, on 16 cores of the busy machine with AVX-512. The scenario is
the later commits'; the file in `6287170` was easier, since its liars made most of the honest moves.

| `wait_max` | `excess_blocks` | `false_timer_max` | `recovery_blocks` | `full_blocks` | `honest_moves` | `honest_cpu_s` | `honest_rss_mib` |
|---|---|---|---|---|---|---|---|
| 506 (1,018 s) | 104 | 119 | 22 | 84 | 52,227 | 660 | 910 |

It paid 39,000 withdrawals and no lie won, but **the run failed**: when the leader was killed, 55 moves that had been
applied were answered `duplicate` (`refusal_applied`; see [replica.md](replica.md#a-refusal-that-was-not-true)).
