// Package attest signs receipts, and gathers the signatures of a majority of the replicas. Package receipt verifies them.
package attest

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"strconv"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/replica/applied"
	"github.com/kestrel-bridge/kestrel/internal/replica/archive"
	"github.com/kestrel-bridge/kestrel/internal/replica/barrier"
	"github.com/kestrel-bridge/kestrel/internal/replica/consensus"
	"github.com/kestrel-bridge/kestrel/internal/replica/query"
	"github.com/kestrel-bridge/kestrel/internal/replica/references"
	"github.com/kestrel-bridge/kestrel/internal/rules/genesis"
	"github.com/kestrel-bridge/kestrel/internal/rules/ledger"
	"github.com/kestrel-bridge/kestrel/internal/sys/daemon"
	"github.com/kestrel-bridge/kestrel/internal/vm/parts"
	"github.com/kestrel-bridge/kestrel/receipt"
)

// Service is the call Attest of api.LedgerHandler.
type Service struct {
	Config
	gatherings gatherings
	trees      trees
}

// Config is what a replica signs with, and where it looks up the facts.
type Config struct {
	Chain    chain.ID
	Trial    bool
	Manifest []byte
	Replicas int
	Member   *consensus.Member

	Applied    *applied.Chain
	Reads      *barrier.Reader
	References *references.Index
	Queries    *query.Service
	ReadPart   func(parts.ID) (packed []byte, ok bool)
}

// New makes the service.
func New(cfg Config) *Service { return &Service{cfg, newGatherings(), newTrees(cfg.ReadPart)} }

// A statement holds only committed facts, and nothing that depends on who is asked or on the height of
// the answer. So replicas that are asked one after another sign the same bytes, unless the fact moves on meanwhile.
type statement = map[string]string

// attest gives this replica's own signature, and how long a balance's proof took.
func (a *Service) attest(ctx context.Context, request *api.AttestRequest) (_ *api.AttestResponse, proving time.Duration, _ error) {
	var era, eraAfter uint64
	if err := a.Reads.Read(ctx, func(*ledger.Ledger) { era = a.Applied.Era }); err != nil {
		return nil, 0, err
	}
	signed, answer := new(api.SignedReceipt), new(api.AttestResponse)
	var block uint64 // The fact holds in every history that has this block.
	var err error
	switch about := request.About.(type) {
	case *api.AttestRequest_Id:
		var found *api.MoveResponse
		found, err = a.Queries.Move(ctx, &api.MoveRequest{Id: about.Id})
		answer.Height = found.GetHeight()
		signed.Statement = stateMove(found.GetMove(), &block)
	case *api.AttestRequest_Envelope:
		answer.Height, signed.Statement, err = a.stateOrder(ctx, about.Envelope, request.Majority, &block)
	case *api.AttestRequest_Account:
		answer.Height, err = a.stateBalance(ctx, about.Account, signed, &proving, &block)
	default:
		err = connect.NewError(connect.CodeInvalidArgument, errors.New("give an id, an envelope or an account"))
	}
	if err != nil || signed.Statement == nil {
		return answer, 0, err
	}
	blockTag, history, err := a.Queries.NameBlock(block)
	if err != nil {
		return nil, 0, err
	}
	receipt.StateHistory(signed.Statement, block, blockTag.Time, history)
	if a.Applied.Look(func(*ledger.Ledger) { eraAfter = a.Applied.Era }); eraAfter != era {
		return nil, 0, connect.NewError(connect.CodeUnavailable, errors.New("the ledger has just been restored; ask again"))
	}
	signed.Statement["chain"], signed.Statement["era"] = a.Chain.String(), decimal(era)
	if a.Trial {
		signed.Statement["trial"] = "true"
	}
	maps.DeleteFunc(signed.Statement, func(_, value string) bool { return value == "" })
	own := a.Member.Credentials()
	signature := ed25519.Sign(own.Secret, receipt.Message(signed.Statement))
	signed.Signatures = []*api.ReplicaSignature{{Signer: describeCertificate(own.Certificate), Signature: signature}}
	for _, c := range a.Member.Roster() {
		if c.Generation > 1 { // The others replace nobody.
			signed.Roster = append(signed.Roster, describeCertificate(c))
		}
	}
	signed.Manifest, answer.Receipt = string(a.Manifest), signed
	return answer, proving, nil
}

func decimal(n uint64) string { return strconv.FormatUint(n, 10) }

func describeCertificate(c place.Certificate) *api.Certificate {
	return &api.Certificate{Replicas: uint32(c.Replicas), Replica: uint32(c.Place), Generation: c.Generation, Key: c.Key.String(), Signature: c.Signature[:]}
}

