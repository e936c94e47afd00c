package client

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/sys/textfile"
)

// CheckOutput fails if writing a file would destroy a secret key, what the kestrel command has stored of a key's orders or
// of what an authority has signed, or one of the inputs. Call it before you write to a name that may have been mistyped.
func CheckOutput(path string, inputs ...string) error {
	if dir := storeOf(path); dir != "" {
		return fmt.Errorf("%s would overwrite or damage what is stored for a key in %s", path, dir)
	}
	out, err := os.Stat(path)
	if err != nil || !out.Mode().IsRegular() {
		return nil //nolint:nilerr // Nothing would be lost, and writing says what is wrong.
	}
	for _, name := range inputs {
		if input, err := os.Stat(name); err == nil && os.SameFile(input, out) {
			return fmt.Errorf("that would overwrite %s, which is an input", name)
		}
	}
	start, err := readStart(path)
	if err != nil {
		return fmt.Errorf("that might overwrite a key: %w", err)
	}
	if _, err := x509.ParsePKCS8PrivateKey(start); err == nil || secretKey.Match(textfile.Decode(start)) {
		return fmt.Errorf("that would overwrite the key in %s", path)
	}
	return nil
}

// secretKey matches a key file of any format, and a private key in PEM.
var secretKey = regexp.MustCompile(`^\s*([[:xdigit:]]{64}\s*$|kestrel key )|PRIVATE KEY-----`)

// readStart reads more of a file than any key takes, even after its certificates.
func readStart(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	start, err := io.ReadAll(io.LimitReader(file, 1<<20))
	return start, errors.Join(err, file.Close())
}

// storedName matches the command's own names in a directory of orders. The user may have chosen one that holds other files too.
var storedName = regexp.MustCompile(`^(chain|references|(outcomes|payouts)-[[:xdigit:]]{64}|.*\.(json|finished|rejected|lock))$`)

// issuedName matches the files of an authority's record, which may lie anywhere, and without its key.
var issuedName = regexp.MustCompile(`^(replica-\d+-generation-\d+\.json|founded-[[:xdigit:]]{64}|witnesses-[[:xdigit:]]{64}-\d+)$`)

// storeOf returns the directory of orders, or the authority's record, of which a path is or would be a part. It is empty if there is none.
func storeOf(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	} else if dir, err := filepath.EvalSymlinks(filepath.Dir(path)); err == nil {
		path = filepath.Join(dir, filepath.Base(path))
	}
	path, _ = filepath.Abs(path) // Without a working directory, nothing can be written there either.
	if issuedName.MatchString(filepath.Base(path)) {
		return filepath.Dir(path)
	}
	for dir := filepath.Dir(path); dir != path; path, dir = dir, filepath.Dir(dir) {
		if isBesideKey(dir, ".issued") || storedName.MatchString(filepath.Base(path)) && holdsOrders(dir) {
			return dir
		}
	}
	return ""
}

// isBesideKey reports whether a directory is named after a file beside it. The suffix alone may be a user's own, as in invoices.issued.
func isBesideKey(dir, suffix string) bool {
	keyFile, named := strings.CutSuffix(dir, suffix)
	info, err := os.Stat(keyFile)
	return named && err == nil && !info.IsDir()
}

// holdsOrders goes by a directory's place, or by the file that says which chain its orders are for.
func holdsOrders(dir string) bool {
	if isBesideKey(dir, ".orders") {
		return true
	}
	pin := filepath.Join(dir, "chain")
	if info, err := os.Stat(pin); err != nil || !info.Mode().IsRegular() {
		return false
	}
	text, err := readStart(pin)
	return err != nil || new(chain.ID).UnmarshalText(text) == nil
}
