package genesisdir_test

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
)

// A replica that cannot start asks for the genesis before it knows which keys have been replaced.
func TestAThiefsGenesisTakesLittleMoreMemoryThanItsBytes(t *testing.T) {
	const size = 8 << 20
	add := func(z *zip.Writer, name, text string) {
		w, err := z.CreateHeader(&zip.FileHeader{Name: name, Method: zip.Store})
		if err == nil {
			_, err = w.Write([]byte(text))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	seats := `{"seats":[` + strings.Repeat("{},", size/3) + "{}]}"
	for name, fill := range map[string]func(*zip.Writer){
		"millions of seats":       func(z *zip.Writer) { add(z, "genesis.json", seats) },
		"those under a near name": func(z *zip.Writer) { add(z, "./genesis.json", seats) },
		"a crowd of files": func(z *zip.Writer) {
			for i := range size / 100 {
				add(z, fmt.Sprint(i), "")
			}
		},
		"files in deep folders": func(z *zip.Writer) {
			for i := range size >> 17 {
				add(z, fmt.Sprint(i, strings.Repeat("/a", 32_000)), "")
			}
		},
	} {
		var sent bytes.Buffer
		z := zip.NewWriter(&sent)
		fill(z)
		if err := z.Close(); err != nil {
			t.Fatal(err)
		}
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := genesisdir.Unzip(sent.Bytes(), chain.ID{1})
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; err == nil || took > size {
			t.Errorf("%d bytes with %s took %d, and the error is %v", sent.Len(), name, took, err)
		}
	}
}

// Seats with short numbers are what indenting lengthens most.
func TestTheLongestTrueManifestIsUnzipped(t *testing.T) {
	g, dir := &genesis.Genesis{Constants: chain.Reference()}, t.TempDir()
	g.Constants.Seats, g.Constants.ClaimQuota, g.Constants.Bond = 4096, 1, 1
	for i := range chain.Account(g.Constants.Seats) {
		g.Seats = append(g.Seats, genesis.Seat{Account: i, Stake: 1})
		g.Accounts = append(g.Accounts, genesis.Account{Key: chain.Key{'a'}})
	}
	var zipped bytes.Buffer
	if err := errors.Join(g.Finalize(), genesisdir.Write(dir, g), genesisdir.Zip(&zipped, dir)); err != nil {
		t.Fatal(err)
	}
	if _, err := genesisdir.Unzip(zipped.Bytes(), g.ID()); err != nil {
		t.Error(err)
	}
}