// stateMove says how far a saved move has come, and in which block it got there. It is nil if the move is.
func stateMove(m *api.Move, block *uint64) statement {
	if m == nil {
		return nil
	}
	s := statement{"fact": receipt.Saved, "id": m.Id, "kind": m.Kind, "sender": m.Sender, "to": m.To, "reference": m.Reference, "tag": m.Tag}
	if m.Sum() > 0 {
		s["dollars"] = receipt.Dollars(m.Amount)
	}
	nameApplication(s, m.App, m.Limit)
	at := func(name string, when *api.Moment) {
		s[name+"_height"], s[name+"_time"] = decimal(when.Height), when.Time.AsTime().Format(time.RFC3339)
		*block = when.Height
	}
	paid := func(to string, cents uint64, when *api.Moment) {
		s["fact"], s["paid_to"], s["paid_dollars"] = receipt.Paid, to, receipt.Dollars(cents)
		at("paid", when)
	}
	at("saved", m.Saved)
	switch w := m.Withdrawal; {
	case m.Kind == chain.KindPay.String():
		paid(m.To, m.Amount, m.Saved)
	case w.GetSale() != nil:
		paid(m.To, w.Sale.Arrived, m.Saved)
	case w.GetStage().Final():
		if w.Payout != nil {
			paid(w.Payout.To, w.Payout.Amount, w.Settled)
		}
		if w.Stage == api.Stage_STAGE_REJECTED {
			s["fact"], s["rejection"] = receipt.Rejected, w.Rejection
			*block = max(*block, w.Settled.GetHeight())
		}
	case m.Refund != nil:
		s["fact"], s["rejection"] = receipt.Rejected, m.Refund.Rejection
		at("refunded", m.Refund.At)
	}
	return s
}

// nameApplication gives a call's limit a name of its own, so that nobody takes it for money that moved.
func nameApplication(s statement, id string, limit uint64) {
	if id != "" {
		s["app"] = id
	}
	if limit > 0 {
		s["limit_dollars"] = receipt.Dollars(limit)
	}
}

// stateOrder works the id out itself. If it trusted a caller for an id's expiry, it would call any waiting move expired.
func (a *Service) stateOrder(ctx context.Context, encoded []byte, gathering bool, block *uint64) (height uint64, _ statement, _ error) {
	envelope, reason := chain.DecodeEnvelope(encoded)
	if reason != chain.OK || envelope.Chain != a.Chain || envelope.Moves[0].Kind().Game() {
		return 0, nil, connect.NewError(connect.CodeInvalidArgument, errors.New("the envelope must hold one user's move for this chain"))
	}
	e := envelope.Entries()[0]
	id := e.ID(a.Chain).String()
	found, err := a.Queries.Move(ctx, &api.MoveRequest{Id: id, Expiry: e.Expiry})
	if err != nil || found.Move != nil || found.Height < e.Expiry {
		return found.GetHeight(), stateMove(found.GetMove(), block), err
	}
	if !e.Reference.IsZero() { // That this try has expired would be true, and would mislead.
		other, saved, err := a.References.Find(e.Sender, e.Reference, found.Height)
		// Every majority has a replica that has searched all of the ledger's memory, so one that keeps less may join it.
		if _, pruned := errors.AsType[archive.Pruned](err); (pruned || errors.Is(err, archive.ErrIncomplete)) && !gathering && a.References.KeepsLess() {
			err = nil
		}
		if saved && other.Intent == e.Intent() {
			err = connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("another try of that payment is saved, as move %s", other.ID))
		}
		if err != nil {
			return 0, nil, err
		}
	}
	*block = e.Expiry
	s := statement{"fact": receipt.Expired, "id": id, "kind": e.Move.Kind().String(), "sender": e.Sender.String(), "expiry": decimal(e.Expiry)}
	s["tag"] = string(chain.ExtrasOf(e.Move).Tag)
	if app := chain.AppOf(e.Move); !app.IsZero() {
		call, _ := e.Move.(chain.Call)
		nameApplication(s, app.String(), call.Limit)
	}
	to, amount := chain.Money(e.Move)
	if to != (chain.Key{}) {
		s["to"] = to.String()
	}
	if amount > 0 && e.Move != (chain.Unstake{Amount: chain.WholeStake}) {
		s["dollars"] = receipt.Dollars(amount)
	}
	if !e.Reference.IsZero() {
		s["reference"] = e.Reference.String()
	}
	return found.Height, s, nil
}

// stateBalance reads the newest recorded state, since a majority is sure to hold that.
func (a *Service) stateBalance(ctx context.Context, address string, signed *api.SignedReceipt, proving *time.Duration, block *uint64) (height uint64, _ error) {
	key, err := query.ParseKey(address)
	if err != nil {
		return 0, err
	}
	var account ledger.Account
	var exists bool
	var epoch ledger.Epoch
	daemon.Dear(ctx)
	err = a.Reads.Read(ctx, func(l *ledger.Ledger) {
		height = l.Height()
		account, exists = l.Account(key)
		if l.RecordedEpoch() > 0 {
			epoch, _ = l.Epoch(l.RecordedEpoch())
		}
	})
	if err != nil || !exists {
		return height, err
	}
	if epoch.Number == 0 {
		g, err := genesis.ParseManifest(a.Manifest)
		if err != nil {
			return 0, err
		}
		epoch.End = g.Start
	}
	*block = epoch.RecordedAt
	at, offset := receipt.BalanceAt(account.Index)
	began := time.Now()
	chunk, path, err := a.trees.proveChunk(epoch.End, at)
	*proving = time.Since(began)
	if err != nil {
		return 0, connect.NewError(connect.CodeUnavailable, err)
	}
	signed.Proof = &api.BalanceProof{Chunk: chunk.String()}
	for _, sibling := range path {
		signed.Proof.Path = append(signed.Proof.Path, sibling.String())
	}
	signed.Statement = statement{
		"fact": receipt.Balance, "account": key.String(), "index": decimal(uint64(account.Index)), "dollars": receipt.Dollars(binary.LittleEndian.Uint64(chunk[offset:])),
		"epoch": decimal(epoch.Number), "closed_height": decimal(epoch.ClosedAt), "state": epoch.End.String(),
	}
	return height, nil
}
