package replica

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// origin names a file's inode, and the time at which that was made. No tool that copies files can set those.
func origin(path string) (string, error) {
	var file unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &file) == nil && file.Mask&unix.STATX_BTIME != 0 {
		return fmt.Sprint(file.Ino, file.Btime.Sec, file.Btime.Nsec), nil
	}
	// The time of the inode's last change is as hard to forge, but a new owner or mode changes it too.
	var plain unix.Stat_t
	err := unix.Stat(path, &plain)
	return fmt.Sprint(plain.Ino, plain.Ctim), err
}
