//go:build !linux

package replica

// origin is not known on other systems, so there a word is tied only to its stub's bytes.
func origin(string) (string, error) { return "", nil }
