# Applications in Rust and Go

**The problem.** An application is plain RV64IM, but only C could be built. Neither other toolchain makes a freestanding program of 64 KiB at our addresses by itself.

## Rust

Rust has the target `riscv64im-unknown-none-elf`, but ships no library for it. The targets that have one all use compressed instructions.

| option | |
|---|---|
| Cargo's `-Zbuild-std` | It resolves the dependencies of all of `std`, so it needs the registry even for `core`. It failed on a machine with no network. |
| Teach the converter compressed instructions. | An application's addresses assume 4 bytes for each, and atomics would still be missing. |
| **Call `rustc` on the source of `core`, and link with GCC.** | The first build takes 17 s of the processor, and is kept in the user's cache. Later ones take a second. |

The crate `compiler_builtins` is empty in our build, since libgcc and our `memcpy` already have what it would. LLVM writes a trap as `unimp`, which the converter had refused.
The price is that an application can use no other crate, unless it has that as a module. The tests of Rust are skipped where `rust-src` is missing.

## Go

Go's linker always adds 1.5 MB of runtime, and cannot put data where an application's lies. The kernel's own build keeps only `main`'s functions, and allows no data at all, so not even the text of a rejection.
TinyGo was not to be had. So `app build` links as usual, and then copies out what `main` can reach, correcting each address. That is simple on this processor, where code names an address only by `jal` or by `auipc`.

- A system call is an empty Go function that the build replaces. An assembly function would have passed its arguments on the stack, at 128 fuel each.
- The linker joins all texts into one symbol. We first took the longest from the compiler's listing, and copied that much for each. That was [wrong](attacking-the-tuned-kernel.md#gos-extractor), so the listing now says what each address names.
- Every panic and the growth of the stack become a trap. `g` points at zeros, so no function finds its stack full.
- Data that may hold a pointer is refused, and so is an `init` function, which would otherwise be dropped in silence as C's constructors were.
- We first refused a generic function's dictionary, and with it our own `State[T]`. We then put it at address 0, since we took it that few functions read one. `slices.Sort` does, so it is now copied.
- `runtime.memequal` has vector instructions behind a flag. They become traps, and the flag stays 0.

| fuel | C | Rust | Go |
|---|---|---|---|
| a first purchase of tickets | 15,832 | 16,780 | 18,220 |
| a purchase by another buyer | 6,616 | 7,180 | 9,004 |
| asking how many one has | 1,964 | 2,648 | 3,860 |

Go pays for its stack's frames, in which each store costs 128.
