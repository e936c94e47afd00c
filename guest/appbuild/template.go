package appbuild

import _ "embed"

// Template is the source from which a new application starts.
//
//go:embed template/tickets.c
var Template string
