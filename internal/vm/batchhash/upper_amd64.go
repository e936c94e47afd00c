package batchhash

import "golang.org/x/sys/cpu"

func clearUpperHalves() {
	if cpu.X86.HasAVX {
		vzeroupper()
	}
}

func vzeroupper()

// stateInUse has a bit for each group of registers that is not in its first
// state. It is here for the test, since a test file cannot hold assembly.
func stateInUse() uint32
