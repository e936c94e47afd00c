package partstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/node"
	"github.com/kestrel-bridge/kestrel/internal/parts"
)

// ReadOnly serves the store without uploads, and with no limits of its own. It
// is for the peers' port, and for the public port, which limits every call alike.
func ReadOnly(s *Store) (path string, handler http.Handler) {
	return api.NewStatesHandler(service{store: s}, node.RPCOptions(api.MaxPartMessage))
}

// ForSeats serves the store on the seats' port, with an allowance for each seat.
func ForSeats(s *Store) (path string, handler http.Handler) {
	seats := newAllowances(s)
	path, handler = api.NewStatesHandler(service{s, seats}, node.RPCOptions(api.MaxPartMessage))
	return path, seats.admit(handler)
}

type service struct {
	store *Store
	seats *allowances // nil unless the callers are seats
}

func (s service) Holdings(context.Context, *api.HoldingsRequest) (*api.HoldingsResponse, error) {
	return s.store.Describe(), nil
}

// Describe is Holdings in the schema's form.
func (s *Store) Describe() *api.HoldingsResponse {
	answer := new(api.HoldingsResponse)
	for _, h := range s.Holdings() {
		state := &api.Holding{Epoch: h.Epoch, Root: h.Root.String(), Recorded: h.Recorded, Lacking: uint32(len(h.Lacking))}
		for _, i := range rand.Perm(len(h.Lacking))[:min(len(h.Lacking), api.MaxParts)] {
			state.Wanted = append(state.Wanted, api.NewPartID(h.Lacking[i]))
		}
		answer.States = append(answer.States, state)
	}
	return answer
}

var errTooMany = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("one call may name at most %d parts", api.MaxParts))

func parseID(name *api.PartID) (parts.ID, error) {
	id, err := name.Parse()
	if err != nil {
		return id, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("reading a part's hash: %w", err))
	}
	return id, nil
}

// Download holds one part at a time, and nothing else, while its caller reads.
func (s service) Download(ctx context.Context, r *api.DownloadRequest, stream *connect.ServerStream[api.Part]) error {
	if len(r.Ids) > api.MaxParts {
		return errTooMany
	}
	for _, name := range r.Ids {
		id, err := parseID(name)
		if err != nil {
			return err
		}
		data, err := s.read(ctx, id)
		if err != nil {
			return err
		}
		if err := stream.Send(&api.Part{Id: name, Data: data}); err != nil {
			return err
		}
	}
	return nil
}

// read returns no data for a part that the store lacks.
func (s service) read(ctx context.Context, id parts.ID) (data []byte, err error) {
	if size := s.store.size(id); s.seats != nil && size > 0 {
		if err := s.seats.awaitDownload(ctx, size); err != nil {
			return nil, err
		}
	}
	err = node.Work(ctx, func() { data, _ = s.store.Get(id) })
	return data, err
}

// Upload ends at the first part that is of no use, and charges the seat for that
// one alone. Useful parts are free: there are only as many as the store lacks.
func (s service) Upload(ctx context.Context, stream *connect.ClientStream[api.Part]) (*api.UploadResponse, error) {
	if s.seats == nil {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("only the seats' port takes uploads"))
	}
	if err := s.seats.awaitUpload(ctx); err != nil {
		return nil, err
	}
	answer := new(api.UploadResponse)
	var err error
	for err == nil && stream.Receive() {
		if err = s.put(stream.Msg()); err == nil {
			answer.Stored++
		}
	}
	if err = errors.Join(err, stream.Err()); err != nil {
		s.seats.chargeWaste(ctx)
	}
	if err != nil && !errors.Is(err, ErrNotLacking) {
		return nil, err
	}
	return answer, nil
}

func (s service) put(part *api.Part) error {
	id, err := parseID(part.Id)
	if err != nil {
		return err
	}
	switch err = s.store.Put(id, part.Data); {
	case errors.Is(err, parts.ErrFalse), errors.Is(err, parts.ErrVersion):
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s: %w", id, err))
	case err != nil && !errors.Is(err, ErrNotLacking):
		s.store.log.Warn("cannot store a part of a state", "error", err)
		return connect.NewError(connect.CodeUnavailable, errors.New("the replica cannot write to its disk"))
	}
	return err
}
