package chain_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/merkle"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// littleEndian lays out fixed-size values one after another.
func littleEndian(values ...any) (b []byte) {
	for _, v := range values {
		b, _ = binary.Append(b, binary.LittleEndian, v)
	}
	return b
}

func TestAnEnvelopeIsLaidOutAsTheAPISays(t *testing.T) {
	to, sender := chain.Key{7}, secret.Public().(ed25519.PublicKey)
	e := envelope(chain.Withdraw{To: to, Amount: 2500, Quotes: []chain.Quote{quote.Sign(here, 2500, secret)}})
	e.Tip = 3
	e = e.Sign(secret)
	terms := littleEndian([]byte(sender), uint32(1), uint64(2), uint64(3), chain.Hash{4}, uint64(5), uint64(6), uint64(7))
	signature := ed25519.Sign(secret, littleEndian([]byte("kestrel quote\x00"), here, uint64(2500), terms))
	withdrawal := littleEndian(uint8(6), to, uint64(2500), uint32(1), terms, signature)
	body := littleEndian(here, []byte(sender), e.Expiry, e.Salt, e.Tip, uint32(1), withdrawal)
	digest := sha256.Sum256(body)
	if want := append(body, ed25519.Sign(secret, append([]byte("kestrel envelope\x00"), digest[:]...))...); !bytes.Equal(e.Encode(), want) {
		t.Errorf("it is\n%x, not\n%x", e.Encode(), want)
	}
	if e.Entries()[0].ID(here) != sha256.Sum256(littleEndian(here, []byte(sender), e.Expiry, e.Salt, uint8(6), to, uint64(2500))) {
		t.Error("its id does not cover just the chain, the sender, the expiry, the salt and what the move asks for")
	}
}

func TestMessagesAndRecordsAreLaidOutAsTheGuestReadsThem(t *testing.T) {
	m := chain.Message{Kind: 0x04030201, Allowance: 0x08070605, From: 0x0c0b0a09, To: 0x100f0e0d, Amount: 1<<63 + 17, Seed: 1<<62 + 18}
	if chunk := m.Chunk(); !bytes.Equal(chunk[:], littleEndian(m)) || chain.ParseMessage(chunk) != m {
		t.Errorf("the message is %s", chunk)
	}
	r, page := chain.Record{Status: 1, To: 0x08070605, Amount: 1<<63 + 9}, new(chain.Page)
	const epoch = 0x040302
	laidOut := []byte{1, 2, 3, 4, 5, 6, 7, 8, 9, 0, 0, 0, 0, 0, 0, 0x80}
	copy(page[3*16:], laidOut)
	if chain.RecordAt(page, 3, epoch) != r || !bytes.Equal(r.Append(nil, epoch), laidOut) {
		t.Errorf("the record is %x", r.Append(nil, epoch))
	}
	for bit := range 24 {
		if got := chain.RecordAt(page, 3, epoch^1<<bit); got != (chain.Record{}) {
			t.Errorf("in another epoch it reads as %+v", got)
		}
	}
	for withdrawals, want := range map[uint32]uint32{0: 0, 1: 1, 129: 2} {
		if got := chain.Pages(withdrawals); got != want {
			t.Errorf("%d withdrawals take %d pages", withdrawals, got)
		}
	}
	for status := range uint32(5) {
		if paid := (chain.Payout{Record: chain.Record{Status: status}}).Paid(); paid != (status == 1) {
			t.Errorf("with status %d, paid is %v", status, paid)
		}
	}
}

func TestEachKindHasItsNumberNameAndLane(t *testing.T) {
	var got []string
	for _, m := range moves {
		k := m.Kind()
		got = append(got, fmt.Sprint(uint8(k), " ", k, map[bool]string{true: " game"}[k.Game()], map[bool]string{true: " message"}[k.Message()]))
	}
	want := "1 pay, 2 stake, 3 unstake, 4 deposit message, 5 transfer message, 6 withdraw message, 7 call message, " +
		"8 rekey, 9 claim game, 10 split game, 11 prove game, 12 pay_page game"
	if strings.Join(got, ", ") != want {
		t.Errorf("%q", got)
	}
}

