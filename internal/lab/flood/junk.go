package flood

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/lab/attack"
	"github.com/kestrel-bridge/kestrel/internal/lab/overlay"
)

// noise is random bytes that any tactic may send and none may change.
var noise = sync.OnceValue(func() []byte {
	b := make([]byte, chain.MaxEnvelopeSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(b) // it cannot fail
	return b
})

func randomSpan() (h chain.Span) {
	for i := 0; i < len(h); i += 8 {
		binary.LittleEndian.PutUint64(h[i:], rand.Uint64())
	}
	return h
}

// largestWitness is the most that a proof can carry and still be read.
var largestWitness = sync.OnceValue(func() []byte {
	witness := noise()[:64<<10]
	for !chain.Fits(chain.Prove{Witness: witness}) {
		witness = witness[:len(witness)-64]
	}
	return witness
})

func falseAnswer(c chain.Constants, n chain.Node) chain.Move {
	if n.Height == 0 {
		return chain.Prove{Node: n, Witness: largestWitness()}
	}
	return chain.Split{Node: n, Spans: make([]chain.Span, 1<<c.SplitWidth(n.Height))}
}

// falseMove fits a name, and is found out only by the ledger's last check.
func (f *flood) falseMove(name chain.Name) chain.Move {
	switch name.Kind {
	case chain.KindClaim:
		claim := overlay.BlankClaim(f.Genesis.Constants, name.Node.Epoch, chain.StateRoot{})
		claim.Span = name.Node.Span
		return claim
	case chain.KindPayPage:
		return chain.PayPage{Epoch: name.Node.Epoch, Number: name.Page, Page: (*chain.Page)(noise())}
	}
	return falseAnswer(f.Genesis.Constants, name.Node)
}

func (f *flood) sign(secret ed25519.PrivateKey, v view, moves ...chain.Move) []byte {
	return chain.Envelope{Chain: f.id, Expiry: f.expiry(v), Salt: rand.Uint64(), Moves: moves}.Sign(secret).Encode()
}

// request is the body of a call of Submit.
func request(envelope []byte) []byte {
	encoded, _ := proto.Marshal(&api.SubmitRequest{Envelope: envelope}) // bytes always marshal
	return encoded
}

// junk holds requests that can never reach a block. They are sent again and
// again, so that they cost the flood far less than they cost the replicas.
type junk struct {
	mu       sync.Mutex
	madeAt   view
	requests [junkSorts][][]byte
	batches  junkBatches
}

// The sorts of junk. Each passes a different number of a replica's checks.
const (
	emptyClaims  = iota // as many as a request holds, from a seat
	unpaidMoves         // a user's payment that is refused only at the last check before the leader; Stakes gets past that
	falsePages          // likewise, which anyone may send
	falseProofs         // likewise, from a seat
	badSignature        // on a small move
	junkSorts
)

func (f *flood) junkRequests(sort int, v view) [][]byte {
	j := &f.junk
	j.mu.Lock()
	defer j.mu.Unlock()
	if v.epoch != j.madeAt.epoch || v.height > j.madeAt.height+f.Genesis.Constants.MoveLifetime/4 {
		j.madeAt, j.requests = v, [junkSorts][][]byte{}
	}
	if j.requests[sort] == nil {
		for i := range max(len(f.seats), 1) {
			j.requests[sort] = append(j.requests[sort], request(f.makeJunk(sort, attack.Secret(f.Seed, i), v)))
		}
	}
	return j.requests[sort]
}

func (f *flood) makeJunk(sort int, secret ed25519.PrivateKey, v view) []byte {
	fill := func(m chain.Move) []chain.Move {
		return slices.Repeat([]chain.Move{m}, min(chain.MaxEnvelopeMoves, (largestRequest-1<<10)/(chain.Size(m)+64)))
	}
	switch sort {
	case emptyClaims:
		return f.sign(secret, v, fill(chain.Claim{Epoch: v.epoch})...)
	case falsePages:
		return f.sign(secret, v, fill(f.falseMove(pageName(v.epoch, 0)))...)
	case falseProofs:
		return f.sign(secret, v, fill(falseAnswer(f.Genesis.Constants, chain.Node{Epoch: v.epoch}))...)
	}
	envelope := f.sign(secret, v, chain.Pay{To: chain.KeyOf(attack.Secret(f.Seed, 0)), Amount: math.MaxInt64})
	if sort == badSignature {
		envelope[len(envelope)-ed25519.SignatureSize/2]++ // which is found out only at the end of the check
	}
	return envelope
}
