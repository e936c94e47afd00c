# Timed by turns against fb3032d8 and 6287170

`fb3032d8` is the last release, and `6287170` the first working version. There were two comparisons: `fb3032d8` with `124b0f3c`, and `6287170` with `d01145b7`. The two new commits differ in the drill's load, the wallet and tests, and not in the nodes.

## What they show

- **The default chain pays sooner.** The median fell from 6.0 s to 1.1 s at 1,000 withdrawals a second, and from 6.2 s to 3.2 s at 10,000. At 10,000, the longest wait is still over two blocks.
- **A stuck seat costs one window, once.** The median fell from 79 s to 0.23 s. The p99 is still a window, 74 s at these quick blocks.
- **A power cut costs little more than its length.** The longest wait fell from 82 s to 7 s, of which the replicas were down for 5.
- **Hourly chains are about as quick as at `fb3032d8`.** The longest gap between a flood's blocks fell from 0.95 s to 0.52 s.
- **Against `6287170`**, a flood's wait is 0.6 times as long, the validator takes 0.55 times the processor time, and committing is four to five times as quick.

These got worse, and we have traced none of them here:

| | against | then | now |
|---|---|---|---|
| largest replica beside a stuck seat, MiB | `fb3032d8` | 271 to 280 | 418 to 432 |
| validator's CPU-seconds in `calm`, `busy` and `stuck`, in the quietest pair of runs | `fb3032d8` | 5.0, 13.0, 12.1 | 6.9, 17.3, 16.1 |
| validator's MiB in the flood | `fb3032d8` | 467, 468 and, in the failed run, 502 | 488 to 498 |
| longest gap at the power cut, s | `fb3032d8` | 6.1 to 6.3 | 6.1 to 6.8 |
| five replicas' CPU-seconds in the flood | `6287170` | 258 to 291 | 442 to 484 |
| the same under a light load | `6287170` | 50 to 59 | 96 to 112 |
| validator's CPU-seconds under a light load | `6287170` | 1.1 to 1.7 | 2.5 to 2.7 |
| a committed history, MiB | `6287170` | 158 | 239 |

[The comparison before this one](against-earlier-releases.md) already showed the replicas' time and the history's size.

## The method

Each comparison had a fresh virtual machine of 32 AMD EPYC cores (family 25, without AVX-512) that ran nothing else. The commits took turns, the older first, three runs each, with new seeds and no warm-up. No run was repeated or left out.
Both played the files in [tools/compare](../tools/compare/run), and each commit brought its own attacker, load and checker. In each checkout, as root, with `$NEW` the newer one:

    CGO_ENABLED=0 go build -o kestrel ./cmd/kestrel

    # against fb3032d8
    $NEW/tools/compare/run ./kestrel flood:0-15 stuck:16-21 power:22-26 light:27-31
    $NEW/tools/compare/run ./kestrel calm:0-9 busy:10-31

    # against 6287170, which has only hourly chains
    $NEW/tools/compare/run ./kestrel flood:0-23 &
    $NEW/tools/compare/run ./kestrel light:24-31
    taskset -c 24-31 ./kestrel bench commit --steps-log2 32 --cores 8 --seed $RANDOM --json; wait

`6287170` closes an epoch every 1,800 blocks of 2 s, and pays about 302 blocks later. Its median wait of 40 minutes is derived from that, and was not played.

**The host was crowded in the first four runs against `fb3032d8`, and more so in that commit's turns.** So the high ends of its ranges flatter today's code, and the third pair is the fairest. These are the seconds that all 32 cores together waited for the host:

| run | 1 | 2 | 3 |
|---|---|---|---|
| `fb3032d8` | 1,756 | 1,255 | 60 |
| `124b0f3c` | 612 | 560 | 29 |
| `6287170` | 2 | 2 | 1 |
| `d01145b7` | 11 | 5 | 45 |

**One drill failed the checker:** the first flood of `fb3032d8`, with `BROKEN promise 2, slow_move, block 308`. That was the most starved run, and we infer that this is the cause. Its record was not kept. The other 47 passed.

## Every run against fb3032d8

Rows are in the order of the runs. A wait runs from the request to the payout, and gives the median, the p99 and the longest. "Saved" is the p99 to be saved, and "gap" the longest time between blocks. Replicas' CPU is of all five, and their memory of the largest.

`calm`: 200 seats, 1,000 a second, 58,500 paid.

