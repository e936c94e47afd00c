// Package attest signs receipts, and gathers the signatures of a majority of the replicas. Package receipt verifies them.
package attest

import (
	"cmp"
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
	"github.com/kestrel-bridge/kestrel/guest/abi"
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
	var era, eraAfter, outages uint64
	if err := a.Reads.Read(ctx, func(*ledger.Ledger) { era, outages = a.Applied.Era, a.Applied.Outages }); err != nil {
		return nil, 0, err
	}
	// Only the first block after an outage ends the history before it. A receipt without that would vouch for lost blocks.
	if view, _ := a.Member.View(); (consensus.Position{Term: view.Term}).Outages() != outages {
		return nil, 0, connect.NewError(connect.CodeUnavailable, errors.New("the ledger has made no block since it was down; ask again"))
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
		answer.Height, err = a.stateBalance(ctx, about.Account, request.Asset, signed, &proving, &block)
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
	asked := m.Value()
	if asked.Units > 0 {
		receipt.StateSum(s, receipt.Asked, asked)
	}
	nameApplication(s, m.App, m.LimitValue())
	at := func(name string, when *api.Moment) {
		s[name+"_height"], s[name+"_time"] = decimal(when.Height), when.Time.AsTime().Format(time.RFC3339)
		*block = when.Height
	}
	paid := func(to string, amount chain.Amount, when *api.Moment) {
		s["fact"], s["paid_to"] = receipt.Paid, to
		receipt.StateSum(s, receipt.PaidOut, amount)
		at("paid", when)
	}
	at("saved", m.Saved)
	switch w := m.Withdrawal; {
	case m.PlainKind() == chain.KindPay.String(), m.PlainKind() == chain.KindMint.String():
		paid(m.To, asked, m.Saved)
	case w.GetSale() != nil:
		paid(m.To, w.Sale.ArrivedValue(), m.Saved)
	case w.GetStage().Final():
		if w.Payout != nil && w.Payout.Value().Asset == asked.Asset { // A false claim can pay another, and that is a rejection.
			paid(w.Payout.To, w.Payout.Value(), w.Settled)
		}
		if w.Stage == api.Stage_STAGE_REJECTED {
			s["fact"], s["rejection"] = receipt.Rejected, w.Rejection
			*block = max(*block, w.Settled.GetHeight())
		}
	case m.Refund != nil:
		s["fact"], s["rejection"] = receipt.Rejected, m.Refund.Rejection
		at("refunded", m.Refund.At)
	}
	receipt.StateAsset(s, asked.Asset)
	return s
}

// nameApplication gives a call's limit a name of its own, so that nobody takes it for money that moved.
func nameApplication(s statement, id string, limit chain.Amount) {
	if id != "" {
		s["app"] = id
	}
	if limit.Units > 0 {
		receipt.StateSum(s, receipt.CallMost, limit)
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
		find := a.References.FindInOwn
		if gathering {
			find = a.References.Find
		}
		other, saved, err := find(e.Sender, e.Reference, found.Height)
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
	amount, listed := a.Queries.AmountOf(chain.SumOf(e.Move))
	if !listed { // Its symbol is not known, and one that is listed later would change the statement.
		return 0, nil, connect.NewError(connect.CodeInvalidArgument, chain.UnknownAsset)
	}
	return found.Height, stateExpired(e, id, amount), nil
}

func stateExpired(e chain.Entry, id string, amount chain.Amount) statement {
	m := new(api.Move)
	m.SetKindAndValue(e.Move.Kind(), amount)
	s := statement{"fact": receipt.Expired, "id": id, "kind": m.Kind, "sender": e.Sender.String(), "expiry": decimal(e.Expiry)}
	s["tag"] = string(chain.ExtrasOf(e.Move).Tag)
	if app := chain.AppOf(e.Move); !app.IsZero() {
		nameApplication(s, app.String(), m.LimitValue())
	}
	if to, _ := chain.Money(e.Move); to != (chain.Key{}) {
		s["to"] = to.String()
	}
	if m.Value().Units > 0 {
		receipt.StateSum(s, receipt.Asked, amount)
	}
	if !e.Reference.IsZero() {
		s["reference"] = e.Reference.String()
	}
	receipt.StateAsset(s, amount.Asset)
	return s
}

// stateBalance reads the newest recorded state, since a majority is sure to hold that.
func (a *Service) stateBalance(ctx context.Context, address, assetName string, signed *api.SignedReceipt, proving *time.Duration, block *uint64) (height uint64, _ error) {
	key, err := query.ParseKey(address)
	if err != nil {
		return 0, err
	}
	var account ledger.Account
	var asset ledger.Asset
	var exists, underKernel bool
	var unlisted error
	var epoch ledger.Epoch
	daemon.Dear(ctx)
	err = a.Reads.Read(ctx, func(l *ledger.Ledger) {
		height, underKernel = l.Height(), l.TermsOf(l.RecordedEpoch()).Constants.Kernel()
		asset, unlisted = query.FindAsset(l, assetName)
		account, exists = l.Purse(key, asset.Number)
		if l.RecordedEpoch() > 0 {
			epoch, _ = l.Epoch(l.RecordedEpoch())
		}
	})
	if err = cmp.Or(err, unlisted); err != nil || !exists {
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
	if err == nil && account.Asset != 0 && binary.LittleEndian.Uint64(chunk[offset:]) != 0 {
		err = a.checkPurse(epoch.End, underKernel, account)
	}
	*proving = time.Since(began)
	if err != nil {
		return 0, connect.NewError(connect.CodeUnavailable, err)
	}
	signed.Proof = &api.BalanceProof{Chunk: chunk.String()}
	for _, sibling := range path {
		signed.Proof.Path = append(signed.Proof.Path, sibling.String())
	}
	signed.Statement = statement{
		"fact": receipt.Balance, "account": key.String(), "index": decimal(uint64(account.Index)),
		"epoch": decimal(epoch.Number), "closed_height": decimal(epoch.ClosedAt), "state": epoch.End.String(),
	}
	receipt.StateSum(signed.Statement, receipt.Asked, asset.Of(binary.LittleEndian.Uint64(chunk[offset:])))
	receipt.StateAsset(signed.Statement, asset.Denomination)
	return height, nil
}

// checkPurse fails if a state is older than a purse. A guest from before the kernel could leave dollars at any index, and those are not the purse's.
func (a *Service) checkPurse(state chain.StateRoot, underKernel bool, purse ledger.Account) error {
	address := abi.AssetOf + 2*uint64(purse.Index)
	chunk, _, err := a.trees.proveChunk(state, address/32)
	if err == nil && (!underKernel || binary.LittleEndian.Uint16(chunk[address%32:]) != uint16(purse.Asset)) {
		return errors.New("the purse is newer than the recorded state; ask again once the next is recorded")
	}
	return err
}
