package setup

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"

	"github.com/kestrel-bridge/kestrel/internal/replica"
)

// Many tools keep a certificate and its key in one file, and an operator may name that file for each flag.
func TestAKeyThatSharesAFileWithItsCertificateIsNotPublished(t *testing.T) {
	dir, issued := t.TempDir(), must(issue([]string{"one.example"}))
	pair := issued.Pairs[0]
	both := slices.Concat(pair.Key, pair.Chain)
	given := &TLS{Pairs: []KeyPair{{Chain: both, Key: both}}, CA: slices.Concat(issued.CA, pair.Key)}
	if _, _, err := Init(dir, testPlan(), Layout{Replicas: []string{"one.example:7401"}, TLS: given, WithoutUplink: true}); err != nil {
		t.Fatal(err)
	}
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		mode := must(entry.Info()).Mode()
		if mode&0o077 != 0 && bytes.Contains(must(os.ReadFile(path)), []byte("PRIVATE KEY")) {
			t.Errorf("%s holds a private key, and has the mode %v", path, mode)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	if got := must(os.ReadFile(filepath.Join(dir, GenesisDir, CAFile))); !bytes.Equal(got, issued.CA) {
		t.Errorf("the published authority is %s", got)
	}
	if got := must(os.ReadFile(filepath.Join(dir, "replica1", tlsCertFile))); !bytes.Equal(got, pair.Chain) {
		t.Errorf("the replica's certificate is %s", got)
	}
}

func TestTheRunbookMovesEveryFileThatAReplacedReplicaNeeds(t *testing.T) {
	dir := t.TempDir()
	if _, _, err := Init(dir, testPlan(), Layout{Replicas: []string{"one.example:7401"}, WithoutUplink: true}); err != nil {
		t.Fatal(err)
	}
	var config replica.Config
	if err := toml.Unmarshal(must(os.ReadFile(filepath.Join(dir, "replica1", ConfigFile))), &config); err != nil {
		t.Fatal(err)
	}
	procedure := string(must(os.ReadFile("../../docs/runbook/replace-replica.md")))
	step := regexp.MustCompile(`(?m)^2\. .*`).FindString(procedure)
	for _, name := range []string{ConfigFile, config.Credentials, config.Genesis, config.TLSCert, config.TLSKey} {
		if !strings.Contains(step, "`"+name+"`") {
			t.Errorf("%s is left behind by: %s", name, step)
		}
	}
}
