package supply

import (
	"context"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// mostNamedEpochHeaders is more epochs than any chain leaves unrecorded. It bounds what a thief's head can have a replica hold.
const mostNamedEpochHeaders = 1 << 14

// readEpochHeaders serves an epoch header and some before it, from the ledger or from those that the leader's head vouches for.
func (s *Service) readEpochHeaders(id parts.ID) (packed []byte, ok bool) {
	run := s.epochHeadersFrom(id)
	return parts.EncodeEpochHeaders(run[:min(len(run), parts.MostEpochHeaders)]), len(run) > 0
}

// epochHeadersFrom returns a named epoch header and some before it, newest first, or none. The caller must not change them.
func (s *Service) epochHeadersFrom(id parts.ID) []parts.EpochHeader {
	named, _ := s.epochHeaders.Get()
	run := runFrom(named, id)
	if len(run) > 0 {
		return run
	}
	s.Applied.Look(func(l *ledger.Ledger) {
		if e, _ := l.Epoch(id.Epoch); e.EpochHeader != id.Hash {
			return
		}
		for a, ok := l.EpochHeader(id.Epoch); ok && len(run) < parts.MostEpochHeaders; a, ok = l.EpochHeader(a.Inbox.Epoch - 1) {
			run = append(run, parts.EpochHeader(a))
		}
	})
	return run
}

// runFrom cuts a run of epoch headers, newest first, so that it begins with a named one. It is empty if that is not among them.
func runFrom(run []parts.EpochHeader, id parts.ID) []parts.EpochHeader {
	if len(run) > 0 {
		if back := run[0].Inbox.Epoch - id.Epoch; back < uint64(len(run)) && run[back].ID() == id {
			return run[back:]
		}
	}
	return nil
}

// namedEpochHeaders leads back from a head to its oldest base. If it stops short, it names the epoch header that is lacking.
func (s *Service) namedEpochHeaders(head seatwire.Summary) (run []parts.EpochHeader, lacking parts.ID) {
	t, base := head.Settlement, head.OldestBase()
	if t.Confirmed <= base {
		return nil, parts.ID{}
	}
	count := int(min(t.Confirmed-base, mostNamedEpochHeaders))
	run = []parts.EpochHeader{{Start: t.Latest.Start, Inbox: t.Latest.Inbox, Before: t.Before}}
	for len(run) < count {
		next := run[len(run)-1].Previous()
		more := s.epochHeadersFrom(next)
		if len(more) == 0 {
			return run, next
		}
		run = append(run, more...)
	}
	return run[:count], parts.ID{}
}

// keepEpochHeadersCopied holds the epoch headers since the oldest state that the head names, and fetches those that the replica's own ledger lacks.
func (s *Service) keepEpochHeadersCopied(ctx context.Context) {
	for ctx.Err() == nil {
		head, heard := s.Heads.Followed()
		if head.Live {
			run, lacking := s.namedEpochHeaders(head.Summary)
			held, _ := s.epochHeaders.Get()
			if lacking.Epoch > 0 {
				run = append(run, s.fetchEpochHeaders(ctx, lacking)...)
				run = append(run, runFrom(held, run[len(run)-1].Previous())...)
			}
			if len(run) != len(held) || len(run) > 0 && run[0] != held[0] {
				s.epochHeaders.Set(run[:min(len(run), mostNamedEpochHeaders)])
			}
		}
		select {
		case <-heard:
		case <-ctx.Done():
		}
	}
}

// fetchEpochHeaders returns none if no peer supplies them soon.
func (s *Service) fetchEpochHeaders(ctx context.Context, id parts.ID) (run []parts.EpochHeader) {
	ctx, cancel := context.WithTimeout(ctx, PeerPatience)
	defer cancel()
	// It fails only when ctx ends.
	_ = s.Downloader.Parts(ctx, []parts.ID{id}, func(id parts.ID, data []byte) (err error) {
		run, err = parts.DecodeEpochHeaders(id, data)
		return err
	})
	return run
}
