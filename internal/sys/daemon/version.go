package daemon

import (
	"runtime/debug"
	"sync"
)

// release is set by tools/release, through the linker.
var release string

// Version names this build: its release, or else the date and the commit that
// it was built from. It is "devel" if the build recorded neither.
var Version = sync.OnceValue(func() string {
	if release != "" {
		return release
	}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" && build.Main.Version != "(devel)" {
		return build.Main.Version
	}
	return "devel"
})
