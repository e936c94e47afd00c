package witness

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

var (
	testChain = chain.ID{1}
	authority = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// bench is one witness on a simulated machine, and a replica's line to it.
type bench struct {
	t       *testing.T
	network *simnet.Network
	list    List
	disk    *vfs.MemFS
	full    atomic.Bool
	cut     func() // It cuts the power.
	line    *Client
}

func onBench(t *testing.T, test func(*bench)) {
	t.Parallel()
	simnet.Test(t, func(t *testing.T) {
		b := &bench{t: t, network: simnet.New(1), disk: vfs.NewCrashableMem()}
		b.list = after(List{}, b.network.Host("witness").Address(7702))
		b.line = b.dial(authority, 1)
		b.start()
		defer func() { b.cut() }()
		test(b)
	})
}

func (b *bench) dial(certifier ed25519.PrivateKey, generation uint32) *Client {
	own, err := place.Draw(certifier, 5, 1, generation)
	must(b.t, err)
	line := NewClient(b.network.Host("replica").Start().Env(), testChain, own, b.list.Witnesses[0])
	b.t.Cleanup(line.Close)
	return line
}

func (b *bench) start() {
	process, own := b.network.Host("witness").Start(), b.list.Witnesses[0]
	cfg := Config{
		Chain: chain.Hash(testChain), Authority: chain.KeyOf(authority), Key: filepath.Join(b.t.TempDir(), "key"), DataDir: "/data", Listen: own.Address, Env: process.Env(),
	}
	cfg.Env.FS = errorfs.Wrap(b.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if b.full.Load() && op.Kind == errorfs.OpFileSync {
			return errorfs.ErrInjected
		}
		return nil
	}))
	must(b.t, client.WriteKey(cfg.Key, secretOf(own.Name)))
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan error, 1)
	go func() { ended <- Run(ctx, cfg, slog.New(slog.NewTextHandler(b.t.Output(), nil))) }()
	wait.For(ctx, patience)
	b.cut = sync.OnceFunc(func() {
		b.disk = b.disk.CrashClone(vfs.CrashCloneCfg{})
		cancel()
		must(b.t, <-ended)
		process.Kill()
	})
}

func (b *bench) exchange(o *Order) Answer {
	b.t.Helper()
	answer, err := b.line.Exchange(b.t.Context(), o)
	must(b.t, err)
	return answer
}

func (b *bench) order(height uint64) *Order {
	held := Held{Head: Head{height, chain.Hash{byte(height)}}, Stage: b.list.Signed().FirstStage()}
	return &Order{Held: held, Replaces: b.exchange(nil).Token}
}

func (b *bench) want(o *Order, height uint64) {
	b.t.Helper()
	if got := b.exchange(o).Height; got != height {
		b.t.Fatalf("it holds block %d, and not %d", got, height)
	}
}

func TestAWitnessKeepsWhatItHasAnsweredThroughAPowerCut(t *testing.T) {
	onBench(t, func(b *bench) {
		b.want(nil, 0)
		b.want(b.order(7), 7)
		b.cut()
		b.start()
		b.want(nil, 7)
	})
}

func TestALateOrderChangesNothing(t *testing.T) {
	onBench(t, func(b *bench) {
		refill, other := b.order(1), b.order(2)
		b.want(refill, 1)
		b.want(other, 1)

		// The witness is empty again, as it was when those orders were made.
		b.cut()
		b.disk = vfs.NewCrashableMem()
		b.start()
		b.want(refill, 0)
	})
}

func TestAWitnessNeverGoesBackToAnEarlierStage(t *testing.T) {
	onBench(t, func(b *bench) {
		later := b.order(5)
		later.Stage = after(b.list, "other:1").Signed().FirstStage()
		b.want(later, 5)
		earlier := b.order(6)
		earlier.Conflict = true
		b.want(earlier, 5)
	})
}

func TestOnlyAReplicaWhoseKeyStandsGivesOrders(t *testing.T) {
	onBench(t, func(b *bench) {
		replaced, stranger := b.line, b.dial(secretOf("stranger"), 9)
		b.line = b.dial(authority, 2)
		b.want(b.order(1), 1)
		b.cut()
		b.start()
		for _, line := range []*Client{replaced, stranger} {
			if _, err := line.Exchange(b.t.Context(), b.order(2)); err == nil || !strings.Contains(err.Error(), "403") {
				b.t.Errorf("the order is answered %v", err)
			}
		}
		b.want(nil, 1)
	})
}

