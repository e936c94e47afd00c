package partstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// The service has no limits of its own, and nothing in it for one caller to hold
// against another. Each port shares its link, its memory and its processor time
// equally among the seats or hosts that call.

// ReadOnly serves the store without uploads, for the public port and the peers'.
func ReadOnly(s *Store) (path string, handler http.Handler) {
	return api.NewStatesHandler(service{store: s}, daemon.RPCOptions(api.MaxPartMessage))
}

// ForSeats serves the store with uploads, for the seats' port.
func ForSeats(s *Store) (path string, handler http.Handler) {
	return api.NewStatesHandler(service{store: s, uploads: true}, daemon.RPCOptions(api.MaxPartMessage))
}

type service struct {
	store   *Store
	uploads bool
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
func (s service) Download(_ context.Context, r *api.DownloadRequest, stream *connect.ServerStream[api.Part]) error {
	if len(r.Ids) > api.MaxParts {
		return errTooMany
	}
	for _, name := range r.Ids {
		id, err := parseID(name)
		if err != nil {
			return err
		}
		data, _ := s.store.Get(id) // none, if the store lacks the part
		if err := stream.Send(&api.Part{Id: name, Data: data}); err != nil {
			return err
		}
	}
	return nil
}

// Upload ends at the first part that is of no use. Either the caller lies, or
// someone else is sending the same parts, and it had better ask again.
func (s service) Upload(_ context.Context, stream *connect.ClientStream[api.Part]) (*api.UploadResponse, error) {
	if !s.uploads {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("only the seats' port takes uploads"))
	}
	answer := new(api.UploadResponse)
	for stream.Receive() {
		if err := s.put(stream.Msg()); errors.Is(err, ErrNotLacking) {
			break
		} else if err != nil {
			return nil, err
		}
		answer.Stored++
	}
	return answer, stream.Err()
}

func (s service) put(part *api.Part) error {
	id, err := parseID(part.Id)
	if err != nil {
		return err
	}
	err = s.store.check(id, part.Data)
	if err == nil {
		err = s.store.putChecked(id, part.Data)
	}
	switch {
	case errors.Is(err, parts.ErrFalse), errors.Is(err, wire.ErrVersion):
		return connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%s: %w", id, err))
	case err != nil && !errors.Is(err, ErrNotLacking):
		s.store.log.Warn("cannot store a part of a state", "error", err)
		return connect.NewError(connect.CodeUnavailable, errors.New("the replica cannot write to its disk"))
	}
	return err
}
