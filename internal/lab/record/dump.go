package record

import (
	"bufio"
	"cmp"
	"encoding/json"
	"io"

	"github.com/kestrel-bridge/kestrel/chain"
)

type object = map[string]any

// Dump writes the record as lines of JSON, for people and for other checkers.
// Each line has one key: note, block, submission, given, read or served.
func (r *Record) Dump(to io.Writer) error {
	buffer := bufio.NewWriter(to)
	encoder, id := json.NewEncoder(buffer), r.Genesis.ID()
	var err error
	line := func(key string, v any) { err = cmp.Or(err, encoder.Encode(object{key: v})) }

	line("note", r.Note)
	for _, b := range r.Blocks {
		line("block", describeBlock(b, id))
	}
	for _, c := range r.Clients {
		for _, s := range c.Submissions {
			line("submission", describeSubmission(c, s, id))
		}
		for _, given := range c.Given {
			line("given", given)
		}
		for _, read := range c.Reads {
			line("read", read)
		}
		for _, served := range c.Served {
			line("served", served)
		}
	}
	return cmp.Or(err, buffer.Flush())
}

func describeBlock(b *chain.Block, id chain.ID) object {
	o := b.Outcome
	payouts := make([]object, len(o.Payouts))
	for i, p := range o.Payouts {
		payouts[i] = object{"epoch": p.Epoch, "number": p.Number, "status": p.Status, "to": p.To, "amount": p.Amount}
	}
	bisections := make([]object, len(o.Game.Bisections))
	for i, made := range o.Game.Bisections {
		bisections[i] = object{"node": made.Node, "left": made.Left, "right": made.Right}
	}
	return object{
		"header": b.Header, "hash": b.Hash(), "entries": describeEntries(b.Entries, id),
		"tick": b.Tick, "epoch": o.Epoch, "payouts": payouts, "refunds": o.Refunds, "confirmed": o.Confirmed, "closed": o.Closed,
		"bisections": bisections,
		"escrow":     o.Escrow, "fees": o.Fees, "burnt": o.Burnt, "books": o.Books,
	}
}

func describeSubmission(c *Client, s Submission, id chain.ID) object {
	e, _ := chain.DecodeEnvelope(s.Envelope) // garbage has no entries to show
	described := object{"client": c.Name, "sent": s.Sent, "entries": describeEntries(e.Entries(), id)}
	if !s.Answered.IsZero() {
		described["answer"] = object{
			"at": s.Answered, "replica": s.Replica, "attempts": s.Attempts, "envelope": s.Refusal, "receipts": s.Receipts,
		}
	}
	return described
}

// describeEntries leaves out witnesses, paths and pages.
func describeEntries(entries []chain.Entry, id chain.ID) []object {
	described := make([]object, len(entries))
	for i, e := range entries {
		d := object{"id": e.ID(id), "sender": e.Sender, "expiry": e.Expiry, "kind": e.Move.Kind().String()}
		if x := chain.ExtrasOf(e.Move); x != (chain.Extras{}) {
			d["tag"], d["max_account_fee"], d["data"] = x.Tag, x.MaxAccountFee, []byte(x.Data)
		}
		if sum := chain.SumOf(e.Move); chain.NeedsAssets(e.Move) {
			d["asset"], d["units"], d["recipient"] = sum.Asset, sum.Units, chain.Recipient(e.Move)
		}
		switch m := e.Move.(type) {
		case chain.Pay:
			d["to"], d["amount"] = m.To, m.Amount
		case chain.Deposit:
			d["to"], d["amount"] = m.To, m.Amount
		case chain.Transfer:
			d["to"], d["amount"] = m.To, m.Amount
		case chain.Withdraw:
			d["to"], d["amount"] = m.To, m.Amount
		case chain.Stake:
			d["amount"] = m.Amount
		case chain.Unstake:
			d["amount"] = m.Amount
		case chain.Rekey:
			d["key"] = m.Key
		case chain.Call:
			d["allowance"], d["argument"], d["seed"] = m.Allowance, m.Argument, m.Seed
			if !m.App.IsZero() {
				d["app"], d["limit"], d["cells"] = m.App, m.Limit, m.Room.Cells
			}
		case chain.Deploy:
			d["image_bytes"], d["cells"] = len(m.Image), m.Room.Cells
		case chain.BuyRoom:
			d["app"], d["cells"] = m.App, m.Room.Cells
		case chain.Claim:
			d["epoch"], d["span"], d["spans"], d["end"] = m.Epoch, m.Span, m.Spans, m.End
		case chain.Split:
			d["node"], d["spans"] = m.Node, m.Spans
		case chain.Prove:
			d["node"] = m.Node
		case chain.PayPage:
			d["epoch"], d["page"] = m.Epoch, m.Number
		}
		described[i] = d
	}
	return described
}
