package appbuild

import (
	"regexp"
	"strconv"
	"strings"
)

// Go's linker keeps no symbol for a text or a literal table, and does not say which words are addresses. The compiler's listing has both.

var (
	listedSymbol    = regexp.MustCompile(`^([^\t].*|) (S[A-Z]+) [a-zA-Z ]*size=(\d+)`) // Some have no name.
	listedReference = regexp.MustCompile(`^\trel (\d+)\+[48] t=R_(?:ADDR|RISCV_\w+) (.*)([+-]\d+)$`)
)

// listed is what the compiler says of a function or some data.
type listed struct {
	readOnly   bool
	size       uint64
	references map[uint64]reference // by their offsets in it
}

// reference is an address that the compiler has left to the linker. Its offset may lead outside the symbol that it names.
type reference struct {
	name   string
	offset int64
}

// parseListing reads the output of the compiler's flag -S, and gives each symbol by its name.
func parseListing(text string) map[string]listed {
	symbols, last := map[string]listed{}, listed{references: map[uint64]reference{}}
	number := func(digits string) int64 {
		n, _ := strconv.ParseInt(digits, 10, 64) // The patterns let only numbers through.
		return n
	}
	for line := range strings.SplitSeq(text, "\n") {
		if m := listedSymbol.FindStringSubmatch(line); m != nil {
			last = listed{readOnly: m[2] == "SRODATA", size: uint64(number(m[3])), references: map[uint64]reference{}}
			symbols[m[1]] = last
		} else if m := listedReference.FindStringSubmatch(line); m != nil {
			last.references[uint64(number(m[1]))] = reference{m[2], number(m[3])}
		}
	}
	return symbols
}
