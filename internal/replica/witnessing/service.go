// Package witnessing is the replicas' side of the witnesses. The leader sends them its committed heads, and decides from their
// answers whether an outage has lost a block. No commit waits for them. The followers only copy the leader's report.
// docs/witnesses.md has the rules, and proofs/witnesses their model.
package witnessing

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/env"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/witness"
)

// Service is what a replica keeps from term to term. It is safe for concurrent use.
type Service struct {
	Chain       chain.ID
	Credentials place.Credentials
	ListFile    string
	BlockTime   time.Duration
	Env         env.Env
	Applied     *applied.Chain
	Member      *consensus.Member
	Log         *slog.Logger

	list    wait.Latest[witness.List] // It is zero until a good file has been read.
	voucher atomic.Pointer[chain.Approval]
	report  wait.Latest[report]
}

// KeepReadingList reads the file every second, so that a change of the witnesses needs no restart.
func (s *Service) KeepReadingList(ctx context.Context) error {
	for complaint := ""; ; {
		list, err := witness.ReadList(s.ListFile, s.Chain, s.Credentials.Authority)
		switch old, _ := s.list.Get(); {
		case err == nil && !reflect.DeepEqual(list, old):
			s.list.Set(list)
			s.Log.Info("read a list of witnesses", "serial", list.Serial, "witnesses", len(list.Witnesses))
		case err != nil && !errors.Is(err, fs.ErrNotExist) && err.Error() != complaint:
			complaint = err.Error()
			s.Log.Warn("cannot use the file of witnesses", "error", err)
		}
		if !wait.For(ctx, time.Second) {
			return nil
		}
	}
}

// These say why Vouch refuses.
var (
	ErrNotTheAuthority = errors.New("the authority has not signed that for this ledger's last outage")
	ErrNoOpenWait      = errors.New("no wait is running that the authority can end")
)

// Vouch keeps the authority's word that the last outage lost no block. This replica's next block then ends the wait, if it leads.
func (s *Service) Vouch(signature chain.Signature) (err error) {
	voucher := chain.Approval{Key: s.Credentials.Authority, Signature: signature}
	s.Applied.Look(func(l *ledger.Ledger) {
		switch {
		case !l.WaitIsOpen():
			err = ErrNoOpenWait
		case !l.Incarnation().VouchedBy(voucher, s.Chain):
			err = ErrNotTheAuthority
		default:
			s.voucher.Store(&voucher)
		}
	})
	return err
}
