package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/ui/sheet"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

type payoutCmd struct {
	File string `arg:"" type:"path" help:"A CSV file with the columns reference, to and amount, in dollars, and perhaps tag."`
	Out  string `type:"path" notempty:"" env:"-" placeholder:"FILE" help:"Where to write each row's result. By default, rows.results.csv for rows.csv."`

	// Wait, Yes and Force are off by default for the same reasons as a single withdrawal's. See journal/payouts.md.
	Wait  bool `help:"Wait until each row is paid or rejected."`
	Yes   bool `short:"y" help:"Sign without asking. A command asks only on a terminal."`
	Force bool `env:"-" help:"Send the rows though a watcher calls their total an overdraft."`

	MaxAccountFee uint64 `type:"dollars" placeholder:"DOLLARS" help:"Open an account for each recipient who has none, for at most this much."`
	MaxTip        uint64 `type:"dollars" default:"1.00" help:"The most dollars to bid for each row's place in a crowded block."`
	OrdersDir     string `type:"path" notempty:"" placeholder:"DIR" help:"Where to keep this key's orders. By default, beside the key file."`
	walletFlags
}

func (c *payoutCmd) Run(ctx context.Context) error {
	text, err := os.ReadFile(c.File)
	if err != nil {
		return err
	}
	rows, err := sheet.ReadPayouts(text)
	if err != nil {
		return fmt.Errorf("nothing was sent, since %s cannot be read:\n%w", c.File, err)
	}
	w, err := signFlags{walletFlags: c.walletFlags, MaxTip: c.MaxTip, OrdersDir: c.OrdersDir, Yes: c.Yes, Force: c.Force}.ProvideWallet()
	if err != nil {
		return err
	}
	w.MaxAccountFee = &c.MaxAccountFee
	if c.Out == "" {
		c.Out = strings.TrimSuffix(c.File, filepath.Ext(c.File)) + ".results.csv"
	}
	out, err := c.openResults()
	if err != nil {
		return fmt.Errorf("nothing was sent, since the results cannot be written; name another file with --out: %w", err)
	}
	defer out.Close()

	for _, row := range rows {
		if row.Unended {
			fmt.Fprintln(w.Notes, describeUnended(row))
		}
	}
	results, failure := w.Payout(ctx, rows, c.Wait)
	if err := writeResults(w, results, out); err != nil {
		return errors.Join(failure, fmt.Errorf("writing the results, which another run can do: %w", err))
	}
	fmt.Fprintf(w.Notes, "Each row's result is in %s.\n", c.Out)
	return failure
}

// describeUnended shows how a last row was read that may have been cut short.
func describeUnended(row sheet.Row) string {
	text := fmt.Sprintf("Row %d has no line ending. If the file is whole, it pays %s under the reference %q", row.Line, phrase.Dollars(row.Amount), row.Reference)
	if row.Tag != "" {
		text += fmt.Sprintf(", with the tag %q", row.Tag)
	}
	return text + "."
}

// writeResults replaces an earlier run's results, but keeps what only that run knew. It closes the file.
func writeResults(w *wallet.Wallet, results []*wallet.RowResult, out *os.File) error {
	info, err := out.Stat()
	if err != nil {
		return err
	}
	if !info.Mode().IsRegular() { // A pipe or a device has nothing to keep, or to cut.
		return errors.Join(w.ReportPayout(results, nil, out), out.Close())
	}
	earlier, err := os.ReadFile(out.Name())
	if err != nil {
		return err
	}
	var text bytes.Buffer
	reporting := w.ReportPayout(results, earlier, &text)
	if err := replaceFile(out.Name(), info, text.Bytes()); !errors.Is(err, errFixedInPlace) {
		return errors.Join(reporting, err, out.Close())
	}
	if _, err := out.Write(text.Bytes()); err != nil {
		return err
	}
	return errors.Join(reporting, out.Truncate(int64(text.Len())), out.Close())
}

var errFixedInPlace = errors.New("no other file can take its place")

// replaceFile leaves the old text whole unless all the new is on the disk. It fails with errFixedInPlace for
// a name like /dev/stdout, a file that is mounted, is another user's, or has a hard link, or a directory that takes no new file.
func replaceFile(name string, old os.FileInfo, text []byte) error {
	path, err := filepath.EvalSymlinks(name)
	if err != nil || path != name && (strings.HasPrefix(name, "/dev/") || strings.HasPrefix(name, "/proc/")) {
		return errFixedInPlace
	}
	draft, err := os.CreateTemp(filepath.Dir(path), ".results-")
	if err == nil {
		defer os.Remove(draft.Name())
		_, err = draft.Write(text)
		err = cmp.Or(err, copyACL(draft, path), draft.Chmod(old.Mode().Perm()), draft.Sync())
		if stat, _ := old.Sys().(*syscall.Stat_t); err == nil && stat.Nlink > 1 {
			err = errFixedInPlace // The draft has shown that the disk has room.
		}
		if err == nil {
			err = copyOwner(draft, old)
		}
		err = cmp.Or(draft.Close(), err)
	}
	if err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if errors.Is(err, os.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EBUSY) {
		return errFixedInPlace
	}
	return err
}

// copyACL gives the draft the ACL of the file at path. If that has none, it drops any that the draft has inherited.
func copyACL(draft *os.File, path string) error {
	const name = "system.posix_acl_access"
	acl, fd := make([]byte, 64<<10), int(draft.Fd()) // No attribute is larger.
	if size, err := unix.Getxattr(path, name, acl); err == nil {
		err = unix.Fsetxattr(fd, name, acl[:size], 0)
		if errors.Is(err, unix.EINVAL) { // It names a user whom this container does not know.
			return errFixedInPlace
		}
		return err
	}
	if _, err := unix.Fgetxattr(fd, name, nil); err == nil {
		return unix.Fremovexattr(fd, name)
	}
	return nil
}

// copyOwner fails with errFixedInPlace if this user may not give the draft the old file's owner and group.
func copyOwner(draft *os.File, old os.FileInfo) error {
	info, err := draft.Stat()
	if err != nil {
		return err
	}
	has, _ := info.Sys().(*syscall.Stat_t)
	want, _ := old.Sys().(*syscall.Stat_t)
	if (has.Uid != want.Uid || has.Gid != want.Gid) && draft.Chown(int(want.Uid), int(want.Gid)) != nil {
		return errFixedInPlace
	}
	return nil
}

// openResults leaves an earlier run's results as they are, and never opens the rows or the key.
func (c *payoutCmd) openResults() (*os.File, error) {
	if err := refuseOverwrite(c.Out, c.File, c.Key, c.CA); err != nil {
		return nil, err
	}
	return os.OpenFile(c.Out, os.O_WRONLY|os.O_CREATE, 0o644)
}
