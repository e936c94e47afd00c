package api

import (
	"errors"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// NewProgram is p in the schema's form.
func NewProgram(p trace.Program) *Program {
	return &Program{Entry: p.Entry, DataStart: p.DataStart, Contract: p.Contract}
}

// NewAmendments is a in the schema's form, without the sentences. It is nil for a chain that has had none.
func NewAmendments(a chain.Amended) *Amendments {
	if a.Serial == 0 {
		return nil
	}
	described := &Amendments{Serial: a.Serial, Since: a.InForce.Since, PiecesLeft: a.PiecesLeft, NoticeLeft: a.NoticeLeft}
	if a.InForce.Since > 0 {
		described.Terms = a.InForce.Terms.String()
	}
	if a.Pending != (chain.Hash{}) {
		described.Pending = a.Pending.String()
	}
	return described
}

// Chain is the inverse of NewAmendments.
func (a *Amendments) Chain() (chain.Amended, error) {
	parse := func(into *chain.Hash, text string) error {
		if text == "" {
			return nil
		}
		return into.UnmarshalText([]byte(text))
	}
	c := chain.Amended{Serial: a.GetSerial(), InForce: chain.Enactment{Since: a.GetSince()}, PiecesLeft: a.GetPiecesLeft(), NoticeLeft: a.GetNoticeLeft()}
	err := errors.Join(parse(&c.InForce.Terms, a.GetTerms()), parse(&c.Pending, a.GetPending()))
	return c, err
}
