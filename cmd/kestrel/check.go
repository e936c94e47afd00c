package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/kestrel-bridge/kestrel/internal/check"
)

type checkCmd struct {
	Dir string `arg:"" type:"existingdir" help:"The record, or the output of a drill."`
	jsonFlag
}

func (c *checkCmd) Run(ctx context.Context) error {
	report, err := check.Dir(ctx, c.Dir)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(report)
	} else {
		_, err = fmt.Print(report)
	}
	if err == nil && !report.OK {
		err = errors.New("a promise was broken")
	}
	return err
}
