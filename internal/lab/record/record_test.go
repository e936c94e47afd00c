package record

import (
	"context"
	"errors"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/lab/needs"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func sealed(t *testing.T, name string) *genesis.Genesis {
	t.Helper()
	g := &genesis.Genesis{Name: name, Constants: chain.Reference(), Accounts: []genesis.Account{{Key: chain.Key{9}, Ledger: 1}}}
	must(t, g.Finalize())
	return g
}

func newRecord(t *testing.T) string {
	t.Helper()
	dir := t.TempDir()
	must(t, Create(dir, sealed(t, "test")))
	return dir
}

// fakeReplica serves its blocks, and answers an envelope by its first byte.
type fakeReplica struct {
	api.UnimplementedLedgerHandler
	down   bool
	blocks []*chain.Block
}

const (
	accept = iota
	refuse
	ignore
)

func (f *fakeReplica) Replica(context.Context, *api.ReplicaRequest) (*api.ReplicaResponse, error) {
	return &api.ReplicaResponse{Serving: true, BlockTimeMs: 10_000}, nil
}

func (f *fakeReplica) Submit(ctx context.Context, r *api.SubmitRequest) (*api.SubmitResponse, error) {
	switch {
	case f.down:
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("down"))
	case r.Envelope[0] == refuse:
		return &api.SubmitResponse{Refusal: chain.BadSignature.String()}, nil
	case r.Envelope[0] == ignore:
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &api.SubmitResponse{Receipts: []*api.Receipt{api.NewReceipt(chain.Receipt{ID: chain.MoveID{1}, Height: 9})}}, nil
}

