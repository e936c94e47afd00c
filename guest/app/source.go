package app

import _ "embed"

// Source is the rest of this package, which `kestrel app build` compiles with each application.
//
//go:embed app.go
var Source string
