package receipt

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/roster"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

var update = flag.Bool("update", false, "write testdata again")

// Each folder of testdata is named after the verdict on its files. The TypeScript package checks them too.
var verdicts = map[string]error{
	"good": nil, "malformed": ErrMalformed, "other-chain": ErrOtherChain, "certificate": ErrCertificate,
	"signature": ErrSignature, "too-few": ErrTooFew, "replaced": ErrReplaced, "proof": ErrProof,
}

func secret(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
}

var (
	authority = secret(0xa0)
	manifest  = `{"name":"receipts","authority":"` + chain.KeyOf(authority).String() + `"}`
	chainID   = chain.ID(sha256.Sum256([]byte(manifest)))
)

func check(path string, newer ...*api.Certificate) error {
	text, err := os.ReadFile(filepath.Join("testdata", path))
	if err != nil {
		return err
	}
	r, err := Parse(text)
	if err != nil {
		return err
	}
	return Verify(r, chainID, newer...)
}

func TestEachFileGetsTheVerdictOfItsFolder(t *testing.T) {
	if *update {
		writeFiles(t)
	}
	for folder, want := range verdicts {
		files, err := os.ReadDir(filepath.Join("testdata", folder))
		if err != nil || len(files) == 0 {
			t.Fatalf("%s has no files: %v", folder, err)
		}
		for _, file := range files {
			if err := check(filepath.Join(folder, file.Name())); !errors.Is(err, want) {
				t.Errorf("%s/%s: got %v, want %v", folder, file.Name(), err, want)
			}
		}
	}
}

func TestAVerifiersOwnRosterRefusesReplacedKeys(t *testing.T) {
	if err := check("good/paid.json", certificate(authority, 1, 2)); !errors.Is(err, ErrReplaced) {
		t.Errorf("after a signer was replaced: %v", err)
	}
	if err := check("good/paid.json", certificate(authority, 5, 2)); err != nil {
		t.Errorf("after another replica was replaced: %v", err)
	}
}

func TestARecentReceiptRefusesAnEarlierEraAndReplacedKeys(t *testing.T) { // bug 2037
	old, restored := paid(), paid()
	for _, r := range []*api.SignedReceipt{old, restored} {
		StateHistory(r.Statement, 5, 5000, api.Lineage{{First: 1, Last: 9, Began: 1000, Ended: 9000}})
	}
	signedBy(old, 1, 1, 2, 3)
	restored.Statement["era"] = "2"
	if err := VerifyAgainst(old, chainID, restored); !errors.Is(err, ErrTooFew) {
		t.Errorf("against a receipt that nobody signed: %v", err)
	}
	signedBy(restored, 1, 1, 2, 3)
	for i, c := range []struct {
		r, recent *api.SignedReceipt
		want      error
	}{{old, old, nil}, {restored, old, nil}, {old, restored, ErrRestored}, {old, signedBy(paid(), 2, 1, 2, 3), ErrReplaced}} {
		if err := VerifyAgainst(c.r, chainID, c.recent); !errors.Is(err, c.want) {
			t.Errorf("case %d gives %v, want %v", i, err, c.want)
		}
	}
}

// The receipt of a payment that old images had lost passed against a new one (bug 3002). The TypeScript package has the same cases.
func TestARecentReceiptRefusesABlockThatItsHistoryLacks(t *testing.T) {
	var cases []struct {
		Name, Recent, Want string
		RecentEra          string `json:"recent_era"`
		Statement          map[string]string
	}
	text, err := os.ReadFile("../api/testdata/histories.json")
	if err := errors.Join(err, json.Unmarshal(text, &cases)); err != nil || len(cases) == 0 {
		t.Fatal(err)
	}
	for _, c := range cases {
		r, recent := paid(), paid()
		maps.Copy(r.Statement, c.Statement)
		recent.Statement["history"], recent.Statement["era"] = c.Recent, cmp.Or(c.RecentEra, "0")
		want := map[string]error{"stands": nil, "lost": ErrRestored, "unknown": ErrCannotTell}[c.Want]
		if err := VerifyAgainst(signedBy(r, 1, 1, 2, 3), chainID, signedBy(recent, 1, 1, 2, 3)); !errors.Is(err, want) {
			t.Errorf("if %s, the error is %v, and not %v", c.Name, err, want)
		}
	}
}

func certificate(by ed25519.PrivateKey, place, generation uint8) *api.Certificate {
	c, _ := roster.Certificate{Replicas: 5, Place: place, Generation: uint32(generation), Key: chain.KeyOf(secret(16*generation + place))}.Sign(by)
	return &api.Certificate{Replicas: 5, Replica: uint32(place), Generation: c.Generation, Key: c.Key.String(), Signature: c.Signature[:]}
}

