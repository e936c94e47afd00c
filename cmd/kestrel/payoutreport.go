package main

import (
	"bytes"
	"cmp"
	"os"
	"regexp"
)

// reportFile takes a payout's results. A file is written in place, so it keeps its owner, its rights and its links.
// A crash or a full disk may cut it short. That loses nothing, since the next run writes it from the wallet's record.
type reportFile struct {
	file    *os.File
	replace bool   // It is an ordinary file, and not a stream to add to.
	earlier []byte // what such a file held
}

// descriptor matches the name of a file that the shell has opened, perhaps to add to it.
var descriptor = regexp.MustCompile(`^/(dev|proc/self)/fd/\d+$`)

// openReport leaves an earlier run's results as they are, and never opens one of the inputs, or a key.
func openReport(path string, inputs ...string) (*reportFile, error) {
	if path == "-" {
		return &reportFile{file: os.Stdout}, nil
	}
	if err := refuseOverwrite(path, inputs...); err != nil {
		return nil, err
	}
	named, _ := os.Stat(path) // Opening it says what is wrong.
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if info, err := stream.Stat(); err == nil && os.SameFile(info, named) {
			return &reportFile{file: stream}, nil // If it were opened again, it would be written from two offsets.
		}
	}
	r := &reportFile{replace: (named == nil || named.Mode().IsRegular()) && !descriptor.MatchString(path)}
	mode := os.O_WRONLY | os.O_CREATE
	if !r.replace {
		mode |= os.O_APPEND
	}
	var err error
	if r.file, err = os.OpenFile(path, mode, 0o644); err != nil || !r.replace {
		return r, err
	}
	if r.earlier, err = os.ReadFile(path); err != nil {
		r.close()
	}
	return r, err
}

func (r *reportFile) write(text []byte) error {
	if !r.replace {
		_, err := r.file.Write(text)
		return err
	}
	if now, err := os.ReadFile(r.file.Name()); err == nil && bytes.Equal(now, text) {
		return nil
	}
	if err := r.file.Truncate(0); err != nil { // No line can then be part new and part old.
		return err
	}
	_, err := r.file.WriteAt(text, 0) // Runs that end together then write the same bytes, and not one copy each.
	return cmp.Or(err, r.file.Sync())
}

func (r *reportFile) close() {
	if r.file != os.Stdout && r.file != os.Stderr {
		_ = r.file.Close() // Whatever was written has been synced.
	}
}
