package supply

import (
	"context"

	"github.com/kestrel-bridge/kestrel/internal/access/seatwire"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// mostNamedAnnals is more epochs than any chain leaves unrecorded. It bounds what a thief's head can have a replica hold.
const mostNamedAnnals = 1 << 14

// readAnnals serves an annal and some before it, from the ledger or from those that the leader's head vouches for.
func (s *Service) readAnnals(id parts.ID) (packed []byte, ok bool) {
	run := s.annalsFrom(id)
	return parts.EncodeAnnals(run[:min(len(run), parts.MostAnnals)]), len(run) > 0
}

// annalsFrom returns a named annal and some before it, newest first, or none. The caller must not change them.
func (s *Service) annalsFrom(id parts.ID) []parts.Annal {
	named, _ := s.annals.Get()
	run := runFrom(named, id)
	if len(run) > 0 {
		return run
	}
	s.Applied.Look(func(l *ledger.Ledger) {
		if e, _ := l.Epoch(id.Epoch); e.Annal != id.Hash {
			return
		}
		for a, ok := l.Annal(id.Epoch); ok && len(run) < parts.MostAnnals; a, ok = l.Annal(a.Inbox.Epoch - 1) {
			run = append(run, parts.Annal(a))
		}
	})
	return run
}

// runFrom cuts a run of annals, newest first, so that it begins with a named one. It is empty if that is not among them.
func runFrom(run []parts.Annal, id parts.ID) []parts.Annal {
	if len(run) > 0 {
		if back := run[0].Inbox.Epoch - id.Epoch; back < uint64(len(run)) && run[back].ID() == id {
			return run[back:]
		}
	}
	return nil
}

// namedAnnals leads back from a head to its oldest base. If it stops short, it names the annal that is lacking.
func (s *Service) namedAnnals(head seatwire.Summary) (run []parts.Annal, lacking parts.ID) {
	t, base := head.Settlement, head.OldestBase()
	if t.Confirmed <= base {
		return nil, parts.ID{}
	}
	count := int(min(t.Confirmed-base, mostNamedAnnals))
	run = []parts.Annal{{Start: t.Latest.Start, Inbox: t.Latest.Inbox, Before: t.Before}}
	for len(run) < count {
		next := run[len(run)-1].Previous()
		more := s.annalsFrom(next)
		if len(more) == 0 {
			return run, next
		}
		run = append(run, more...)
	}
	return run[:count], parts.ID{}
}

// keepAnnalsCopied holds the annals since the oldest state that the head names, and fetches those that the replica's own ledger lacks.
func (s *Service) keepAnnalsCopied(ctx context.Context) {
	for ctx.Err() == nil {
		head, heard := s.Heads.Followed()
		if head.Live {
			run, lacking := s.namedAnnals(head.Summary)
			held, _ := s.annals.Get()
			if lacking.Epoch > 0 {
				run = append(run, s.fetchAnnals(ctx, lacking)...)
				run = append(run, runFrom(held, run[len(run)-1].Previous())...)
			}
			if len(run) != len(held) || len(run) > 0 && run[0] != held[0] {
				s.annals.Set(run[:min(len(run), mostNamedAnnals)])
			}
		}
		select {
		case <-heard:
		case <-ctx.Done():
		}
	}
}

// fetchAnnals returns none if no peer supplies them soon.
func (s *Service) fetchAnnals(ctx context.Context, id parts.ID) (run []parts.Annal) {
	ctx, cancel := context.WithTimeout(ctx, PeerPatience)
	defer cancel()
	// It fails only when ctx ends.
	_ = s.Downloader.Parts(ctx, []parts.ID{id}, func(id parts.ID, data []byte) (err error) {
		run, err = parts.DecodeAnnals(id, data)
		return err
	})
	return run
}
