#!/bin/sh
# Builds miner.c into the file given, or miner.elf. Debian's package for the
# compiler is gcc-riscv64-unknown-elf.
here=$(dirname "$0")
exec riscv64-unknown-elf-gcc -march=rv64im -mabi=lp64 -mno-relax -O2 -Wall -Wextra -Werror \
	-ffreestanding -nostdlib -s -o "${1:-$here/miner.elf}" "$here/miner.c"
