package storage

import (
	"os"
	"path/filepath"
)

// UsersState is the path of a directory in which this user's processes remember something. It is empty if the user has no home.
func UsersState(name string) string {
	state := os.Getenv("XDG_STATE_HOME")
	if !filepath.IsAbs(state) {
		home, err := os.UserHomeDir()
		if err != nil {
			return ""
		}
		state = filepath.Join(home, ".local", "state")
	}
	return filepath.Join(state, "kestrel", name)
}