func (f *fakeReplica) Follow(ctx context.Context, r *api.FollowRequest, stream *connect.ServerStream[api.FollowResponse]) error {
	for _, b := range f.blocks[r.From-1:] {
		if err := stream.Send(&api.FollowResponse{Block: b.Encode(), BlockTimeMs: 10_000}); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}

func serve(t *testing.T, f *fakeReplica) string {
	t.Helper()
	needs.RealClock(t)
	_, handler := api.NewLedgerHandler(f)
	server := httptest.NewUnstartedServer(handler)
	server.Start()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestSubmissionsAreKeptWithTheirAnswers(t *testing.T) {
	dir, up := newRecord(t), serve(t, &fakeReplica{})
	c, err := client.Dial([]string{serve(t, &fakeReplica{down: true}), up}, client.InOrder())
	must(t, err)
	defer c.Close()
	w, err := Open(dir, Users)
	must(t, err)
	_, err = w.Submit(t.Context(), c, []byte{accept})
	must(t, err)
	if _, err := w.Submit(t.Context(), c, []byte{refuse}); !errors.Is(err, chain.BadSignature) {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := w.Submit(ctx, c, []byte{ignore}); err == nil {
		t.Fatal("an ignored envelope was answered")
	}
	must(t, w.Close())

	r, err := Load(dir)
	must(t, err)
	got := r.Clients[0].Submissions
	for i := range got {
		if answered := !got[i].Answered.Before(got[i].Sent); answered != (i != ignore) {
			t.Errorf("submission %d was sent at %v and answered at %v", i, got[i].Sent, got[i].Answered)
		}
		got[i].Sent, got[i].Answered = time.Time{}, time.Time{}
	}
	want := []Submission{
		{Envelope: []byte{accept}, Replica: up, Attempts: 2, Receipts: []chain.Receipt{{ID: chain.MoveID{1}, Height: 9}}},
		{Envelope: []byte{refuse}, Replica: up, Attempts: 1, Refusal: chain.BadSignature},
		{Envelope: []byte{ignore}},
	}
	if !reflect.DeepEqual(got, want) || r.Clients[0].Name != Users {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestManyWritersShareARecord(t *testing.T) {
	const writers, each = 4, 50
	dir, g := t.TempDir(), sealed(t, "test")
	var wg sync.WaitGroup
	for range writers {
		wg.Go(func() {
			created := Create(dir, g)
			w, err := Open(dir, "same")
			var notes sync.WaitGroup
			for i := range uint64(each) {
				notes.Go(func() { w.Note(Note{Imposed: []uint64{i}, Epochs: i}) })
			}
			notes.Wait()
			if err := errors.Join(created, err, w.Close()); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	r, err := Load(dir)
	must(t, err)
	if len(r.Clients) != writers || len(r.Note.Imposed) != writers*each || r.Note.Epochs != each-1 {
		t.Errorf("%d clients, and the note %+v", len(r.Clients), r.Note)
	}
	if Create(dir, sealed(t, "other")) == nil {
		t.Error("a record took a second chain")
	}
}

func TestATornTailIsDroppedButDamageIsAnError(t *testing.T) {
	dir := newRecord(t)
	w, err := Open(dir, "notes")
	must(t, err)
	w.Note(Note{Epochs: 1})
	w.Note(Note{Epochs: 2})
	must(t, w.Close())
	paths, err := filepath.Glob(filepath.Join(dir, "*"+eventsSuffix))
	must(t, err)
	whole, err := os.ReadFile(paths[0])
	must(t, err)
	for i := range whole {
		must(t, os.WriteFile(paths[0], whole[:i], 0o644))
		if r, err := Load(dir); err != nil || r.Note.Epochs == 2 {
			t.Fatalf("cut at byte %d: %v", i, err)
		}
		whole[i] ^= 0x10
		must(t, os.WriteFile(paths[0], whole, 0o644))
		if _, err := Load(dir); !errors.Is(err, ErrDamaged) {
			t.Fatalf("changed byte %d: %v", i, err)
		}
		whole[i] ^= 0x10
	}
}

func extend(blocks []*chain.Block, time int64) []*chain.Block {
	b := &chain.Block{Header: chain.Header{Height: uint64(len(blocks) + 1), Time: time}}
	if len(blocks) > 0 {
		b.Parent = blocks[len(blocks)-1].Hash()
	}
	b.Body, b.Results = chain.BodyDigest(nil), b.Outcome.Digest()
	return append(blocks[:len(blocks):len(blocks)], b)
}

func TestTheObserverKeepsEachBlockOnceAndEveryFork(t *testing.T) {
	one := extend(extend(nil, 1), 2)
	other := extend(extend(one[:1], 20), 30)
	// This replica serves block 2 of one chain, and then block 3 of the other.
	turncoat := []*chain.Block{one[0], one[1], other[2]}
	dir := newRecord(t)
	o, err := Observe(dir, []string{serve(t, &fakeReplica{blocks: one}), serve(t, &fakeReplica{blocks: turncoat})})
	must(t, err)
	must(t, o.Stop(t.Context(), 3))
	r, err := Load(dir)
	must(t, err)
	if !reflect.DeepEqual(r.Blocks, turncoat) || len(r.Clients[0].Served) < 3 {
		t.Errorf("blocks %+v, served %+v", r.Blocks, r.Clients[0].Served)
	}
}

func TestADumpLinksARequestToItsBlock(t *testing.T) {
	g := sealed(t, "test")
	e := chain.Envelope{Chain: g.ID(), Moves: []chain.Move{chain.Withdraw{Amount: 25}}}
	r := &Record{
		Genesis: g, Blocks: []*chain.Block{{Entries: e.Entries()}},
		Clients: []*Client{{Submissions: []Submission{{Envelope: e.Encode()}, {Envelope: []byte("garbage")}}}},
	}
	var text strings.Builder
	must(t, r.Dump(&text))
	dump, id := text.String(), e.Entries()[0].ID(e.Chain)
	if strings.Count(dump, "\n") != 4 || strings.Count(dump, `"amount":25,"expiry":0,"id":"`+id.String()) != 2 {
		t.Error(dump)
	}
}

// FuzzEvent reads any event, as if its checksum were good.
func FuzzEvent(f *testing.F) {
	for kind := range kindPackedBlock + 1 {
		f.Add(append([]byte{kind}, make([]byte, 20)...))
	}
	f.Fuzz(func(t *testing.T, event []byte) {
		reader := fileReader{record: new(Record), client: &Client{Submissions: make([]Submission, 1)}, waiting: map[uint64]int{0: 0}, batches: map[uint64]*batch{0: {}}}
		if reader.add(event) == nil && reader.add(append(event, 0)) == nil {
			t.Error("an event was read with a byte to spare")
		}
	})
}

func TestANewerRecordIsNotCalledDamaged(t *testing.T) {
	dir := newRecord(t)
	w, err := Open(dir, "a later client")
	must(t, err)
	w.write(kindClient, func(e *wire.Writer) { e.U8(version + 1) })
	must(t, w.Close())
	if _, err := Load(dir); !errors.Is(err, wire.ErrVersion) || errors.Is(err, ErrDamaged) {
		t.Errorf("loading it gives %v", err)
	}
}
