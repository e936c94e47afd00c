package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/internal/replica/backup"
)

type backupCmd struct {
	backup.Config
	jsonFlag
}

// Help is kong's hook for a longer description.
func (*backupCmd) Help() string {
	return "The replica may be running. The backup keeps every block that it has been given, and can be put in place of a data directory. " +
		"If this fails or is killed, the last backup is still whole."
}

func (c *backupCmd) Run(ctx context.Context) error {
	ended := make(chan error, 1)
	go func() {
		report, err := backup.Run(ctx, c.Config)
		if report.Last > 0 {
			err = errors.Join(err, c.show(report))
		}
		ended <- err
	}()
	// A call to a disk that hangs cannot be cancelled, and a backup may be abandoned at any point.
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return errors.New("interrupted; the last backup is still whole")
	}
}

func (c *backupCmd) show(r backup.Report) error {
	if c.JSON {
		return printJSON(r)
	}
	fmt.Printf("The backup holds blocks %d to %d, of which %d are new, and the state after epoch %d. Its last block was made at %s.\n",
		r.First, r.Last, r.Added, r.RecordedEpoch, r.Time.UTC().Format(time.RFC3339))
	if r.Lacking > 0 {
		fmt.Printf("It lacks %d old blocks between those. Run this on a replica that still has them.\n", r.Lacking)
	}
	return nil
}