func TestAWitnessThatCannotFlushSaysNothingUntilItCan(t *testing.T) {
	onBench(t, func(b *bench) {
		b.want(b.order(1), 1)
		next := b.order(2)
		b.full.Store(true)
		for _, o := range []*Order{next, nil} {
			if answer, err := b.line.Exchange(b.t.Context(), o); err == nil {
				b.t.Errorf("it answers with block %d", answer.Height)
			}
		}
		b.full.Store(false)
		b.want(nil, 1)
	})
}

func TestADamagedFileLeavesAWitnessEmpty(t *testing.T) {
	onBench(t, func(b *bench) {
		b.want(b.order(1), 1)
		b.cut()
		file, err := b.disk.OpenReadWrite("/data/"+recordFile, vfs.WriteCategoryUnspecified)
		must(b.t, err)
		_, err = file.WriteAt([]byte{0xff}, 65)
		must(b.t, err)
		must(b.t, file.Close())
		b.start()
		b.want(nil, 0)
	})
}

func TestAnAnswerCountsOnlyForItsChallengeItsChainAndItsWitness(t *testing.T) {
	secret := secretOf("witness1")
	key, challenge := chain.KeyOf(secret), Nonce()
	sealed := Answer{}.seal(challenge, secret, testChain)
	_, err := unsealAnswer(sealed, challenge, key, testChain)
	must(t, err)
	for name, read := range map[string]func() (Answer, error){
		"another challenge": func() (Answer, error) { return unsealAnswer(sealed, Nonce(), key, testChain) },
		"another witness":   func() (Answer, error) { return unsealAnswer(sealed, challenge, chain.KeyOf(authority), testChain) },
		"another chain":     func() (Answer, error) { return unsealAnswer(sealed, challenge, key, chain.ID{2}) },
		"a cut message":     func() (Answer, error) { return unsealAnswer(sealed[:9], challenge, key, testChain) },
	} {
		if _, err := read(); err == nil {
			t.Errorf("it is taken for %s", name)
		}
	}
}

func TestAListsAddressesMayBeEditedAndNothingElse(t *testing.T) {
	first := after(List{}, "a:1", "b:1")
	second := after(first, "b:1", "c:1")
	if second.Witnesses[0] != first.Witnesses[1] || second.Witnesses[1].Name != "witness3" || len(second.Members()) != 3 {
		t.Fatalf("%v is followed by %v", first.Witnesses, second.Witnesses)
	}
	for edit, good := range map[[2]string]bool{{"c:1", "d:2"}: true, {`"serial": 2`, `"serial": 3`}: false, {"{", ""}: false} {
		path := filepath.Join(t.TempDir(), ListFile)
		must(t, os.WriteFile(path, []byte(strings.Replace(string(second.Text()), edit[0], edit[1], 1)), 0o644))
		if _, err := ReadList(path, testChain, chain.KeyOf(authority)); (err == nil) != good {
			t.Errorf("with %q, the error is %v", edit, err)
		}
	}
}

// The authority's key is in memory, so it cannot fail to sign.
func after(l List, addresses ...string) List {
	next, _ := l.Next(authority, testChain, addresses)
	return next
}

func secretOf(name string) ed25519.PrivateKey {
	secret, _ := Secret(authority, testChain, name)
	return secret
}

// unsteady signs as a module does that draws each signature's nonce at random.
type unsteady struct{ crypto.Signer }

func (unsteady) Sign(random io.Reader, _ []byte, _ crypto.SignerOpts) ([]byte, error) {
	signature := make([]byte, ed25519.SignatureSize)
	_, err := io.ReadFull(random, signature)
	return signature, err
}

func TestNoListIsSignedWhoseKeysCouldNotBeIssuedAgain(t *testing.T) {
	list, err := List{}.Next(unsteady{authority}, testChain, []string{"a:1"})
	if err == nil || !strings.Contains(err.Error(), "deterministic") || list.Signature != nil {
		t.Errorf("it gives %+v and %v", list, err)
	}
}