func signedBy(r *api.SignedReceipt, generation uint8, places ...uint8) *api.SignedReceipt {
	for _, place := range places {
		signature := ed25519.Sign(secret(16*generation+place), Message(r.Statement))
		r.Signatures = append(r.Signatures, &api.ReplicaSignature{Signer: certificate(authority, place, generation), Signature: signature})
	}
	return r
}

func paid() *api.SignedReceipt {
	return &api.SignedReceipt{Manifest: manifest, Statement: map[string]string{"chain": chainID.String(), "era": "0", "fact": Paid, "paid_dollars": "25.00"}}
}

// balance proves that account 5 holds $7.25, and states what it is told to.
func balance(index, dollars string) *api.SignedReceipt {
	var chunk merkle.Hash
	at, offset := BalanceAt(5)
	binary.LittleEndian.PutUint64(chunk[offset:], 7_25)
	proof, path := &api.BalanceProof{Chunk: chunk.String()}, []merkle.Hash{}
	for height := range trace.MemoryHeight + 1 {
		path, proof.Path = append(path, merkle.Zero(height)), append(proof.Path, merkle.Zero(height).String())
	}
	state := trace.NewStateRoot(path[trace.MemoryHeight], merkle.Climb(chunk, at, path[:trace.MemoryHeight]))
	s := map[string]string{"chain": chainID.String(), "era": "0", "fact": Balance, "index": index, "dollars": dollars, "state": state.String()}
	return signedBy(&api.SignedReceipt{Manifest: manifest, Statement: s, Proof: proof}, 1, 1, 2, 3)
}

func writeFiles(t *testing.T) {
	type R = api.SignedReceipt
	write := func(name string, r *R, edits ...string) {
		var file bytes.Buffer
		text, _ := protojson.Marshal(r)
		path := filepath.Join("testdata", name+".json")
		err := errors.Join(json.Indent(&file, append(text, '\n'), "", " "), os.MkdirAll(filepath.Dir(path), 0o755))
		if err := errors.Join(err, os.WriteFile(path, []byte(strings.NewReplacer(edits...).Replace(file.String())), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	with := func(r *R, change func(*R)) *R { change(r); return r }
	good := func() *R { return signedBy(paid(), 1, 1, 2, 3) }
	succession := func(r *R) { r.Roster = append(r.Roster, certificate(authority, 1, 2)) }

	write("good/paid", good())
	write("good/balance", balance("5", "7.25"))
	write("good/majority-beside-a-replaced-key", with(signedBy(good(), 1, 4), succession))
	write("malformed/figure-given-twice", good(), `"paid_dollars"`, `"paid_dollars": "99.00", "paid_dollars"`)
	write("malformed/unsigned-note-added", good(), `"manifest"`, `"note": "paid in full", "manifest"`)
	write("other-chain/manifest-altered", good(), "receipts", "receipt")
	write("other-chain/signed-for-another-chain", signedBy(with(paid(), func(r *R) { r.Statement["chain"] = chain.ID{1}.String() }), 1, 1, 2, 3))
	write("certificate/issued-by-a-stranger", with(good(), func(r *R) { r.Signatures[0].Signer = certificate(secret(9), 1, 1) }))
	write("certificate/count-of-replicas-lowered", signedBy(paid(), 1, 1), `"replicas": 5`, `"replicas": 1`)
	write("certificate/count-of-replicas-wraps", good(), `"replicas": 5`, `"replicas": 261`)
	write("certificate/missing", with(good(), func(r *R) { r.Signatures[0].Signer = nil }))
	write("signature/amount-altered", good(), "25.00", "26.00")
	write("signature/era-removed", with(good(), func(r *R) { delete(r.Statement, "era") }))
	write("signature/figure-added", with(good(), func(r *R) { r.Statement["note"] = "" }))
	write("signature/cut-short", with(good(), func(r *R) { r.Signatures[2].Signature = r.Signatures[2].Signature[:63] }))
	write("too-few/unsigned", paid())
	write("too-few/two-of-five", signedBy(paid(), 1, 1, 2))
	write("too-few/one-replica-twice", signedBy(paid(), 1, 1, 2, 2))
	write("replaced/roster-knows-a-successor", with(good(), succession))
	write("replaced/two-keys-of-one-place", signedBy(signedBy(paid(), 1, 1, 2), 2, 1))
	write("proof/missing", with(balance("5", "7.25"), func(r *R) { r.Proof = nil }))
	write("proof/path-altered", with(balance("5", "7.25"), func(r *R) { r.Proof.Path[3] = r.Proof.Path[4] }))
	write("proof/path-cut-short", with(balance("5", "7.25"), func(r *R) { r.Proof.Path = r.Proof.Path[1:] }))
	write("proof/of-another-account", balance("9", "7.25"))
	write("proof/of-another-amount", balance("5", "8.25"))
}