func TestEachStageHasItsNumberAndNameAndNoOtherIsRead(t *testing.T) {
	for number, name := range []string{"resting", "disputing", "paying", "recording", "unknown", "unknown"} {
		var w wire.Writer
		stage := chain.Stage(number)
		chain.Standing{Stage: stage}.Write(&w)
		r := wire.NewReader(w)
		chain.ReadStanding(r)
		if stage.String() != name || (r.Done() == nil) != (name != "unknown") {
			t.Errorf("stage %d is called %s, and reading it gives %v", number, stage, r.Done())
		}
	}
}

func TestTheRecordedEpochIsTheOneBeforeTheOldestThatIsNotDoneWith(t *testing.T) {
	resting := chain.Standing{Open: chain.Inbox{Epoch: 7}}
	paying := chain.Standing{Stage: chain.Paying, Closed: chain.Inbox{Epoch: 6}, Open: resting.Open}
	if resting.RecordedEpoch() != 6 || paying.RecordedEpoch() != 5 {
		t.Fatalf("it is %d at rest, and %d while the last is being paid", resting.RecordedEpoch(), paying.RecordedEpoch())
	}
}

func TestOnlyUsersMovesNameMoney(t *testing.T) {
	wanted := make([]chain.Pay, len(moves))
	copy(wanted, []chain.Pay{
		{To: chain.Key{1}, Amount: 2}, {Amount: 3}, {Amount: 4},
		{To: chain.Key{5}, Amount: 6}, {To: chain.Key{7}, Amount: 8}, {To: chain.Key{9}, Amount: 10},
	})
	for i, m := range moves {
		want := wanted[i]
		if to, amount := chain.Money(m); to != want.To || amount != want.Amount {
			t.Errorf("a %s names %d for %s", m.Kind(), amount, to)
		}
	}
}

func TestEveryReasonHasANameOfItsOwnAndAMeaning(t *testing.T) {
	r := chain.OK
	for ; !strings.HasPrefix(r.String(), "reason_"); r++ {
		read := r + 1
		text, _ := r.MarshalText()
		meaning, named := strings.CutPrefix(r.Error(), r.String()+": ")
		if err := read.UnmarshalText(text); err != nil || read != r || !named || !strings.Contains(meaning, " ") || strings.Contains(r.String(), " ") {
			t.Errorf("reason %d, %q, is read back as %d: %v", r, r.Error(), read, err)
		}
	}
	if r <= chain.AccountTooDear || chain.Reason(200).String() != "reason_200" || new(chain.Reason).UnmarshalText([]byte("no such")) == nil {
		t.Errorf("the names end at %d, or an unknown reason is taken for a known one", r)
	}
	if (chain.Receipt{}).Saved() || !(chain.Receipt{Height: 1}).Saved() {
		t.Error("a move is saved exactly when its receipt names a block")
	}
}

// A client that is older than the ledger knows a reason by its number.
func TestEachReasonKeepsItsNumber(t *testing.T) {
	for number, name := range strings.Fields(`ok malformed oversized bad_signature wrong_chain expired far_expiry duplicate unknown_account no_funds
		accounts_full unbonded seats_full locked over_quota early late unknown_node unrivaled bad_proof over_escrow busy unsafe_key refuted
		wrong_port bad_quote stale_quote provider_dry uncovered account_too_dear`) {
		if got := chain.Reason(number).String(); got != name {
			t.Errorf("reason %d is %s, not %s", number, got, name)
		}
	}
}

func TestKeysAndIDsAreReadBackFromTheirText(t *testing.T) {
	type text interface {
		encoding.TextMarshaler
		encoding.TextUnmarshaler
		fmt.Stringer
	}
	for written, read := range map[text]text{new(chain.KeyOf(secret)): new(chain.Key), &chain.ID{1}: new(chain.ID), &chain.MoveID{2}: new(chain.MoveID)} {
		b, _ := written.MarshalText()
		if err := read.UnmarshalText(b); err != nil || !reflect.DeepEqual(read, written) || written.String() != string(b) {
			t.Errorf("%s was read as %s: %v", written, read, err)
		}
		if read.UnmarshalText(b[1:]) == nil {
			t.Errorf("%s was read", b[1:])
		}
	}
}

