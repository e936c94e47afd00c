// Package scenarios holds the drills that the bridge is known to pass.
// docs/scenarios.md says how to run them and how to write another.
package scenarios

import _ "embed"

// Demo is what `kestrel demo` plays.
//
//go:embed demo-continuous.toml
var Demo []byte
