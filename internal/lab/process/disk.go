package process

// Disk stands between a child and its files, and decides how long each call takes.
type Disk struct {
	// Dir holds the child's data. If it is empty, only flushes are held, of
	// whatever file, and the child's other calls keep their speed.
	Dir string
	// Hold is given each call that the child makes to Dir, to a file under it, or
	// to its log. The call is carried out once Hold returns. Calls of Hold overlap.
	Hold func(Call)
}

// Call is one system call of a child.
type Call struct {
	Name   string // This is the kernel's name for it, such as pread64.
	Effect Effect
	Path   string // This is relative to Disk.Dir. It is empty for the log, and if there is no Dir.
}

// Effect is what a call asks of a disk.
type Effect uint8

// The effects.
const (
	Reads    Effect = iota // It reads what a file or a directory holds.
	Flushes                // It waits until earlier writes are durable.
	Logs                   // It writes to the standard output or error.
	Anything               // It writes, opens, closes, examines, renames or removes.
)