func TestEnvelopesAndMovesAreTakenUpToTheirLimits(t *testing.T) {
	proof := func(size int) chain.Move { return chain.Prove{Witness: make([]byte, size-chain.Size(chain.Prove{}))} }
	ofSize := func(size int) []chain.Move {
		size -= len(envelope().Encode())
		return append(slices.Repeat([]chain.Move{proof(40 << 10)}, size/(40<<10)), proof(size%(40<<10)))
	}
	for name, c := range map[string]struct{ most, tooMuch []chain.Move }{
		"a proof":      {[]chain.Move{proof(40 << 10)}, []chain.Move{proof(40<<10 + 1)}},
		"another move": {[]chain.Move{chain.Split{Spans: make([]chain.Span, 166)}}, []chain.Move{chain.Split{Spans: make([]chain.Span, 167)}}},
		"quotes":       {[]chain.Move{chain.Withdraw{Quotes: make([]chain.Quote, 4)}}, []chain.Move{chain.Withdraw{Quotes: make([]chain.Quote, 5)}}},
		"moves":        {slices.Repeat(moves[8:9], 2048), slices.Repeat(moves[8:9], 2049)},
		"bytes":        {ofSize(4 << 20), ofSize(4<<20 + 1)},
	} {
		if e, reason := chain.Open(envelope(c.most...).Encode(), here); reason != chain.OK || len(e.Entries()) != len(c.most) {
			t.Errorf("%s, at the limit: %v", name, reason)
		}
		if _, reason := chain.Open(envelope(c.tooMuch...).Encode(), here); reason != chain.Oversized {
			t.Errorf("%s, past the limit: %v", name, reason)
		}
	}
	if size := chain.KindSplit.MaxSize(); size != 5400 {
		t.Errorf("a split may take %d bytes", size)
	}
	unknown := envelope(moves[1]).Encode()
	unknown[32+32+8+8+8+4] = 200
	if _, reason := chain.DecodeEnvelope(unknown); reason != chain.Malformed {
		t.Errorf("a move of no known kind: %v", reason)
	}
	header := littleEndian(chain.Header{})
	block := littleEndian(header, uint32(1), make([]byte, 32+8+8+8), uint8(200), new(chain.Block).Encode()[len(header)+4:])
	if _, err := chain.DecodeBlock(block); err == nil {
		t.Error("a block with a move of no known kind was read")
	}
}

// A decoder refuses a list that is longer than the rest of its input could hold.
// If it took the items to be larger than they are, it would refuse only long lists.
func TestBlocksOfManySmallItemsSurvive(t *testing.T) {
	const n = 1000
	sample := sampleBlock()
	o := sample.Outcome
	for i, b := range []chain.Block{
		{},
		{Entries: slices.Repeat(sample.Entries[1:2], n)},
		{Outcome: chain.Outcome{Messages: slices.Repeat(o.Messages, n)}},
		{Outcome: chain.Outcome{Charges: slices.Repeat(o.Charges, n)}},
		{Outcome: chain.Outcome{Sales: slices.Repeat(o.Sales, n)}},
		{Outcome: chain.Outcome{Returns: slices.Repeat(o.Returns, n)}},
		{Outcome: chain.Outcome{Payouts: slices.Repeat(o.Payouts, n)}},
		{Outcome: chain.Outcome{Game: chain.GameChanges{Claims: slices.Repeat(o.Game.Claims, n)}}},
		{Outcome: chain.Outcome{Game: chain.GameChanges{Bisections: slices.Repeat(o.Game.Bisections, n)}}},
		{Outcome: chain.Outcome{Game: chain.GameChanges{Proofs: slices.Repeat(o.Game.Proofs, n)}}},
	} {
		if got, err := chain.DecodeBlock(b.Encode()); err != nil || !reflect.DeepEqual(*got, b) {
			t.Errorf("block %d: %v", i, err)
		}
	}
}

