package guest

import (
	"crypto/sha256"
	_ "embed"
	"slices"
)

//go:generate go run ./build ./kernel kernel.elf

//go:embed kernel.elf
var kernelFile string

// Kernel is the committed build of the kernel.
func Kernel() []byte { return []byte(kernelFile) }

var kernelNames = namesOf(Kernel)

// IsKernel reports whether the guest that some terms name is a released build of the kernel. Any file can
// declare abi.KernelContract, so only this says that it is kept. List each build that is released, by both of its names.
func IsKernel(sum [sha256.Size]byte) bool { return slices.Contains(kernelNames(), sum) }
