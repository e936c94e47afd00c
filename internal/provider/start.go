package provider

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// A download that is stuck ends the session. The next may find a newer state recorded.
var downloadPatience = partclient.Patience{Lacking: 2 * time.Second, Silent: 10 * time.Second}

// start is where a session begins, as one replica describes it. The executor checks it against the blocks.
type start struct {
	account chain.Account
	base    uint64 // the newest epoch whose end state is recorded, or 0 for the genesis
	state   *machine.State
	from    uint64 // the first block to follow
}

func (p *provider) findStart(ctx context.Context) (s start, err error) {
	status, err := p.ledger.Status(ctx)
	if err != nil {
		return s, fmt.Errorf("asking how the ledger stands: %w", err)
	}
	if status.ChainID() != p.chain {
		return s, fmt.Errorf("%s serves chain %s, and the genesis is of %s", p.ledger.Addr(), status.Chain, p.chain)
	}
	key := chain.KeyOf(p.secret)
	answer, err := p.ledger.Account(ctx, key)
	if err != nil {
		return s, fmt.Errorf("looking up its account: %w", err)
	}
	if answer.Account == nil {
		return s, fmt.Errorf("its key has no account; open one with: kestrel pay %s AMOUNT", key)
	}
	s = start{account: chain.Account(answer.Account.Index), base: status.RecordedEpoch, from: 1}
	p.show(fmt.Errorf("it is restoring the state after epoch %d", s.base))
	if s.base == 0 {
		s.state, err = p.genesisState()
		return s, err
	}
	var root chain.StateRoot
	if s.from, root, err = p.firstBlock(ctx, s.base, status.UnpaidEpochs); err == nil {
		s.state, err = p.download(ctx, root)
	}
	return s, err
}

// firstBlock is the one that closed the base epoch, or an earlier one if what the
// provider bought before then may still be unpaid. It also gives the base's end state.
func (p *provider) firstBlock(ctx context.Context, base uint64, unpaid []uint64) (from uint64, root chain.StateRoot, err error) {
	answer, err := p.ledger.Epoch(ctx, base)
	if err != nil {
		return 0, root, fmt.Errorf("looking up epoch %d: %w", base, err)
	}
	if err := root.UnmarshalText([]byte(answer.Epoch.GetEnd())); err != nil {
		return 0, root, fmt.Errorf("reading the end of epoch %d: %w", base, err)
	}
	if len(unpaid) == 0 || unpaid[0] > base {
		return answer.Epoch.GetClosed(), root, nil
	}
	answer, err = p.ledger.Epoch(ctx, unpaid[0])
	return answer.GetEpoch().GetOpened(), root, err
}

func (p *provider) genesisState() (*machine.State, error) {
	g, err := genesisdir.Read(p.genesisDir)
	if err != nil {
		return nil, fmt.Errorf("reading the genesis: %w", err)
	}
	state, _, err := machine.Genesis(g.Guest, g.Balances())
	return state, err
}

func (p *provider) download(ctx context.Context, root chain.StateRoot) (*machine.State, error) {
	from := partclient.Fetcher{Replicas: p.ledger.States()}
	index, err := from.Fetch(ctx, root, downloadPatience)
	if err != nil {
		return nil, err
	}
	return machine.Assemble(index, from.Part)
}