func TestNoByteOfABlockChangesUnnoticed(t *testing.T) {
	b := sampleBlock()
	b.Entries = b.Entries[:len(b.Entries)-1] // a page is long, and an envelope's test covers it
	b.Body, b.Results = chain.BodyDigest(b.Entries), b.Outcome.Digest()
	data := b.Encode()
	header := littleEndian(b.Header)
	outcome := (&chain.Block{Outcome: b.Outcome}).Encode()[1+len(header)+4:] // after the version, the header and an empty list of entries
	entries := data[1+len(header) : len(data)-len(outcome)]
	if b.Hash() != sha256.Sum256(header) || b.Body != sha256.Sum256(entries) || b.Results != sha256.Sum256(outcome) {
		t.Fatal("the digests are not those of the encoded header, entries and outcome")
	}
	for i := range data {
		data[i] ^= 1
		if got, err := chain.DecodeBlock(data); err == nil && got.Verify() == nil && got.Hash() == b.Hash() {
			t.Fatalf("byte %d can be changed", i)
		}
		data[i] ^= 1
		if _, err := chain.DecodeBlock(data[:i]); err == nil {
			t.Fatalf("its first %d bytes are a block", i)
		}
	}
}

func TestABlockHoldsOnlyBisectionsThatCanBeMade(t *testing.T) {
	for name, made := range map[string]chain.Bisection{
		"of a leaf":                    {},
		"into halves that do not pack": {Node: chain.Node{Height: 1}, Left: chain.Span{31: 1}},
	} {
		b := chain.Block{Outcome: chain.Outcome{Game: chain.GameChanges{Bisections: []chain.Bisection{made}}}}
		if _, err := chain.DecodeBlock(b.Encode()); err == nil {
			t.Errorf("a bisection %s was read", name)
		}
	}
	sealed := chain.Bisection{Node: chain.Node{Epoch: 1, Start: 62, Height: 1}, Right: chain.Span{31: 1}}
	sealed.Node.Span = chain.Span(merkle.Pair(chain.Hash(sealed.Left), chain.Hash(sealed.Right)))
	b := chain.Block{Outcome: chain.Outcome{Game: chain.GameChanges{Bisections: []chain.Bisection{sealed}}}}
	if got, err := chain.DecodeBlock(b.Encode()); err != nil || got.Outcome.Game.Bisections[0] != sealed {
		t.Errorf("a bisection into a frame's last step and its seal is not read back: %v", err)
	}
}

func TestTheRightChildsBaseCommitsToTheLeft(t *testing.T) {
	b := chain.Bisection{Node: chain.Node{Epoch: 5, Start: 64, Height: 4, Base: chain.Base{1}}, Left: chain.Span{2}, Right: chain.Span{3}}
	left, right := b.Children()
	if left != (chain.Node{Epoch: 5, Start: 64, Height: 3, Base: b.Node.Base, Span: b.Left}) ||
		right != (chain.Node{Epoch: 5, Start: 72, Height: 3, Base: chain.Base(merkle.Pair(chain.Hash(b.Node.Base), chain.Hash(b.Left))), Span: b.Right}) {
		t.Errorf("the children are %+v and %+v", left, right)
	}
}

func TestANameSaysWhatAMoveIsAboutAndIsReadBack(t *testing.T) {
	for i, want := range []chain.Name{
		{Kind: chain.KindClaim, Node: chain.Node{Epoch: 1, Span: chain.Span{2}}},
		{Kind: chain.KindSplit, Node: node},
		{Kind: chain.KindProve, Node: node},
		{Kind: chain.KindPayPage, Node: chain.Node{Epoch: 1}, Page: 2},
	} {
		if got := chain.NameOf(moves[8+i]); got != want {
			t.Errorf("the name is %+v, not %+v", got, want)
		}
		var w wire.Writer
		want.Write(&w)
		if r := wire.NewReader(w); chain.ReadName(r) != want || r.Done() != nil || len(w) < chain.MinNameSize {
			t.Errorf("the name of a %s is not read back from its %d bytes", want.Kind, len(w))
		}
	}
	r := wire.NewReader(littleEndian(chain.KindPay, bytes.Repeat([]byte{1}, 100)))
	if chain.ReadName(r); r.U8() != 0 {
		t.Error("reading went on after the name of a user's move")
	}
}

