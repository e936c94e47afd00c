package guest

import (
	"bytes"
	"crypto/sha256"
	"os"
	"regexp"
	"slices"
	"testing"
	"testing/fstest"
)

func TestEveryReleaseThatHadAKernelHasLeftItsBuild(t *testing.T) {
	changelog, err := os.ReadFile("../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	const lastWithNone = "0.3.0"
	for _, heading := range regexp.MustCompile(`(?m)^## (\S+)(.*)`).FindAllSubmatch(changelog, -1) {
		release := string(heading[1])
		if release == lastWithNone {
			return
		}
		build, err := released.ReadFile("released/" + release + ".elf")
		if !bytes.Contains(heading[2], []byte("unreleased")) && (err != nil || !IsKernel(sha256.Sum256(build))) {
			t.Errorf("chains that run the kernel of %[1]s would count as raw guests; copy its guest/kernel.elf to guest/released/%[1]s.elf", release)
		}
	}
	t.Errorf("the changelog has no heading for %s, so this test cannot tell which releases had a kernel", lastWithNone)
}

func TestAnEarlierKernelIsKnownByBothOfItsNames(t *testing.T) {
	earlier := Kernel()
	earlier[len(earlier)-1] ^= 1
	known := namesOfKernels(fstest.MapFS{"released/earlier.elf": {Data: earlier}})
	for _, name := range namesOf(func() []byte { return earlier })() {
		if !slices.Contains(known, name) || IsKernel(name) {
			t.Errorf("%x is not known once its file is kept, or is known without", name)
		}
	}
}
