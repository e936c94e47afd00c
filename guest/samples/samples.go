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
