package chain

import "github.com/kestrel-bridge/kestrel/internal/rules/wire"

// AppendMove appends the one encoding of m: its kind, then its fields in order, without its Extras.
func AppendMove(b []byte, m Move) []byte {
	w := wire.Writer(b)
	writeMove(m, &w)
	return w
}

// Size is the length of m's encoding, which is what it takes of the game lane.
func Size(m Move) int {
	switch m := m.(type) {
	case Deposit:
		return 1 + assetSize(m.InAsset) + 32 + 8
	case Transfer:
		return 1 + assetSize(m.InAsset) + 32 + 8
	case Pay:
		return 1 + assetSize(m.InAsset) + 32 + 8 + 8
	case Withdraw:
		return 1 + assetSize(m.InAsset) + 32 + 8 + 4 + quoteSize*len(m.Quotes)
	case Deploy:
		return 1 + 4 + len(m.Image) + roomSize
	case Claim:
		return 1 + 8 + 32 + 4 + 32*len(m.Spans) + 32 + 4 + 32*len(m.Path)
	case Split:
		return 1 + NodeSize + 4 + 32*len(m.Spans)
	case PayPage:
		return 1 + 8 + 4 + len(Page{}) + 32*len(m.Path)
	case Prove:
		return 1 + NodeSize + 4 + len(m.Witness)
	}
	return len(AppendMove(nil, m))
}

// MaxSize is the longest encoding that the ledger takes of a move of this kind.
func (k Kind) MaxSize() int {
	switch k {
	case KindProve, KindAmend, KindListAsset, KindSetIssuer:
		return MaxProofSize
	case KindPiece:
		return 1 + 4 + PieceSize
	case KindWithdraw:
		return MaxUserMoveSize
	case KindDeploy:
		return maxDeploySize
	}
	return MaxMoveSize
}

// MaxUserMoveSize is the length of the longest move that takes one slot of the users' lane, which is a quoted withdrawal of another asset.
const MaxUserMoveSize = 1 + 32 + 32 + 8 + 4 + quoteSize*MaxQuotes

// These are the lengths in a block of the longest entries that take one slot of the users' lane. Both are withdrawals of another
// asset, with a reference, a tag and a limit on the price of an account. A sale has its quotes too.
const (
	MaxSaleSize   = minEntrySize - minMoveSize + MaxUserMoveSize + 1 + len(ReferenceHash{}) + 4 + MaxTag + 8
	MaxUnsoldSize = MaxSaleSize - quoteSize*MaxQuotes
)

// Fits reports whether m is within the size limit for its kind.
func Fits(m Move) bool { return Size(m) <= m.Kind().MaxSize() }

// NodeSize is the length of a node's encoding.
const NodeSize = 8 + 8 + 1 + 32 + 32

const minMoveSize = 1 + 8

func writeMove(m Move, w *wire.Writer) {
	if call, ok := m.(Call); ok && !call.App.IsZero() {
		call.writeAppCall(w)
		return
	}
	writeKind(m, w)
	m.write(w)
}

// ReadMove reads what AppendMove wrote. If r has failed afterwards, the move may be nil.
func ReadMove(r *wire.Reader) Move { return readFields(r, Kind(r.U8())) }

