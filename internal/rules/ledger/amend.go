package ledger

import (
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// An epoch keeps the terms under which it opened. So an amendment changes no game, no saved withdrawal and no date
// that has been given. Unless new terms overlap the old, their first epoch closes only once all before it are paid and recorded.
// So all the closed epochs that are not recorded have one guest, and the same constants but for the fees.

// amendments is among the counters. Nothing that it points to ever changes.
type amendments struct {
	amendment  uint64    // the serial of the last
	enacted    []enacted // The first are the terms of the genesis.
	pending    *enacted  // Its Since is not yet set.
	noticeLeft uint64

	feeRaisedAt uint64      // the recent block that enacted a higher move_fee, or 0
	formerFees  []formerFee // oldest first
}

// enacted is terms, with all that they name.
type enacted struct {
	chain.Enactment
	terms   *chain.Terms
	pieces  map[chain.Hash][]byte // of the image, as far as they have come
	install chain.Hash            // the image's root, once it is whole
	repairs bool                  // They are a repair of the terms before them. Working that out can take milliseconds.
}

// after returns these terms as the next after some others.
func (e enacted) after(before *enacted) *enacted {
	e.repairs = e.terms.Repairs(before.terms)
	return &e
}

func announced(t *chain.Terms) *enacted {
	return &enacted{Enactment: chain.Enactment{Terms: t.Hash()}, terms: t, pieces: map[chain.Hash][]byte{}}
}

// image lists the pieces that have come.
func (e *enacted) image() (image trace.Image) {
	for _, p := range e.terms.Image {
		if data, ok := e.pieces[p.Hash]; ok {
			image = append(image, trace.Piece{Address: p.Address, Data: data})
		}
	}
	return image
}

func (e *enacted) piecesLeft() int { return len(e.terms.Image) - len(e.image()) }

func (e enacted) with(piece []byte) *enacted {
	e.pieces = maps.Clone(e.pieces)
	if e.pieces[sha256.Sum256(piece)] = slices.Clone(piece); e.piecesLeft() == 0 {
		e.install = e.image().Root()
	}
	return &e
}

func (a *amendments) enactedFor(epoch uint64) *enacted {
	i := len(a.enacted) - 1
	for a.enacted[i].Since > epoch {
		i--
	}
	return &a.enacted[i]
}

func (a *amendments) inForce() *enacted { return &a.enacted[len(a.enacted)-1] }

// Terms are those of the open epoch. They are for reading only, as all terms are.
func (l *Ledger) Terms() *chain.Terms { return l.inForce().terms }

// TermsOf returns the terms of any epoch that has opened, even a pruned one.
func (l *Ledger) TermsOf(epoch uint64) *chain.Terms { return l.enactedFor(epoch).terms }

// EnactmentOf names the terms of any epoch that has opened.
func (l *Ledger) EnactmentOf(epoch uint64) chain.Enactment { return l.enactedFor(epoch).Enactment }

// installer is the index of the terms with which the guest in force came.
func (l *Ledger) installer() int {
	i := len(l.enacted) - 1
	for i > 0 && len(l.enacted[i].terms.Image) == 0 {
		i--
	}
	return i
}

// Guest returns the guest in force, for reading only: the genesis's file, or else the image that an amendment installed.
func (l *Ledger) Guest() (file []byte, installed trace.Image) {
	if i := l.installer(); i > 0 {
		return nil, l.enacted[i].image()
	}
	return l.file, nil
}

// GuestCameWith returns the terms with which the guest in force was installed.
func (l *Ledger) GuestCameWith() *chain.Terms { return l.enacted[l.installer()].terms }

// GuestWasApprovedForData reports whether the guest in force came with an edition in which calls have data.
func (l *Ledger) GuestWasApprovedForData() bool {
	first := l.GuestCameWith()
	return first.Constants.Has(chain.CallData) && !first.NoData
}

// GuestPredatesData reports whether the guest in force was approved for rules 0, in which no call has data, and has never been given any.
// Editions 1 and 2 give data to every guest, and an application's users may need it from then on to get their money out.
func (l *Ledger) GuestPredatesData() bool {
	i := l.installer()
	first := l.enacted[i].terms
	givesData := func(e enacted) bool {
		return e.terms.Constants.Has(chain.CallData) && !e.terms.Constants.Has(chain.ClearedMemory)
	}
	return first.NoData || !first.Constants.Has(chain.CallData) && !slices.ContainsFunc(l.enacted[i:], givesData)
}

// PendingTerms are those that have been announced and are not yet in force, or nil.
func (l *Ledger) PendingTerms() *chain.Terms {
	if l.pending == nil {
		return nil
	}
	return l.pending.terms
}

// Played returns the constants of the closed epochs that are not yet recorded. Games, bonds and agreements go by them.
func (l *Ledger) Played() chain.Constants { return l.TermsOf(l.OpenEpoch() - 1).Constants }

// Amended says where amendments stand.
func (l *Ledger) Amended() chain.Amended {
	a := chain.Amended{Serial: l.amendment, InForce: l.inForce().Enactment, NoticeLeft: l.noticeLeft}
	if l.pending != nil {
		a.Pending, a.PiecesLeft = l.pending.Terms, uint32(l.pending.piecesLeft())
	}
	return a
}

// Preimage finds an amendment's terms, or a piece of its image, by their SHA-256. It has all that are pending or have ever been in force.
func (l *Ledger) Preimage(hash chain.Hash) (data []byte, ok bool) {
	all := l.enacted[1:]
	if l.pending != nil {
		all = append(slices.Clip(all), *l.pending)
	}
	for _, e := range all {
		if e.Terms == hash {
			return e.terms.Encode(), true
		}
		if data, ok := e.pieces[hash]; ok {
			return data, true
		}
	}
	return nil, false
}

func (l *Ledger) councilApproves(message []byte, approvals []chain.Approval) bool {
	return l.Terms().Approves(message, approvals)
}

func (l *Ledger) mayEnact(t *chain.Terms) bool {
	return t.Follows == l.inForce().Enactment && t.MayFollow(l.Terms()) == nil
}

// checkAmend looks at the signatures before the terms, so that only the council can stop a replica that is too old for them.
func checkAmend(v view, m chain.Amend) (effect, chain.Reason) {
	switch {
	case m.Serial != v.Amended().Serial+1:
		return nil, chain.WrongSerial
	case !v.councilApproves(m.ToSign(v.ID()), m.Approvals):
		return nil, chain.NoQuorum
	case len(m.Terms) == 0:
		return func(d *Draft) { d.l.amendment, d.l.pending, d.l.noticeLeft = m.Serial, nil, 0 }, chain.OK
	}
	next, err := chain.ParseTerms(m.Terms)
	switch {
	case errors.Is(err, wire.ErrVersion):
		return nil, chain.UnknownRules
	case err != nil:
		return nil, chain.Malformed
	case !v.mayEnact(next):
		return nil, chain.BadTerms
	}
	return func(d *Draft) {
		d.l.amendment, d.l.pending, d.l.noticeLeft = m.Serial, announced(next).after(d.l.inForce()), d.l.constants.UnbondBlocks
	}, chain.OK
}

// wantsPiece says whether the pending image lacks a piece.
func (l *Ledger) wantsPiece(hash chain.Hash) chain.Reason {
	if l.pending == nil || !slices.ContainsFunc(l.pending.terms.Image, func(p chain.PieceAt) bool { return p.Hash == hash }) {
		return chain.UnknownPiece
	}
	if _, ok := l.pending.pieces[hash]; ok {
		return chain.Duplicate
	}
	return chain.OK
}

func checkPiece(v view, m chain.Piece) (effect, chain.Reason) {
	if len(m.Data) == 0 {
		return nil, chain.Malformed
	}
	if reason := v.wantsPiece(sha256.Sum256(m.Data)); reason != chain.OK {
		return nil, reason
	}
	return func(d *Draft) { d.l.pending = d.l.pending.with(m.Data) }, chain.OK
}

// checkAmending takes one such move in a block, and gives it no slot. So the council cannot fill the game's lane, and stop the clock.
func checkAmending(v view, used usage, move chain.Move) (effect, chain.Reason) {
	if used.amended {
		return nil, chain.Busy
	}
	switch m := move.(type) {
	case chain.Amend:
		return checkAmend(v, m)
	case chain.Piece:
		return checkPiece(v, m)
	case chain.ListAsset:
		return checkListing(v, m)
	case chain.SetIssuer:
		return checkSetIssuer(v, m)
	}
	return nil, chain.Malformed
}

// CheckAmending says whether the next block would take a move whose kind is Amending.
func (l *Ledger) CheckAmending(m chain.Move) chain.Reason {
	_, reason := checkAmending(l, usage{}, m)
	return reason
}

// countNotice counts only blocks that begin with the whole image published, and with room for a withdrawal.
func (d *Draft) countNotice() {
	l := d.l
	if l.noticeLeft > 0 && l.pending.piecesLeft() == 0 && roomToWithdraw(l) && !l.debtsHoldTerms() {
		l.noticeLeft--
	}
}

func roomToWithdraw(v view) bool {
	return fits(v, usage{}, chain.Message{Kind: abi.Withdraw, Allowance: abi.BasicAllowance}, 0, 0)
}

func (l *Ledger) noticeIsOver() bool {
	return l.pending != nil && l.noticeLeft == 0 && !l.debtsHoldTerms()
}

// guestIsDue reports whether the next close enacts a new guest.
func (l *Ledger) guestIsDue() bool { return l.noticeIsOver() && len(l.pending.terms.Image) > 0 }

// RepairAwaitsPayouts reports whether confirmed epochs that are unpaid or unrecorded keep the open one from closing, and
// so from enacting a new guest. That is so during a shortfall, and for some blocks after it. Ask it between blocks.
func (l *Ledger) RepairAwaitsPayouts() bool {
	due := l.open().Messages > 0 && l.Height() >= l.open().DueAt(l.constants)
	spaced := l.constants.Pipelined() && l.sinceClose >= l.constants.PipelineTicks
	return due && l.guestIsDue() && l.RecordedEpoch() < l.ConfirmedEpoch() && (l.drains() || l.Game() == nil || spaced)
}

// enact gives the pending terms to an epoch that is opening, if their notice has run out.
func (d *Draft) enact(epoch uint64) {
	if l := d.l; l.noticeIsOver() {
		next := *l.pending
		next.Since = epoch
		l.enacted, l.pending, l.constants = append(slices.Clip(l.enacted), next), nil, next.terms.Constants
	}
}

// ChangesGame reports whether an epoch that has opened is the first of terms which do not overlap those before.
func (l *Ledger) ChangesGame(epoch uint64) bool {
	e := l.enactedFor(epoch)
	return epoch > 0 && e.Since == epoch && !e.terms.Overlaps(l.TermsOf(epoch-1))
}

// longerWindow is that of the terms in force, or of the played ones.
func (l *Ledger) longerWindow() uint64 { return max(l.constants.Window, l.Played().Window) }

func (a *amendments) writeAmendments(w *wire.Writer) {
	if a.amendment == 0 {
		return
	}
	w.U64(a.amendment)
	w.U64(a.noticeLeft)
	wire.WriteList(w, a.enacted[1:], enacted.write)
	if w.Bool(a.pending != nil); a.pending != nil {
		a.pending.write(w)
	}
}

// readAmendments needs the terms of the genesis to be there already.
func (a *amendments) readAmendments(r *wire.Reader) {
	a.amendment, a.noticeLeft = r.U64(), r.U64()
	next := func(r *wire.Reader) *enacted {
		e := readEnacted(r)
		if e.terms == nil { // The reader has failed.
			return a.inForce()
		}
		return e.after(a.inForce())
	}
	for range r.Len(8 + 4 + 4) {
		a.enacted = append(a.enacted, *next(r))
	}
	if r.Bool() {
		a.pending = next(r)
	} else if a.noticeLeft > 0 {
		r.Fail()
	}
}

func (e enacted) write(w *wire.Writer) {
	w.U64(e.Since)
	w.Bytes(e.terms.Encode())
	wire.WriteList(w, e.image(), func(p trace.Piece, w *wire.Writer) { w.Bytes(p.Data) })
}

func readEnacted(r *wire.Reader) enacted {
	since := r.U64()
	t, err := chain.ParseTerms(r.Bytes())
	if err == nil {
		err = t.Validate()
	}
	if err != nil {
		r.FailWith(err)
		return enacted{}
	}
	e := announced(t)
	for range r.Len(4) {
		e = e.with(r.Bytes())
	}
	e.Since = since
	return *e
}
