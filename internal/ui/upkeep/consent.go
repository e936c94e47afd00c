package upkeep

import (
	"cmp"
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/access/signer"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/wait"
)

// ErrChanged means that a consent no longer fits the replicas.
var ErrChanged = errors.New("a replica has restarted, or the best log has changed, since the consent was signed; run this again")

// Logs is how every replica's log stands.
type Logs struct {
	Chain chain.ID
	// Replicas has their answers, in the order of their numbers.
	Replicas []*api.InspectResponse
	// Roster has the newest certificates that they or the authority know.
	Roster place.Roster
}

// Lost lists the replicas that have no log.
func (l Logs) Lost() (lost []uint32) {
	for _, r := range l.Replicas {
		if r.Lost {
			lost = append(lost, r.Replica)
		}
	}
	return lost
}

// NeedConsent reports whether most replicas have no log, so that their gates wait for the authority.
func (l Logs) NeedConsent() bool { return 2*len(l.Lost()) > len(l.Replicas) }

// Best is the replica whose log would win an election.
func (l Logs) Best() *api.InspectResponse {
	return slices.MaxFunc(l.Replicas, func(a, b *api.InspectResponse) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index), cmp.Compare(a.Height, b.Height))
	})
}

// Begun reports whether any log has an entry.
func (l Logs) Begun() bool { return l.Best().Index > 0 }

// LackState reports whether no replica that is as far as the best has the recorded state, without which no validator can go on.
func (l Logs) LackState() bool {
	height := l.Best().Height
	return !slices.ContainsFunc(l.Replicas, func(r *api.InspectResponse) bool { return r.Height >= height && !r.LacksState })
}

// LackingBlock is the first block that must come with the best replica's state, and that no replica has. It is 0 if there is none.
func (l Logs) LackingBlock() uint64 { return l.lackingFrom(l.Best().FirstNeeded) }

// LackingHistory is the same for all the blocks that the best replica means to keep. The ledger can go on without the older ones.
func (l Logs) LackingHistory() uint64 { return l.lackingFrom(l.Best().FirstKept) }

func (l Logs) lackingFrom(first uint64) uint64 {
	for _, lacking := range l.Best().LacksBlocks {
		for height := max(first, lacking.First); height <= lacking.Last; height++ {
			if !slices.ContainsFunc(l.Replicas, func(r *api.InspectResponse) bool { return holdsBlock(r, height) }) {
				return height
			}
		}
	}
	return 0
}

func holdsBlock(r *api.InspectResponse, height uint64) bool {
	lacks := func(b *api.BlockRange) bool { return b.First <= height && height <= b.Last }
	return r.FirstKept <= height && height <= r.Height && !slices.ContainsFunc(r.LacksBlocks, lacks)
}

// MostAreLevel reports whether a majority is as far as the best, and so can go on without copying its state.
func (l Logs) MostAreLevel() bool {
	best := l.Best()
	behind := func(r *api.InspectResponse) bool { return r.Term != best.Term || r.Index != best.Index }
	return 2*len(slices.DeleteFunc(slices.Clone(l.Replicas), behind)) > len(l.Replicas)
}

// Consent is the unsigned consent that fits these logs.
func (l Logs) Consent(action place.Action) place.Consent {
	consent := place.Consent{Chain: l.Chain, Action: action, Term: l.Best().Term, Index: l.Best().Index, Roster: l.Roster}
	for _, r := range l.Replicas {
		consent.Boots = append(consent.Boots, r.Boot)
	}
	return consent
}

// InspectLogs waits until every replica has answered. Issued has the certificates that the authority has a record of.
// It fails if they are not all the replicas of one chain of that authority's, or if one runs with a key that has been replaced.
func InspectLogs(ctx context.Context, ledger *client.Client, authority chain.Key, issued place.Roster) (Logs, error) {
	answers := make([]*api.InspectResponse, ledger.Len())
	err := callEach(ctx, ledger, func(ctx context.Context, i int, gate api.GateClient) (err error) {
		answers[i], err = gate.Inspect(ctx, &api.InspectRequest{})
		return err
	})
	if err != nil && !mayPass(err) {
		return Logs{}, fmt.Errorf("%w; check --replicas and --ca, and that each replica runs this release", err)
	}
	if err != nil {
		return Logs{}, fmt.Errorf("%w; start every replica, with an empty disk if its own is lost", err)
	}
	return logsOf(answers, authority, issued)
}

