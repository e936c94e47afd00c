#!/bin/sh
# Builds swap.c into the file given, or swap.elf. Debian's package for the
# compiler is gcc-riscv64-unknown-elf.
here=$(dirname "$0")
exec riscv64-unknown-elf-gcc -march=rv64im -mabi=lp64 -mno-relax -O2 -Wall -Wextra -Werror \
	-ffile-prefix-map="$here/"= -ffreestanding -nostdlib -s -I "$here/../../guest/include" -o "${1:-$here/swap.elf}" "$here/swap.c"
