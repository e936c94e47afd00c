package appbuild

import _ "embed"

// The sources from which a new application starts.
var (
	//go:embed template/tickets.c
	Template string
	//go:embed template/tickets.rs
	RustTemplate string
	//go:embed template/tickets.go.txt
	GoTemplate string
)
