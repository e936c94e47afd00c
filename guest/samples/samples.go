// Package samples embeds the images of a few applications, so that tests and drills need no C compiler.
package samples

import _ "embed"

//go:generate go run ../../cmd/kestrel app build ../../examples/swap/swap.c -o swap.app
//go:generate go run ../../cmd/kestrel app build testdata/loop.c -o loop.app
//go:generate go run ../../cmd/kestrel app build ../appbuild/template/tickets.c -o tickets.app

var (
	//go:embed swap.app
	swap string
	//go:embed loop.app
	loop string
)

// Swap is the image of examples/swap.
func Swap() []byte { return []byte(swap) }

// Loop is the image of an application that takes its caller's limit, and then runs out of fuel.
func Loop() []byte { return []byte(loop) }

// A turn of the loop takes fewer steps than its fuel, and so does all that comes before and after the turns.
const turnSteps, turnFuel, unturned = 17, 20, 1400

// LoopSteps is a lower bound on the steps that the kernel executes for a call to the loop with so much fuel.
func LoopSteps(fuel uint64) uint64 { return max(fuel/turnFuel*turnSteps, unturned) - unturned }

// LoopFuel is enough fuel for a call to the loop to execute so many steps.
func LoopFuel(steps uint64) uint64 { return ((steps+unturned)/turnSteps + 1) * turnFuel }
