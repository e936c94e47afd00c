package guest

import (
	"crypto/sha256"
	"embed"
	"io/fs"
	"slices"
	"sync"
)

//go:generate go run ./build ./kernel kernel.elf

var (
	//go:embed kernel.elf
	kernelFile string
	//go:embed released
	released embed.FS
)

// Kernel is the committed build of the kernel.
func Kernel() []byte { return []byte(kernelFile) }

var kernelNames = sync.OnceValue(func() [][sha256.Size]byte { return namesOfKernels(released) })

// namesOfKernels gives those of this build, and of each earlier release's.
func namesOfKernels(files fs.FS) [][sha256.Size]byte {
	names := namesOf(Kernel)()
	paths, _ := fs.Glob(files, "released/*.elf") // Only a bad pattern fails.
	for _, path := range paths {
		build, _ := fs.ReadFile(files, path) // It is embedded.
		names = append(names, namesOf(func() []byte { return build })()...)
	}
	return names
}

// IsKernel reports whether the guest that some terms name is this build of the kernel, or an earlier
// release's. Any file can declare abi.KernelContract, so only this says that the contract is kept.
func IsKernel(sum [sha256.Size]byte) bool { return slices.Contains(kernelNames(), sum) }
