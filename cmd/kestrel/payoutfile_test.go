package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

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

// Bug 2732.
func TestResultsWithAHardLinkOrAnACLStayTheSameFile(t *testing.T) {
	const acl = "\x02\x00\x00\x00" + // The owner and user 1234 may write, and the group may not.
		"\x01\x00\x06\x00\xff\xff\xff\xff\x02\x00\x06\x00\xd2\x04\x00\x00\x04\x00\x00\x00\xff\xff\xff\xff" +
		"\x10\x00\x06\x00\xff\xff\xff\xff\x20\x00\x00\x00\xff\xff\xff\xff"
	for name, add := range map[string]func(string) error{
		"link": func(path string) error { return os.Link(path, path+"2") },
		"ACL":  func(path string) error { return unix.Setxattr(path, "system.posix_acl_access", []byte(acl), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			c := payoutCmd{Out: filepath.Join(t.TempDir(), "file")}
			must(t, os.WriteFile(c.Out, []byte("earlier"), 0o600))
			if err := add(c.Out); err != nil {
				t.Skipf("this file system takes none: %v", err)
			}
			earlier, err := os.Open(c.Out)
			must(t, err)
			defer earlier.Close()
			out, err := c.openResults()
			must(t, err)
			must(t, writeResults(&wallet.Wallet{Out: io.Discard, Notes: io.Discard}, []*wallet.RowResult{{Row: 2, Reference: "rent", Result: "paid"}}, out))
			if text, _ := io.ReadAll(earlier); !strings.Contains(string(text), "rent") {
				t.Errorf("the file that has it holds %q", text)
			}
		})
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
