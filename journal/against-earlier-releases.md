# Timed by turns against 6287170 and 1bacc1fe

There were two comparisons: `1bacc1fe` with `5104c8c7`, and `6287170` with `16cc4f25`. Each had a fresh virtual machine of 32 AMD EPYC cores (family 25, without AVX-512) that ran nothing else.
The commits took turns, three runs each, with no warm-up. Every run is below. The cores waited for the host 52 s and 25 s in the first two runs, and under 16 s in the others.

## The method

All played the same files, with Zipf traffic. Each commit brings its own attacker, load and checker. In each checkout, as root, with `$NEW` the newer one:

    CGO_ENABLED=0 go build -o kestrel ./cmd/kestrel
    { sed -e '/^seed/d' -e 's/3_800_000_000/950_000_000/' -e 's/for_s = 20/for_s = 5/' \
          -e '/^\[expect/,$d' $NEW/scenarios/flood.toml
      printf '[chain]\nblock_time = "500ms"\ntrace_bits = 30\n'; } > flood.in
    printf '%s\n' 'accounts = 300_000' '[chain]' 'block_time = "500ms"' 'block_moves = 8192' \
        'window = 80' 'censorship_budget = 0' 'absence_budget = 10' '[validators]' 'honest_cores = 2' \
        '[load]' 'zipf = 1.1' 'overdraft = 0.01' 'replay = 0.01' 'bad_signature = 0.005' \
        'withdrawals = [30_000]' > slow.in
    sed 's/\[30_000\]/[200_000]\nper_s = 10_000/' slow.in > fast.in

    s=$RANDOM; mkdir out
    d() { { echo "seed = $s"; cat $1.in; } > out/$1.toml
          taskset -c $2 unshare --net sh -c "ip link set lo up; ./kestrel drill out/$1.toml --out out/$1"; }
    d flood 0-23 &
    d fast 24-31     # only in the first comparison, since 6287170 has no per_s
    d slow 24-31
    taskset -c 24-31 ./kestrel bench commit --steps-log2 32 --cores 8 --seed $s --json; wait

## The flood

Each run executed 952 million steps, met 2,400 false claims with 2,400 proofs, paid 39,000 withdrawals and rejected 400.

| commit | seed | checker | wait: blocks; s | best lie | return: blocks; s | validator: CPU s; MiB | five replicas' CPU s | largest, MiB | longest gap, ms |
|---|---|---|---|---|---|---|---|---|---|
| `1bacc1fe` | 11835 | passed | 314; 157.9 | 112 | 13; 7.2 | 92.6; 477 | 488 | 1,214 | 1,547 |
| `5104c8c7` | 17455 | passed | 308; 154.2 | 110 | 12; 6.3 | 85.1; 476 | 456 | 1,238 | 1,009 |
| `1bacc1fe` | 29582 | passed | 313; 157.1 | 112 | 14; 10.7 | 88.0; 469 | 440 | 1,130 | 1,191 |
| `5104c8c7` | 13858 | passed | 308; 154.2 | 109 | 11; 5.9 | 81.7; 477 | 412 | 1,195 | 1,036 |
| `1bacc1fe` | 24865 | passed | 312; 156.6 | 113 | 13; 10.3 | 87.6; 470 | 423 | 1,160 | 1,209 |
| `5104c8c7` | 6321 | **failed** | 307; 153.6 | 109 | 11; 5.8 | 82.0; 474 | 437 | 1,143 | 922 |
| `6287170` | 389 | passed | 499; 255.2 | 110 | 22; 11.3 | 160.0; 591 | 308 | | 1,184 |
| `16cc4f25` | 30812 | passed | 308; 154.4 | 108 | 10; 5.5 | 82.8; 476 | 450 | 1,191 | 1,197 |
| `6287170` | 1319 | passed | 498; 254.1 | 107 | 22; 10.9 | 156.5; 625 | 284 | | 1,081 |
| `16cc4f25` | 16220 | passed | 307; 153.9 | 110 | 11; 6.0 | 85.0; 476 | 445 | 1,177 | 1,207 |
| `6287170` | 12659 | passed | 498; 254.1 | 109 | 22; 10.7 | 158.6; 591 | 284 | | 1,007 |
| `16cc4f25` | 5472 | passed | 307; 153.6 | 110 | 11; 5.8 | 83.2; 473 | 445 | 1,134 | 902 |

**The failure** was `slow_move` in block 206. Its record was not kept, and we infer that it is [bug 1860](bugs/bug-1860-a-late-return-with-over-a-lane.md).
`6287170` reported the memory of only one replica in each run, 693 to 701 MiB, which need not be the largest. Today's smallest held 881 to 937.

## A light load, and committing

`slow` saves about 870 requests a second for half a minute, and then waits out its window. All twelve passed, paid 29,250 and waited 82 blocks.

| by seed, as above | `1bacc1fe` | `5104c8c7` | `6287170` | `16cc4f25` |
|---|---|---|---|---|
| five replicas, CPU s | 113.5; 104.5; 101.5 | 113.6; 97.7; 101.3 | 59.0; 55.7; 60.6 | **104.8; 108.9; 101.1** |
| largest replica, MiB | 161; 156; 153 | **315; 308; 305** | not reported | 302; 309; 310 |
| p99 to be saved, ms | 503; 501; 501 | 499; 498; 497 | 518; 508; 511 | 497; 499; 497 |
| `bench commit`, s | 24.1; 24.4; 24.2 | 8.8; 8.5; 8.0 | 44.5; 43.5; 43.7 | 7.9; 8.6; 8.4 |
| its history, MiB | 260 | 239 to 240 | 158 | **240** |

A small replica holds twice the memory that it did at `1bacc1fe`. [The collector's pacing](cost-of-a-withdrawal.md) accounts for about 120 MiB of the 150.
Replicas take 1.8 times the processor time of `6287170` here, and 1.6 times in the flood. `1bacc1fe` already did, and we have not traced it.

## 10,000 a second gave no comparison

`5104c8c7` passed all three, and paid 195,000. It saved 9,567, 9,559 and 9,568 a second, with a p99 of 575, 572 and 575 ms.
`1bacc1fe` failed all three after 7 s, when its own load generator fell behind on the 8 shared cores. That does not show what its replicas could save.

## What is derived or borrowed

The old commits' default chains close an epoch every 1,800 blocks of 2 s, and pay about 302 blocks later. So a request waits 10 to 70 minutes, with a median of 40. We did not play that.

The search for peers was short, and better figures may exist. Arbitrum's and Nethermind's are from their manuals. Cartesi's is from our earlier survey of machines, and was not looked up again.