| commit | seed | wait, s | saved, ms | gap, ms | validator: CPU s; MiB | replicas: CPU s; MiB |
|---|---|---|---|---|---|---|
| `fb3032d8` | 3659 | 5.97; 7.99; 8.05 | 2,151 | 2,001 | 5.6; 188 | 134; 552 |
| `124b0f3c` | 4202 | 1.17; 2.17; 2.47 | 2,517 | 2,006 | 9.8; 193 | 165; 564 |
| `fb3032d8` | 2885 | 5.96; 7.99; 8.08 | 2,161 | 2,003 | 6.7; 194 | 159; 555 |
| `124b0f3c` | 11969 | 1.11; 2.05; 2.13 | 2,194 | 2,002 | 6.6; 195 | 118; 536 |
| `fb3032d8` | 18896 | 5.94; 7.98; 8.03 | 2,102 | 2,001 | 5.0; 185 | 130; 571 |
| `124b0f3c` | 385 | 1.12; 2.06; 2.10 | 2,203 | 2,001 | 6.9; 184 | 121; 542 |

`busy`: 200 seats, 10,000 a second, 390,000 paid.

| commit | seed | wait, s | saved, ms | gap, ms | validator: CPU s; MiB | replicas: CPU s; MiB |
|---|---|---|---|---|---|---|
| `fb3032d8` | 3659 | 6.21; 8.18; 8.30 | 2,291 | 2,001 | 13.9; 300 | 145; 874 |
| `124b0f3c` | 4202 | 3.28; 4.43; 4.71 | 3,224 | 2,010 | 32.2; 273 | 157; 820 |
| `fb3032d8` | 2885 | 6.26; 8.23; 8.32 | 2,403 | 2,011 | 18.6; 289 | 160; 884 |
| `124b0f3c` | 11969 | 3.14; 4.15; 4.23 | 2,215 | 2,002 | 17.5; 258 | 114; 838 |
| `fb3032d8` | 18896 | 6.19; 8.16; 8.26 | 2,215 | 2,001 | 13.0; 301 | 131; 883 |
| `124b0f3c` | 385 | 3.17; 4.15; 4.21 | 2,207 | 2,001 | 17.3; 269 | 119; 837 |

`stuck`: one seat of 51 never signs, blocks of 250 ms, 3,510 paid.

| commit | seed | wait, s | saved, ms | gap, ms | validator: CPU s; MiB | replicas: CPU s; MiB |
|---|---|---|---|---|---|---|
| `fb3032d8` | 9339 | 103.5; 126.6; 127.9 | 5,740 | 1,317 | 20.1; 164 | 415; 280 |
| `124b0f3c` | 6465 | 0.23; 74.1; 75.3 | 388 | 279 | 16.4; 138 | 293; 424 |
| `fb3032d8` | 5265 | 79.5; 83.0; 84.8 | 3,748 | 681 | 17.0; 171 | 505; 273 |
| `124b0f3c` | 29557 | 0.23; 73.7; 75.3 | 382 | 263 | 20.8; 157 | 386; 418 |
| `fb3032d8` | 4106 | 79.2; 82.9; 83.0 | 263 | 256 | 12.1; 177 | 375; 271 |
| `124b0f3c` | 28219 | 0.23; 73.8; 75.2 | 303 | 252 | 16.1; 136 | 280; 432 |

`power`: all replicas are down for 5 s, blocks of 250 ms, 780 paid.

| commit | seed | wait, s | saved, ms | gap, ms | validator: CPU s; MiB | replicas: CPU s; MiB |
|---|---|---|---|---|---|---|
| `fb3032d8` | 9339 | 1.01; 120.5; 120.8 | 6,115 | 6,134 | 11.0; 141 | 199; 279 |
| `124b0f3c` | 6465 | 0.16; 5.9; 6.3 | 6,123 | 6,105 | 4.3; 127 | 64; 261 |
| `fb3032d8` | 5265 | 62.8; 82.0; 82.1 | 6,322 | 6,299 | 6.9; 132 | 171; 266 |
| `124b0f3c` | 29557 | 0.19; 7.1; 7.3 | 6,672 | 6,611 | 5.3; 123 | 70; 262 |
| `fb3032d8` | 4106 | 63.7; 81.9; 82.0 | 6,103 | 6,210 | 5.2; 127 | 146; 263 |
| `124b0f3c` | 28219 | 0.16; 6.9; 7.1 | 6,676 | 6,803 | 4.2; 126 | 62; 260 |