// bisections makes a chain of them, each of a node that step picks after the last.
func bisections(steps ...func(chain.Bisection) chain.Node) []chain.Bisection {
	list := []chain.Bisection{{Node: chain.Node{Epoch: 1, Start: 1 << 20, Height: 20, Base: chain.Base{1}}}}
	for _, step := range steps {
		list = append(list, chain.Bisection{Node: step(list[len(list)-1]), Left: chain.Span{byte(len(list))}})
	}
	for i, b := range list {
		list[i].Node.Span = chain.Span(merkle.Pair(chain.Hash(b.Left), chain.Hash(b.Right)))
	}
	return list
}

func blockOf(list []chain.Bisection) *chain.Block {
	return &chain.Block{Outcome: chain.Outcome{Game: chain.GameChanges{Bisections: list}}}
}

func TestABisectionNextToTheLastLeavesOutItsPlace(t *testing.T) {
	const short, long = 65, 114
	rival := func(b chain.Bisection) chain.Node { return b.Node }
	left := func(b chain.Bisection) chain.Node { n, _ := b.Children(); return n }
	right := func(b chain.Bisection) chain.Node { _, n := b.Children(); return n }
	otherBase := func(b chain.Bisection) chain.Node { n := right(b); n.Base[0]++; return n }
	b := blockOf(bisections(rival, left, right, otherBase, right, rival))
	data := b.Encode()
	if size := len(data) - len(blockOf(nil).Encode()); size != 2*long+5*short {
		t.Errorf("they take %d bytes", size)
	}
	second := bytes.Index(data, append([]byte{1, 1}, make([]byte, 63)...))
	if second < 0 || data[second+short] != 2 || data[second+2*short] != 3 {
		t.Error("a rival, a left child and a right child do not start with 1, 2 and 3")
	}
	lowest := chain.Bisection{Node: chain.Node{Height: 1}}
	if two := blockOf([]chain.Bisection{lowest, lowest}).Encode(); len(two)-len(blockOf(nil).Encode()) != long+short {
		t.Error("the place of a rival just above the leaves is written out")
	}
	if got, err := chain.DecodeBlock(data); err != nil || !reflect.DeepEqual(got, b) {
		t.Errorf("%v, %+v", err, got)
	}
}

func TestABisectionHasOneEncoding(t *testing.T) {
	const place, halves = 49, 64
	one := blockOf(bisections()).Encode()
	two := blockOf(bisections(func(b chain.Bisection) chain.Node { return b.Node })).Encode()
	count := 0
	for one[count] == two[count] {
		count++
	}
	first := count + 4
	second := first + 1 + place + halves
	for name, data := range map[string][]byte{
		"a place that could be named": slices.Concat(two[:second], two[first:][:1+place], two[second+1:]),
		"an unknown first byte":       slices.Concat(two[:second], []byte{4}, two[second+1:]),
		"the rival of nothing":        slices.Concat(one[:first], []byte{1}, one[first+1+place:]),
		"the child of nothing":        slices.Concat(one[:first], []byte{3}, one[first+1+place:]),
	} {
		if _, err := chain.DecodeBlock(data); err == nil {
			t.Errorf("%s was read", name)
		}
	}
}

func TestABlockStartsWithItsVersion(t *testing.T) {
	data := sampleBlock().Encode()
	if data[0] != 5 {
		t.Errorf("it starts with %d", data[0])
	}
	data[0] = 6
	if _, err := chain.DecodeBlock(data); !errors.Is(err, wire.ErrVersion) {
		t.Errorf("a block of version 6 gives %v", err)
	}
}

func TestABlockWithAMoveOfAnUnknownKindIsRefused(t *testing.T) {
	b := chain.Block{Entries: []chain.Entry{{Move: chain.Stake{Amount: 0x7777777777777777}}}}
	before, after, found := strings.Cut(string(b.Encode()), string([]byte{byte(chain.KindStake)})+"wwwwwwww")
	if _, err := chain.DecodeBlock([]byte(before + "\xff" + after)); !found || err == nil {
		t.Error("it was decoded")
	}
}
