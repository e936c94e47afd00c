package wallet

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"syscall"

	"github.com/gofrs/flock"
)

// ReportFile takes a payout's results. A stream is added to. An ordinary file is rewritten in place, so that it keeps its owner, its
// rights and its links. Runs take turns at that, and each first stores the new text in a draft, from which the next can finish the job.
type ReportFile struct {
	name   string
	stream *os.File // nil for an ordinary file
	target string   // that file's whole path, without links
}

// descriptor matches the name of a file that the shell has opened, perhaps to add to it.
var descriptor = regexp.MustCompile(`^/(dev|proc/self)/fd/\d+$`)

// OpenReport makes sure that a file can be written, and leaves what it holds. The name "-" means the standard output.
func OpenReport(path string) (*ReportFile, error) {
	if path == "-" {
		return &ReportFile{name: path, stream: os.Stdout}, nil
	}
	named, _ := os.Stat(path) // Opening it says what is wrong.
	for _, stream := range []*os.File{os.Stdout, os.Stderr} {
		if info, err := stream.Stat(); err == nil && os.SameFile(info, named) {
			return &ReportFile{name: path, stream: stream}, nil // If it were opened again, it would be written from two offsets.
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	if named != nil && !named.Mode().IsRegular() || descriptor.MatchString(path) {
		return &ReportFile{name: path, stream: file}, nil
	}
	target, err := filepath.EvalSymlinks(path)
	if err == nil {
		target, err = filepath.Abs(target)
	}
	return &ReportFile{name: path, target: target}, errors.Join(err, file.Close())
}

// IsStdout reports whether the results go to the standard output.
func (f *ReportFile) IsStdout() bool { return f.stream == os.Stdout }

// Close closes a stream that OpenReport has opened.
func (f *ReportFile) Close() {
	if f.stream != nil && f.stream != os.Stdout && f.stream != os.Stderr {
		_ = f.stream.Close() // Nothing is buffered.
	}
}

// updateReport gives change what a report holds, while no other run can write to it. It writes what that returns, unless it is nil.
func (w *Wallet) updateReport(ctx context.Context, f *ReportFile, change func(earlier []byte) ([]byte, error)) error {
	if f.stream != nil {
		text, err := change(nil)
		if text != nil {
			_, err = f.stream.Write(text)
		}
		return err
	}
	lock := flock.New(f.target, flock.SetFlag(os.O_RDWR|os.O_CREATE), flock.SetPermissions(0o644))
	defer lock.Close()
	if err := takeTurn(ctx, lock, w.Timeout); err != nil {
		return err
	}
	drafts := f.drafts(w.OrdersDir)
	earlier, err := f.readWhole(drafts)
	if err != nil {
		return err
	}
	text, err := change(earlier)
	if text == nil || bytes.Equal(text, earlier) {
		return err
	}
	info, err := os.Stat(f.target)
	if err != nil {
		return err
	}
	draft := drafts[0]
	err = writeSynced(draft, text, os.O_EXCL, info.Mode().Perm())
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		draft = drafts[1]
		err = cmp.Or(makeDir(w.OrdersDir), writeSynced(draft, text, os.O_EXCL, 0o600))
	}
	if err = cmp.Or(err, syncDir(filepath.Dir(draft))); err != nil {
		_ = os.Remove(draft) // The report is as it was.
		return err
	}
	return f.finish(draft, text)
}

// drafts gives the place beside the report, where every key finds a draft, and one for a report whose directory takes no new file.
func (f *ReportFile) drafts(ordersDir string) [2]string {
	name := fmt.Sprintf(".payout-%.8x.draft", sha256.Sum256([]byte(filepath.Base(f.target))))
	return [2]string{filepath.Join(filepath.Dir(f.target), name), filepath.Join(ordersDir, fmt.Sprintf("%x%s", sha256.Sum256([]byte(f.target)), name))}
}

// readWhole returns what the report holds, once it has finished the work of a run that stopped while it wrote.
func (f *ReportFile) readWhole(drafts [2]string) ([]byte, error) {
	held, err := os.ReadFile(f.target)
	if err != nil {
		return nil, err
	}
	for _, draft := range drafts {
		if info, err := os.Lstat(draft); err != nil {
			continue
		} else if !info.Mode().IsRegular() { // A link could lead to a secret, which would be copied into the report.
			return nil, fmt.Errorf("%s is no draft of the results; move it away", draft)
		}
		text, err := os.ReadFile(draft)
		if err != nil {
			return nil, err
		}
		if written, _, _ := bytes.Cut(held, []byte{0}); bytes.HasPrefix(text, written) { // A power cut leaves zeros for what was not synced.
			return text, f.finish(draft, text)
		} else if err := os.Remove(draft); err != nil { // The report had not been touched.
			return nil, err
		}
	}
	return held, nil
}

func (f *ReportFile) finish(draft string, text []byte) error {
	if err := writeSynced(f.target, text, os.O_TRUNC, 0o644); err != nil {
		return err
	}
	return os.Remove(draft)
}

func writeSynced(path string, text []byte, flag int, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Sync(), file.Close())
}
