package consensus

import (
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"time"

	"filippo.io/edwards25519"

	"github.com/kestrel-bridge/kestrel/internal/access/place"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/sys/lobby"
)

// A TLS handshake takes an open file and a part of a core before it shows who calls. So a peer puts a knock
// before its hello, in the same packet, and the callee judges that for a hash or two. A knock only decides
// whether the handshake is worth its cost. Who is at the other end is still for the handshake to prove.
//
// A knock ends in a MAC, under a secret that only the holders of two certificates can work out.
// It is good once: it holds a salt that the callee chose, and a number that is new under that salt.
//
// Every knock, good or bad, is answered with a notice, which holds the salt and the callee's certificate.
// Replicas dial each other all the time. So each learns, at a pace of its own choosing, the key with which the
// other will knock, even if that key is new or its own disk is empty. Nothing vouches for a notice.
// It is used for knocking and for nothing else, and the next one replaces it.

// knock is the start of a call to the peers' port.
type knock struct {
	Mark   byte        // It is knockMark.
	Place  uint8       // This is the caller's.
	Badge  lobby.Badge // Only the kernel reads it.
	Salt   uint64
	Number uint64
	MAC    [16]byte
}

// notice answers a knock.
type notice struct {
	Admitted    bool // TLS follows. Otherwise the callee hangs up.
	Salt        uint64
	Certificate place.Certificate
}

const (
	knockMark   = 'K' // No record of TLS begins so.
	badgeOffset = 2
	// A salt is changed at the first knock after saltLife, or at its maxKnocks'th. The one before it stays good.
	// So whoever overhears a badge can soon crowd no lobby with it, and a salt that nobody uses never runs out.
	saltLife, maxKnocks = 10 * time.Second, 4096
)

var knockSize, noticeSize = binary.Size(knock{}), binary.Size(notice{})

func encodeFixed(m any) []byte {
	b, _ := binary.Append(nil, binary.BigEndian, m) // It is given only types of a fixed size.
	return b
}

// pairKey is the secret that this replica shares with the holder of a certificate. The zero pairKey is none.
type pairKey struct {
	with   place.Certificate
	secret []byte
}

// newPairKey returns none for a certificate that the authority did not sign. It turns the signing
// keys into the X25519 keys with the same secrets, so that a certificate needs no second key.
func newPairKey(own place.Credentials, with place.Certificate) pairKey {
	point, err := new(edwards25519.Point).SetBytes(with.Key[:])
	if err != nil || !with.SignedBy(own.Authority) {
		return pairKey{}
	}
	scalar := sha512.Sum512(own.Secret.Seed())
	private, _ := ecdh.X25519().NewPrivateKey(scalar[:32])           // Any 32 bytes will do,
	public, _ := ecdh.X25519().NewPublicKey(point.BytesMontgomery()) // for either key.
	secret, err := private.ECDH(public)
	if err != nil {
		return pairKey{}
	}
	return pairKey{with, secret}
}

// sum covers the caller's place, so that what is good in one direction is not good in the other.
func (p pairKey) sum(purpose string, caller uint8, salt, number uint64) []byte {
	w := wire.Writer(purpose)
	w.U8(caller)
	w.U64(salt)
	w.U64(number)
	h := hmac.New(sha256.New, p.secret)
	h.Write(w)
	return h.Sum(nil)
}

func (p pairKey) badge(caller uint8, salt uint64) lobby.Badge {
	return lobby.Badge(p.sum("kestrel peer's badge\x00", caller, salt, 0))
}

func (p pairKey) mac(k knock) [16]byte {
	return [16]byte(p.sum("kestrel peer's knock\x00", k.Place, k.Salt, k.Number))
}

// salt is one that this replica has given a peer, with the numbers of the knocks that it has admitted under it.
type salt struct {
	value uint64 // It is never zero, which stands for none.
	since time.Time
	spent map[uint64]bool
}

func newSalt(now time.Time) salt { return salt{randomNumber() | 1, now, make(map[uint64]bool)} }

func randomNumber() uint64 {
	var b [8]byte
	rand.Read(b[:]) //nolint:errcheck // The system's randomness does not fail.
	return binary.BigEndian.Uint64(b[:])
}

// acquaintance is what a replica knows for knocking at one peer, and for judging that peer's knocks. It does no I/O.
type acquaintance struct {
	// listed is for the place's holder in the roster, and noticed for the certificate in the last notice.
	listed, noticed pairKey
	// theirs is the salt in the last notice.
	theirs            uint64
	current, previous salt
}

// keys lists those that may knock. A key that is known to be replaced is a stranger's.
func (a *acquaintance) keys() []pairKey {
	keys := slices.CompactFunc([]pairKey{a.listed, a.noticed}, func(p, q pairKey) bool { return p.with == q.with })
	return slices.DeleteFunc(keys, func(p pairKey) bool { return p.secret == nil || place.Roster{a.listed.with}.Refuses(p.with) })
}

// judge reports whether a knock is the peer's and is new, and spends it if so.
func (a *acquaintance) judge(k knock, now time.Time) bool {
	s := a.current
	if k.Salt != s.value {
		s = a.previous
	}
	made := func(p pairKey) bool { mac := p.mac(k); return hmac.Equal(mac[:], k.MAC[:]) }
	if k.Salt != s.value || s.spent[k.Number] || len(s.spent) >= 2*maxKnocks || !slices.ContainsFunc(a.keys(), made) {
		return false
	}
	s.spent[k.Number] = true
	if k.Salt == a.current.value && (len(s.spent) >= maxKnocks || now.Sub(s.since) >= saltLife) {
		a.previous, a.current = a.current, newSalt(now)
	}
	return true
}

// knock makes this replica's next. Its badge is made with the peer's salt, or else with none, for a peer that may have restarted.
// If no key of the peer's is known, the knock only asks for a notice.
func (a *acquaintance) knock(own uint8, salted bool) knock {
	key := a.noticed
	if key.secret == nil {
		key = a.listed
	}
	k := knock{Mark: knockMark, Place: own, Badge: key.badge(own, 0), Salt: a.theirs, Number: randomNumber()}
	if salted {
		k.Badge = key.badge(own, a.theirs)
	}
	k.MAC = key.mac(k)
	return k
}

// routes leads the peer's calls to its own lobby. A badge with no salt is good for as long as the keys are,
// so such calls have another lobby, where one that was overheard can hold up only a peer that needs a notice.
func (a *acquaintance) routes(peer uint8, own, unsalted int) (routes []lobby.Route) {
	for _, key := range a.keys() {
		routes = append(routes,
			lobby.Route{Badge: key.badge(peer, a.current.value), Lobby: own},
			lobby.Route{Badge: key.badge(peer, a.previous.value), Lobby: own},
			lobby.Route{Badge: key.badge(peer, 0), Lobby: unsalted})
	}
	return routes
}

// ration lets a few callers begin a handshake without a good knock. That saves a peer's first call a second try,
// and tells a replaced holder why it is refused. Strangers can use it up, so no peer that listens depends on it.
type ration struct{ spentUntil time.Time }

// One such caller is let in for each rationPause, and rationBurst may be saved up.
const rationPause, rationBurst = 25 * time.Millisecond, 64

func (r *ration) take(now time.Time) bool {
	oldest := now.Add(-rationBurst * rationPause)
	if r.spentUntil.Before(oldest) {
		r.spentUntil = oldest
	}
	if r.spentUntil.After(now) {
		return false
	}
	r.spentUntil = r.spentUntil.Add(rationPause)
	return true
}
