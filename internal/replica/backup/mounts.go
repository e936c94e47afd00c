package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A backup's directory is made if it is not there, and it is not there either while its disk is not mounted. Nothing in
// the place itself tells the two apart. But a machine that mounts the disk at each boot has written down where it belongs.

// mountTables is the text of the files that say what should be mounted, and what is.
type mountTables struct {
	fstab   string
	units   []string // systemd's mount units
	mounted string   // in the format of fstab
}

// readMountTables leaves empty whatever cannot be read, and that then refuses nothing.
func readMountTables() mountTables {
	read := func(path string) string {
		text, _ := os.ReadFile(path)
		return string(text)
	}
	tables := mountTables{fstab: read("/etc/fstab"), mounted: read("/proc/self/mounts")}
	units, _ := filepath.Glob("/etc/systemd/system/*.mount")
	for _, unit := range units {
		tables.units = append(tables.units, read(unit))
	}
	return tables
}

// checkMounted fails if a directory belongs on a disk that is not mounted.
func (t mountTables) checkMounted(dir string) error {
	mounted, due := mountPoints(t.mounted), mountPoints(t.fstab)
	if len(mounted) == 0 {
		return nil
	}
	for _, unit := range t.units {
		for _, where := range unitsMountPoint.FindAllStringSubmatch(unit, -1) {
			due = append(due, filepath.Clean(where[1]))
		}
	}
	target := followLinks(dir)
	for _, point := range due {
		// Only the points above the directory are looked at, since any other may be on a disk that hangs.
		above := strings.HasPrefix(dir+"/", point+"/") || strings.HasPrefix(target+"/", point+"/")
		if above && !slices.Contains(mounted, followLinks(point)) {
			return fmt.Errorf("nothing is mounted on %s, though /etc/fstab or a mount unit names it: mount the backup's disk, or a new backup would be begun on the wrong one", point)
		}
	}
	return nil
}

var (
	unitsMountPoint = regexp.MustCompile(`(?m)^\s*Where\s*=\s*(/.*?)\s*$`)
	octalEscape     = regexp.MustCompile(`\\[0-3][0-7][0-7]`) // A space in a table is written as \040.
)

// mountPoints lists the second field of each line of a table.
func mountPoints(table string) (points []string) {
	for line := range strings.Lines(table) {
		fields := strings.Fields(line)
		if len(fields) < 2 || strings.HasPrefix(fields[0], "#") || !filepath.IsAbs(fields[1]) {
			continue
		}
		points = append(points, filepath.Clean(octalEscape.ReplaceAllStringFunc(fields[1], func(escape string) string {
			b, _ := strconv.ParseUint(escape[1:], 8, 8) // The pattern admits only what fits.
			return string([]byte{byte(b)})
		})))
	}
	return points
}

// followLinks follows the links in as much of a path as exists.
func followLinks(path string) string {
	resolved, err := filepath.EvalSymlinks(path)
	if err == nil {
		return resolved
	}
	parent := filepath.Dir(path)
	if parent == path {
		return path
	}
	return filepath.Join(followLinks(parent), filepath.Base(path))
}
