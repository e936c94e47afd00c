package council

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
	"github.com/kestrel-bridge/kestrel/internal/ui/phrase"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
)

// Begin returns the chain's next amendment, with terms that change nothing yet.
func Begin(ctx context.Context, ledger *client.Client) (*Proposal, error) {
	status, err := ledger.Status(ctx)
	if err != nil {
		return nil, err
	}
	now, err := status.Amendments.Chain()
	if err != nil {
		return nil, err
	}
	p := &Proposal{Serial: now.Serial + 1}
	manifest := parts.ManifestOf(status.ChainID())
	ids := []parts.ID{manifest}
	if now.InForce.Since > 0 {
		ids = append(ids, parts.TermsOf(now.InForce.Terms))
	}
	err = partclient.Over(ledger.Parts()).Parts(ctx, ids, func(id parts.ID, text []byte) (err error) {
		if id == manifest {
			p.Genesis, err = genesis.ParseManifest(text)
		} else {
			p.InForce, err = chain.ParseTerms(text)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("fetching the terms in force: %w", err)
	}
	if now.Pending != (chain.Hash{}) {
		text, err := partclient.Over(ledger.Parts()).Part(ctx, parts.TermsOf(now.Pending))
		if err != nil {
			return nil, fmt.Errorf("fetching the pending terms: %w", err)
		}
		if p.Replaces, err = chain.ParseTerms(text); err != nil {
			return nil, err
		}
	}
	p.Terms = new(*p.old())
	p.Terms.Follows, p.Terms.Image, p.Terms.KeepScratch, p.Terms.NoData = now.InForce, nil, false, false
	p.Terms.WriteOff = nil
	return p, nil
}

// ShortSeats names the seats that hold less than a higher bond, in a sentence each.
func (p *Proposal) ShortSeats(ctx context.Context, ledger *client.Client) (short []string, err error) {
	if p.Terms == nil || p.Terms.Constants.Bond <= p.old().Constants.Bond {
		return nil, nil
	}
	answer, err := ledger.Seats(ctx)
	for _, s := range answer.GetSeats() {
		if bond := p.Terms.Constants.Bond; s.Stake < bond {
			short = append(short, fmt.Sprintf("The seat of %s must stake %s more within the notice, or it is lost.", s.Key, phrase.Dollars(bond-s.Stake)))
		}
	}
	return short, err
}

// ShortReplicas names the replicas that are not known to have the proposal's rules, in a sentence each. Such a replica stops at the announcement.
func (p *Proposal) ShortReplicas(ctx context.Context, ledger *client.Client) (short []string) {
	if p.Terms == nil || p.Terms.Constants.Rules == p.old().Constants.Rules {
		return nil
	}
	const patience = 5 * time.Second
	known, replicas := map[uint64]uint64{}, uint32(1)
	for i := range ledger.Len() {
		ctx, cancel := context.WithTimeout(ctx, patience)
		if r, err := ledger.Pin(i).Replica(ctx); err == nil && r.Chain == p.Genesis.ID().String() {
			known[r.Id], replicas = r.KnownRules, max(replicas, r.Replicas)
		}
		cancel()
	}
	for id := uint64(1); id <= uint64(replicas); id++ {
		if rules, answered := known[id]; !answered {
			short = append(short, fmt.Sprintf("Replica %d has not said which rules it knows; start it, and name it in --replicas.", id))
		} else if rules < p.Terms.Constants.Rules {
			short = append(short, fmt.Sprintf("Replica %d knows only rules %d; upgrade it.", id, rules))
		}
	}
	return short
}

// Announce sends the amendment, and then the pieces of its guest. It is safe to repeat, and goes on where it stopped.
func (p *Proposal) Announce(ctx context.Context, ledger *client.Client) error {
	if err := p.Ballot().checkQuorum("kestrel amend sign"); err != nil {
		return err
	}
	pieces, err := p.pieces()
	if err != nil {
		return err
	}
	if err := p.checkReplaces(ctx, ledger); err != nil {
		return err
	}
	if err := send(ctx, ledger, p.Genesis.ID(), p.Move()); err != nil && !errors.Is(err, chain.WrongSerial) {
		return err
	}
	now, err := p.standing(ctx, ledger)
	if err != nil || now.Serial != p.Serial || now.PiecesLeft == 0 {
		return err
	}
	for _, piece := range pieces {
		if err := send(ctx, ledger, p.Genesis.ID(), chain.Piece{Data: piece.Data}); err != nil && !errors.Is(err, chain.Duplicate) {
			return fmt.Errorf("it is announced, but its guest is not whole, so announce it again: %w", err)
		}
	}
	return nil
}

// checkReplaces refuses to drop pending terms that the signers were not shown. Others can become pending only with the proposal's own serial.
func (p *Proposal) checkReplaces(ctx context.Context, ledger *client.Client) error {
	status, err := ledger.Status(ctx)
	if err != nil {
		return err
	}
	now, err := status.Amendments.Chain()
	switch {
	case err != nil, p.Terms == nil, now.Serial+1 != p.Serial, now.Pending == chain.Hash{}:
		return err
	case p.Replaces != nil && (p.Replaces.Hash() == now.Pending || p.Replaces.UpgradedByHold().Hash() == now.Pending):
		return nil
	}
	return fmt.Errorf("nothing was sent, since it would drop the pending amendment %d, and its file does not show that; propose it again with --replace", now.Serial)
}

// send signs with a new key, since the rules do not ask who sent such a move.
func send(ctx context.Context, ledger *client.Client, id chain.ID, m chain.Move) error {
	_, anyone, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	envelope, err := ledger.Sign(ctx, anyone, m)
	if err != nil {
		return err
	}
	if envelope.Chain != id {
		return fmt.Errorf("the replicas serve chain %s, and the proposal is for %s", envelope.Chain, id)
	}
	_, err = ledger.Deliver(ctx, envelope)
	return err
}

// standing fails unless the proposal is pending or in force.
func (p *Proposal) standing(ctx context.Context, ledger *client.Client) (chain.Amended, error) {
	status, err := ledger.Status(ctx)
	if err != nil {
		return chain.Amended{}, err
	}
	var hash chain.Hash
	if p.Terms != nil {
		hash = p.Terms.Hash()
	}
	now, err := status.Amendments.Chain()
	if p.Terms != nil && guest.InheritsOpenScratch(p.old(), p.Terms) && now.Pending != hash && now.InForce.Terms != hash {
		hash = p.Terms.UpgradedByHold().Hash() // The leader does that to such terms.
	}
	if err == nil && p.Terms == nil && now.InForce.Terms != p.follows() {
		return now, errors.New("it is too late to cancel, since the terms are in force; propose others")
	}
	if err != nil || now.Serial == p.Serial && now.Pending == hash || p.Terms != nil && now.InForce.Terms == hash {
		return now, err
	}
	return now, fmt.Errorf("the chain has had another amendment %d; propose this one again", now.Serial)
}

// AwaitNotice returns once an announced proposal's notice has run out.
func (p *Proposal) AwaitNotice(ctx context.Context, ledger *client.Client) error {
	for {
		if now, err := p.standing(ctx, ledger); err != nil || now.Serial != p.Serial || now.NoticeLeft == 0 {
			return err
		}
		if !wait.For(ctx, time.Duration(p.Genesis.Constants.BlockTime)) {
			return ctx.Err()
		}
	}
}