func readFields(r *wire.Reader, kind Kind) Move {
	switch kind {
	case KindPay:
		return Pay{To: r.B32(), Amount: r.U64(), MaxAccountFee: r.U64()}
	case KindStake:
		return Stake{r.U64()}
	case KindUnstake:
		return Unstake{r.U64()}
	case KindDeposit:
		return Deposit{To: r.B32(), Amount: r.U64()}
	case KindTransfer:
		return Transfer{To: r.B32(), Amount: r.U64()}
	case KindWithdraw:
		return Withdraw{To: r.B32(), Amount: r.U64(), Quotes: wire.ReadList(r, quoteSize, readQuote)}
	case KindCall:
		return Call{Allowance: r.U32(), Argument: r.U64(), Seed: r.U64()}
	case appCallByte:
		return readAppCall(r)
	case assetCallByte:
		return readAssetCall(r)
	case inAsset | KindPay, inAsset | KindDeposit, inAsset | KindTransfer, inAsset | KindWithdraw:
		return readInAsset(r, kind&^inAsset)
	case KindMint:
		return Mint{Sum: Sum{r.B32(), r.U64()}, To: r.B32()}
	case KindBurn:
		return Burn{Sum: Sum{r.B32(), r.U64()}}
	case KindListAsset:
		return ListAsset{r.U64(), ReadListing(r), readApprovals(r)}
	case KindSetIssuer:
		return SetIssuer{r.U64(), r.B32(), r.B32(), readApprovals(r)}
	case KindDeploy:
		return Deploy{string(r.Bytes()), readRoom(r)}
	case KindRoom:
		return BuyRoom{r.B32(), readRoom(r)}
	case KindRekey:
		return Rekey{r.B32()}
	case KindClaim:
		return Claim{r.U64(), r.B32(), readSpans(r), r.B32(), readSpans(r)}
	case KindSplit:
		return Split{ReadNode(r), readSpans(r)}
	case KindProve:
		return Prove{ReadNode(r), r.Bytes()}
	case KindPayPage:
		m := PayPage{Epoch: r.U64(), Number: r.U32(), Page: new(Page)}
		r.Raw(m.Page[:])
		for i := range m.Path {
			m.Path[i] = r.B32()
		}
		return m
	case KindRoll:
		return readRoll(r)
	case KindAgreement:
		return readAgreement(r)
	case KindTally:
		return readTally(r)
	case KindSettlement:
		return Settlement{r.U64(), r.B32()}
	case KindAppendix:
		return Appendix{r.U64()}
	case KindOutage:
		return Outage{r.B32()}
	case KindResume:
		return Resume{readApprovals(r)}
	case KindRelist:
		return Relist{ReadWitnessStage(r), readApprovals(r)}
	case KindAmend:
		return readAmend(r)
	case KindPiece:
		return Piece{r.Bytes()}
	case KindHold:
		return Hold{r.U64(), HoldAction(r.U8())}
	}
	r.FailUnknown("move kind", uint8(kind))
	return nil
}

func (m Pay) write(w *wire.Writer) {
	w.B32(m.To)
	w.U64(either(m.Amount, m.InAsset).Units)
	w.U64(m.MaxAccountFee)
}

func (m Stake) write(w *wire.Writer)    { w.U64(m.Amount) }
func (m Unstake) write(w *wire.Writer)  { w.U64(m.Amount) }
func (m Rekey) write(w *wire.Writer)    { w.B32(m.Key) }
func (m Deposit) write(w *wire.Writer)  { w.B32(m.To); w.U64(either(m.Amount, m.InAsset).Units) }
func (m Transfer) write(w *wire.Writer) { w.B32(m.To); w.U64(either(m.Amount, m.InAsset).Units) }
func (m Call) write(w *wire.Writer)     { w.U32(m.Allowance); w.U64(m.Argument); w.U64(m.Seed) }
func (m Split) write(w *wire.Writer)    { m.Node.Write(w); wire.WriteList(w, m.Spans, writeSpan) }
func (m Prove) write(w *wire.Writer)    { m.Node.Write(w); w.Bytes(m.Witness) }

func (m Withdraw) write(w *wire.Writer) {
	w.B32(m.To)
	w.U64(either(m.Amount, m.InAsset).Units)
	wire.WriteList(w, m.Quotes, Quote.write)
}

func (m Claim) write(w *wire.Writer) {
	w.U64(m.Epoch)
	w.B32(m.Span)
	wire.WriteList(w, m.Spans, writeSpan)
	w.B32(m.End)
	wire.WriteList(w, m.Path, writeSpan)
}

func (m PayPage) write(w *wire.Writer) {
	w.U64(m.Epoch)
	w.U32(m.Number)
	w.Raw(m.Page[:])
	for _, h := range m.Path {
		w.B32(h)
	}
}

// Write encodes n in NodeSize bytes.
func (n Node) Write(w *wire.Writer) {
	n.writePlace(w)
	w.B32(n.Span)
}

// writePlace writes what a node has in common with its rivals.
func (n Node) writePlace(w *wire.Writer) {
	w.U64(n.Epoch)
	w.U64(n.Start)
	w.U8(uint8(n.Height))
	w.B32(n.Base)
}

// ReadNode reads what Node.Write wrote.
func ReadNode(r *wire.Reader) Node {
	n := readPlace(r)
	n.Span = r.B32()
	return n
}

func readPlace(r *wire.Reader) Node {
	return Node{Epoch: r.U64(), Start: r.U64(), Height: int(r.U8()), Base: r.B32()}
}

func writeSpan(s Span, w *wire.Writer) { w.B32(s) }
func readSpan(r *wire.Reader) Span     { return r.B32() }
func readSpans(r *wire.Reader) []Span  { return wire.ReadList(r, len(Span{}), readSpan) }