func logsOf(answers []*api.InspectResponse, authority chain.Key, issued place.Roster) (Logs, error) {
	slices.SortFunc(answers, func(a, b *api.InspectResponse) int { return cmp.Compare(a.Replica, b.Replica) })
	logs := Logs{Replicas: answers, Roster: issued}
	var held []place.Certificate
	for i, a := range answers {
		switch {
		case a.Chain != answers[0].Chain:
			return Logs{}, fmt.Errorf("the addresses lead to two chains, %s and %s; list the replicas of one", answers[0].Chain, a.Chain)
		case a.Authority != authority.String():
			return Logs{}, fmt.Errorf("the chain's authority is %s, and this key is %s", a.Authority, authority)
		case int(a.Replicas) != len(answers) || int(a.Replica) != i+1:
			return Logs{}, fmt.Errorf("the chain has %d replicas; list each of them once in --replicas", a.Replicas)
		}
		known := place.ReadRoster(wire.NewReader(a.Roster)) // With checks each signature.
		logs.Roster, _ = logs.Roster.With(authority, known...)
		held = append(held, known.Holder(uint8(a.Replica)))
	}
	for _, c := range held {
		if logs.Roster.Refuses(c) {
			return Logs{}, fmt.Errorf("replica %d runs with a key of generation %d, which generation %d has replaced; "+
				"start it with that key, or certify a newer one", c.Place, c.Generation, logs.Roster.Holder(c.Place).Generation)
		}
	}
	return logs, logs.Chain.UnmarshalText([]byte(answers[0].Chain))
}

// GiveConsent signs the consent to an action, sends it to every replica, and waits until most of them have a log.
func GiveConsent(ctx context.Context, ledger *client.Client, authority crypto.Signer, logs Logs, action place.Action) error {
	consent := logs.Consent(action)
	signature, err := signer.Sign(authority, consent.ToSign())
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	consent.Signature = signature
	err = callEach(ctx, ledger, func(ctx context.Context, _ int, gate api.GateClient) error {
		_, err := gate.Consent(ctx, &api.ConsentRequest{Consent: consent.Encode()})
		return err
	})
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		return fmt.Errorf("%w: %w", ErrChanged, err)
	}
	for err == nil {
		var now Logs
		now, err = InspectLogs(ctx, ledger, signer.KeyOf(authority), logs.Roster)
		if err != nil {
			break
		}
		if !now.NeedConsent() {
			return nil
		}
		if fits := now.Consent(action); !slices.Equal(fits.Boots, consent.Boots) || fits.Term != consent.Term || fits.Index != consent.Index {
			return ErrChanged
		}
		logs = now
		wait.For(ctx, askPause)
	}
	if ctx.Err() != nil {
		waiting := logs.Replicas[logs.Lost()[0]-1]
		return fmt.Errorf("the consent may still take effect, unless a replica restarts; replica %d last said %q: %w", waiting.Replica, waiting.Waiting, err)
	}
	return err
}

const askPause = 100 * time.Millisecond

// callEach calls every replica at once. It calls again while one cannot be reached, and gives up at the first refusal.
func callEach(ctx context.Context, ledger *client.Client, call func(ctx context.Context, i int, gate api.GateClient) error) error {
	calls, ctx := errgroup.WithContext(ctx)
	for i, gate := range ledger.Gates() {
		calls.Go(func() error {
			for {
				try, cancel := context.WithTimeout(ctx, callPatience)
				err := call(try, i, gate)
				cancel()
				if err == nil {
					return nil
				}
				if !mayPass(err) || !wait.For(ctx, askPause) {
					return fmt.Errorf("%s: %w", ledger.Pin(i).Addr(), err)
				}
			}
		})
	}
	return calls.Wait()
}

// mayPass reports whether a call may succeed if it is repeated.
func mayPass(err error) bool {
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return !untrusted && !connect.IsWireError(err) && connect.CodeOf(err) != connect.CodeUnimplemented
}
