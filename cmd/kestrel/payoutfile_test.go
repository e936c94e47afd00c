package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kestrel-bridge/kestrel/internal/lab/known"
	"github.com/kestrel-bridge/kestrel/internal/ui/wallet"
)

// They were written over the earlier ones, so a full disk left neither (bug 2542).
func TestNewResultsTouchNoByteOfTheEarlierOnes(t *testing.T) {
	file, c := filepath.Join(t.TempDir(), "file"), payoutCmd{Out: filepath.Join(t.TempDir(), "link")}
	must(t, os.WriteFile(file, []byte("earlier"), 0o600))
	must(t, os.Chmod(file, 0o640))
	must(t, os.Symlink(file, c.Out))
	earlier, err := os.Open(file)
	must(t, err)
	defer earlier.Close()
	out, err := c.openResults()
	must(t, err)
	must(t, writeResults(&wallet.Wallet{Out: io.Discard, Notes: io.Discard}, []*wallet.RowResult{{Row: 2, Reference: "rent", Result: "paid"}}, out))

	if text, _ := io.ReadAll(earlier); string(text) != "earlier" {
		t.Errorf("the earlier file now holds %q", text)
	}
	info, err := os.Stat(file)
	must(t, err)
	if text, _ := os.ReadFile(file); !strings.Contains(string(text), "rent") || info.Mode() != 0o640 {
		t.Errorf("the new one has the mode %v, and holds %q", info.Mode(), text)
	}
}

// writeRent writes the result of one row.
func writeRent(t *testing.T, c payoutCmd, result, id string) {
	t.Helper()
	out, err := c.openResults()
	must(t, err)
	must(t, writeResults(&wallet.Wallet{Out: io.Discard, Notes: io.Discard}, []*wallet.RowResult{{Row: 2, Reference: "rent", Result: result, ID: id}}, out))
}

func TestResultsWithAHardLinkStayTheSameFile(t *testing.T) { // bug 2732
	c := payoutCmd{Out: filepath.Join(t.TempDir(), "file")}
	must(t, os.WriteFile(c.Out, []byte("earlier"), 0o600))
	must(t, os.Link(c.Out, c.Out+"2"))
	writeRent(t, c, "paid", "")
	if text, _ := os.ReadFile(c.Out + "2"); !strings.Contains(string(text), "rent") {
		t.Errorf("the link holds %q", text)
	}
}

func TestNewResultsHaveTheACLOfTheEarlierOnesAndTouchNoByteOfThem(t *testing.T) { // bugs 2732 and 2822
	const acl = "\x02\x00\x00\x00" + // The owner and user 1234 may write, and the group may not.
		"\x01\x00\x06\x00\xff\xff\xff\xff\x02\x00\x06\x00\xd2\x04\x00\x00\x04\x00\x00\x00\xff\xff\xff\xff" +
		"\x10\x00\x06\x00\xff\xff\xff\xff\x20\x00\x00\x00\xff\xff\xff\xff"
	for kind, holder := range map[string]string{"access": "file", "default": "."} {
		t.Run(kind, func(t *testing.T) {
			dir := t.TempDir()
			c := payoutCmd{Out: filepath.Join(dir, "file")}
			must(t, os.WriteFile(c.Out, []byte("earlier"), 0o640))
			if err := unix.Setxattr(filepath.Join(dir, holder), "system.posix_acl_"+kind, []byte(acl), 0); err != nil {
				t.Skipf("this file system takes none: %v", err)
			}
			rights := func() string {
				list := make([]byte, 100)
				size, _ := unix.Getxattr(c.Out, "system.posix_acl_access", list)
				info, err := os.Stat(c.Out)
				must(t, err)
				return fmt.Sprintf("%v %x", info.Mode(), list[:max(size, 0)])
			}
			before := rights()
			earlier, err := os.Open(c.Out)
			must(t, err)
			defer earlier.Close()
			writeRent(t, c, "paid", "")
			if text, _ := io.ReadAll(earlier); string(text) != "earlier" {
				t.Errorf("the earlier file now holds %q", text)
			}
			if text, _ := os.ReadFile(c.Out); !strings.Contains(string(text), "rent") || rights() != before {
				t.Errorf("the new one holds %q, and has the rights %s in place of %s", text, rights(), before)
			}
		})
	}
}

// tearResults leaves results with a hard link as a crash would, between the first byte that is written in place and the last.
func tearResults(t *testing.T) payoutCmd {
	c := payoutCmd{Out: filepath.Join(t.TempDir(), "file")}
	writeRent(t, c, "saved", "its-id")
	must(t, os.Link(c.Out, c.Out+"2"))
	unwritable, err := os.Open(c.Out)
	must(t, err)
	defer unwritable.Close()
	if writeResults(&wallet.Wallet{Out: io.Discard, Notes: io.Discard}, []*wallet.RowResult{{Row: 2, Reference: "rent", Result: "unknown"}}, unwritable) == nil {
		t.Fatal("the run did not stop at its write")
	}
	must(t, os.Truncate(c.Out, 70))
	return c
}

func TestTheNextRunMendsResultsThatACrashTore(t *testing.T) {
	bug, c := known.Bug(t, 2823), tearResults(t)
	writeRent(t, c, "unknown", "")
	if text, _ := os.ReadFile(c.Out); !strings.Contains(string(text), "saved,its-id") {
		bug.Errorf("they hold %q", text)
	}
}

// After one payout by root, the file's owner could write no more results (bug 2680).
func TestNewResultsKeepTheOwnerOfTheEarlierOnes(t *testing.T) {
	c := payoutCmd{Out: filepath.Join(t.TempDir(), "file")}
	out, err := c.openResults()
	must(t, err)
	if err := out.Chown(1234, 5678); err != nil {
		t.Skipf("only root can give a file away: %v", err)
	}
	must(t, writeResults(&wallet.Wallet{Out: io.Discard, Notes: io.Discard}, []*wallet.RowResult{{Row: 2, Reference: "rent", Result: "paid"}}, out))
	info, err := os.Stat(c.Out)
	must(t, err)
	if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 1234 || owner.Gid != 5678 {
		t.Errorf("it now belongs to %d:%d", owner.Uid, owner.Gid)
	}
}
