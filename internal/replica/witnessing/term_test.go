package witnessing

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/lab/replicatest"
	"github.com/kestrel-bridge/kestrel/internal/lab/simnet"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// To a leader that has been deposed, its successor's head is a conflict. It commits no more blocks, so it must say nothing.
func TestAConflictIsLoggedOnlyOnceALaterBlockIsCommitted(t *testing.T) { // bug 5076
	simnet.Test(t, func(t *testing.T) {
		authority, network := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), simnet.New(1)
		g := replicatest.Genesis(t, chain.ReferenceContinuousOf(chain.KnownRules))
		named, err := witness.List{}.Next(authority, g.ID(), []string{network.Host("witness").Address(7702)})
		must(t, err)
		m := named.Witnesses[0]
		cfg := witness.Config{
			Chain: chain.Hash(g.ID()), Authority: chain.KeyOf(authority), Key: filepath.Join(t.TempDir(), "key"),
			DataDir: "/data", Listen: m.Address, Env: network.Host("witness").Start().Env(),
		}
		cfg.Env.FS = vfs.NewMem()
		secret, err := witness.Secret(authority, g.ID(), m.Name)
		must(t, err)
		must(t, client.WriteKey(cfg.Key, secret))
		must(t, witness.Reseed(cfg.Env.FS, cfg.DataDir, g.ID(), m.Key, named.Signed()))
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() { ended <- witness.Run(ctx, cfg, slog.New(slog.DiscardHandler)) }()
		defer func() { cancel(); must(t, <-ended) }()
		time.Sleep(time.Second)

		var log bytes.Buffer
		s := &Service{Chain: g.ID(), Applied: replicatest.Open(t, vfs.NewMem(), g), Log: slog.New(slog.NewTextHandler(&log, nil))}
		s.Credentials, err = place.Draw(authority, 5, 1, 1)
		must(t, err)
		s.list.Set(named)
		line := witness.NewClient(network.Host("replica").Start().Env(), s.Chain, s.Credentials, m)
		defer line.Close()
		term := s.NewTerm()
		if r := term.call(ctx, line, m, round{}, reply{}); r.relation != conflict || log.Len() > 0 {
			t.Fatalf("the witness's head has the relation %d, and the log says %q", r.relation, &log)
		}
		term.Committed(term.Cut(), EraOld)
		if !strings.Contains(log.String(), "old disks have been put back") {
			t.Errorf("after a commit the log says %q", &log)
		}
	})
}

func TestWhenTheWitnessesCallForAnEra(t *testing.T) {
	lost, later := answered(conflict, 20, present), answered(unknown, 1, present)
	later.Stage = chain.WitnessList{Serial: 2, Keys: list.Keys, Previous: list.Keys}.FirstStage()
	old := lost
	old.stale = true
	for name, test := range map[string]struct {
		reply     reply
		era       Era
		firm, due bool
	}{
		"a power cut":  {reply: answered(inLog, 9, present)},
		"a conflict":   {reply: lost, due: true},
		"a later list": {reply: later, due: true},
		"a conflict that an earlier block has had": {reply: old},
		"images that were taken in a firm wait":    {reply: lost, firm: true, due: true},
		"the replicas were told":                   {reply: lost, era: EraNew},
		"the loss that began this era":             {reply: lost, era: EraUnbroken, firm: true},
		"a loss after that era's wait":             {reply: lost, era: EraUnbroken, due: true},
	} {
		h := Heard{replies: map[chain.Key]reply{a: test.reply}, stage: list.FirstStage(), firm: test.firm}
		if due := h.callsForEra(test.era); due != test.due {
			t.Errorf("%s: got %v", name, due)
		}
	}
}
