package partclient_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/lab/partstoretest"
	"github.com/kestrel-bridge/kestrel/internal/replica/partstore"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// forger answers every request with the wrong part.
type forger struct{ api.UnimplementedStatesHandler }

func (forger) Download(_ context.Context, r *api.DownloadRequest, stream *connect.ServerStream[api.Part]) (err error) {
	for _, id := range r.Ids {
		err = stream.Send(&api.Part{Id: id, Data: partclient.Pack(parts.ID{}, []byte{1, 1})})
	}
	return err
}

// replicas starts one for each letter: with All parts, the First or the Second
// half, or None; or one that Hangs, is Gone, or Lies.
func replicas(t *testing.T, kinds string) (clients []api.StatesClient) {
	for _, kind := range kinds {
		r := partstoretest.Start(t)
		r.Keep([]partstore.State{{Root: state.Root()}})
		for i, id := range ids {
			if i == 0 || kind == 'A' || kind == 'F' && i < 20 || kind == 'S' && i >= 20 {
				if err := r.Put(id, data[id]); err != nil {
					t.Fatal(err)
				}
			}
		}
		switch kind {
		case 'H':
			r.Hang.Store(true)
		case 'G':
			r.Stop()
		case 'L':
			_, r.Server.Config.Handler = api.NewStatesHandler(forger{})
		}
		clients = append(clients, r.Dial())
	}
	return clients
}

func TestDownloadNeedsEachPartOnOneReplicaAndWaitsForNoOther(t *testing.T) {
	for kinds, want := range map[string]error{
		"AAAAA": nil, "HHNNA": nil, "GGNNA": nil, "HHHHA": nil, "LLLLA": nil, "FHSGN": nil,
		"": partclient.ErrMajorityLacks, "NNNNN": partclient.ErrMajorityLacks, "GGFFN": partclient.ErrMajorityLacks, "HHNNF": partclient.ErrMajorityLacks,
		"HHGNN": partclient.ErrSilent, "LLLLL": partclient.ErrSilent,
	} {
		t.Run(kinds, func(t *testing.T) {
			t.Parallel()
			// This is less than a call to a replica that hangs is given.
			ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second)
			defer cancel()
			patience := partclient.Patience{Lacking: time.Second, Silent: time.Minute}
			if errors.Is(want, partclient.ErrSilent) {
				patience.Silent = 1500 * time.Millisecond
			}
			var got sync.Map
			err := partclient.Download(ctx, replicas(t, kinds), ids, patience, func(id parts.ID, part []byte) error {
				if _, again := got.LoadOrStore(id, true); again || !bytes.Equal(part, data[id]) {
					t.Errorf("%s is false, or came twice", id)
				}
				return nil
			})
			if !errors.Is(err, want) {
				t.Fatalf("got %v, want %v", err, want)
			}
			for _, id := range ids {
				if _, ok := got.Load(id); !ok && want == nil {
					t.Errorf("%s never came", id)
				}
			}
		})
	}
}

func TestADownloadThatIsStuckCanGoOn(t *testing.T) {
	r := partstoretest.Start(t)
	r.Keep([]partstore.State{{Root: state.Root()}})
	var told []error
	patience := partclient.Patience{Silent: time.Minute, Stuck: func(err error) {
		told = append(told, err)
		partstoretest.Fill(t, r.Store, state)
	}}
	err := partclient.Download(t.Context(), []api.StatesClient{r.Dial()}, ids, patience, func(parts.ID, []byte) error { return nil })
	if err != nil || len(told) != 1 || !errors.Is(told[0], partclient.ErrMajorityLacks) {
		t.Errorf("it ended with %v, after %v", err, told)
	}
}

// busyAtFirst refuses its first call.
type busyAtFirst struct {
	api.StatesClient
	asked atomic.Bool
}

func (b *busyAtFirst) Download(ctx context.Context, r *api.DownloadRequest) (*connect.ServerStreamForClient[api.Part], error) {
	if !b.asked.Swap(true) {
		return nil, connect.NewError(connect.CodeResourceExhausted, nil)
	}
	return b.StatesClient.Download(ctx, r)
}

func TestABusyReplicaIsAskedAgain(t *testing.T) {
	only := []api.StatesClient{&busyAtFirst{StatesClient: replicas(t, "A")[0]}}
	if err := partclient.Download(t.Context(), only, ids, partclient.Patience{Silent: time.Minute}, func(parts.ID, []byte) error { return nil }); err != nil {
		t.Error(err)
	}
}

func TestAStalledAnswerHoldsUpNoDownload(t *testing.T) {
	r := partstoretest.Start(t)
	stalled := make(chan struct{})
	_, r.Server.Config.Handler = api.NewStatesHandler(staller{stalled: sync.OnceFunc(func() { close(stalled) })})
	ctx, cancel := context.WithTimeout(t.Context(), 9*time.Second) // less than a silent call is given
	defer cancel()
	err := partclient.Download(ctx, append(replicas(t, "A"), r.Dial()), ids, partclient.Patience{Silent: time.Minute}, func(parts.ID, []byte) error {
		<-stalled
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}

// staller sends the first part that it is asked for, and then nothing.
type staller struct {
	api.UnimplementedStatesHandler
	stalled func()
}

func (s staller) Download(ctx context.Context, r *api.DownloadRequest, stream *connect.ServerStream[api.Part]) error {
	id, _ := r.Ids[0].Parse()
	err := stream.Send(&api.Part{Id: r.Ids[0], Data: partclient.Pack(id, data[id])})
	s.stalled()
	<-ctx.Done()
	return err
}

func TestDownloadFailsIfAPartCannotBeKept(t *testing.T) {
	full := errors.New("the disk is full")
	err := partclient.Download(t.Context(), replicas(t, "A"), ids[:1], partclient.Patience{Silent: time.Minute}, func(parts.ID, []byte) error { return full })
	if !errors.Is(err, full) {
		t.Errorf("got %v", err)
	}
}