`light`: an hourly chain, 29,250 paid, each after a wait of at most 82 blocks from the epoch's close.

| commit | seed | wait, s | saved, ms | gap, ms | validator: CPU s; MiB | replicas: CPU s; MiB |
|---|---|---|---|---|---|---|
| `fb3032d8` | 9339 | 60.3; 76.6; 76.8 | 520 | 1,671 | 3.6; 126 | 106; 300 |
| `124b0f3c` | 6465 | 59.1; 75.8; 76.0 | 504 | 502 | 2.7; 127 | 94; 300 |
| `fb3032d8` | 5265 | 58.6; 74.7; 74.9 | 585 | 525 | 3.4; 123 | 105; 311 |
| `124b0f3c` | 29557 | 59.2; 75.6; 75.8 | 531 | 514 | 3.3; 127 | 108; 299 |
| `fb3032d8` | 4106 | 59.2; 75.5; 75.7 | 508 | 501 | 2.6; 117 | 97; 308 |
| `124b0f3c` | 28219 | 59.2; 75.8; 76.1 | 508 | 501 | 2.6; 127 | 93; 300 |

## Every flood

An hourly chain with blocks of 500 ms meets 2,400 false claims, while its one honest validator is censored and wiped and its leader is killed. Each run paid 39,000 withdrawals. The wait is the longest from the epoch's close. The first six had 16 cores, and the others 24.

| commit | seed | wait: blocks; s | best lie, ticks | wiped validator's return, blocks | saved, ms | gap, ms | validator: CPU s; MiB | replicas: CPU s; MiB |
|---|---|---|---|---|---|---|---|---|
| `fb3032d8`, **failed** | 9339 | 381; 208.8 | 112 | 18 | 20,922 | 2,781 | 105.9; 502 | 827; 1,191 |
| `124b0f3c` | 6465 | 309; 154.5 | 110 | 9 | 505 | 519 | 84.3; 498 | 442; 1,236 |
| `fb3032d8` | 5265 | 317; 159.1 | 112 | 14 | 611 | 951 | 99.2; 468 | 537; 1,154 |
| `124b0f3c` | 29557 | 309; 154.5 | 111 | 11 | 534 | 592 | 97.7; 493 | 523; 1,190 |
| `fb3032d8` | 4106 | 311; 155.6 | 107 | 10 | 503 | 960 | 85.6; 467 | 434; 1,140 |
| `124b0f3c` | 28219 | 309; 154.5 | 110 | 10 | 497 | 515 | 83.2; 490 | 407; 1,182 |
| `6287170` | 14169 | 500; 255.6 | 111 | 22 | 520 | 1,057 | 162.0; 608 | 291; unreported |
| `d01145b7` | 5382 | 310; 155.0 | 110 | 10 | 495 | 532 | 86.5; 496 | 484; 1,226 |
| `6287170` | 30798 | 499; 254.4 | 111 | 23 | 508 | 975 | 156.5; 614 | 282; unreported |
| `d01145b7` | 2546 | 309; 154.5 | 109 | 9 | 497 | 525 | 83.2; 488 | 445; 1,103 |
| `6287170` | 29594 | 499; 254.4 | 108 | 22 | 507 | 1,082 | 154.8; 580 | 258; unreported |
| `d01145b7` | 7769 | 310; 155.0 | 111 | 11 | 497 | 522 | 89.6; 490 | 442; 1,123 |

## The light load and committing, against 6287170

Each run of `light` paid 29,250 and waited 82 blocks. `bench commit` rebuilds a history of 4.2 billion steps on 8 cores.

| commit | seed | saved, ms | gap, ms | validator: CPU s; MiB | replicas: CPU s; MiB | `bench commit`: s; MiB |
|---|---|---|---|---|---|---|
| `6287170` | 32219 | 515 | 555 | 1.7; 188 | 59; unreported | 41.3; 158 |
| `d01145b7` | 4407 | 498 | 501 | 2.7; 122 | 112; 302 | 9.1; 239 |
| `6287170` | 28063 | 508 | 522 | 1.2; 128 | 55; unreported | 42.0; 158 |
| `d01145b7` | 20679 | 498 | 501 | 2.7; 126 | 109; 310 | 7.8; 239 |
| `6287170` | 24345 | 507 | 513 | 1.1; 138 | 50; unreported | 41.9; 158 |
| `d01145b7` | 2110 | 496 | 501 | 2.5; 126 | 96; 299 | 10.6; 239 |
