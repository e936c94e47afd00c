package seatwire

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
)

// AdmissionToken lets a replica's kernel tell one validator's calls from all others before it puts them in any queue. It is a MAC
// of the replica's salt, which changes every few seconds, so whoever overhears an admission token cannot use it for long.
//
// A seat has a lobby and an admission token for each of two validators that share its key, and whoever holds the paths of one must not be able
// to draw the other's admission token from it. So a process shows an admission token only if a notice has brought it a grant of that lobby, which is a MAC
// too. Until then it shows a request in the admission token's place, and the replica gives it the lobby that has been unused for longer.
type AdmissionToken [8]byte

// admissionToken has the same first half for both of a seat's lobbies, which keeps the kernel's program short.
func (p *pair) admissionToken(owner chain.Key, salt uint64, lobby int) AdmissionToken {
	mac := p.mac(binary.LittleEndian.AppendUint64(owner[:], salt))
	return AdmissionToken(slices.Concat(mac[:4], mac[4+4*lobby:][:4]))
}

// grant says that a process has a lobby. Its input has a length that no other MAC's has.
func (p *pair) grant(salt uint64, process uint32, lobby int) uint64 {
	input := binary.LittleEndian.AppendUint64([]byte{'g', byte(lobby)}, salt)
	return binary.LittleEndian.Uint64(p.mac(binary.LittleEndian.AppendUint32(append(input, "rant"...), process)))
}

// request asks for a lobby. It is good only for one process, and while the salt lasts.
func (p *pair) request(salt uint64, process uint32) AdmissionToken {
	return AdmissionToken(p.mac(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64([]byte("request"), salt), process)))
}

// show returns what a process puts in an admission token's place, and whether that is an admission token.
func (h *knownHost) show(owner chain.Key, process uint32) (_ AdmissionToken, granted bool) {
	for lobby := range twins {
		if h.grant == h.pair.grant(h.salt, process, lobby) {
			return h.pair.admissionToken(owner, h.salt, lobby), true
		}
	}
	return h.pair.request(h.salt, process), false
}

// tenant is a process that has one of its seat's lobbies.
type tenant struct {
	process uint32
	lobby   int
}

// tenants holds at most twins. The one that was last given its lobby, or last proved an initiation, is first.
type tenants []tenant

func (t tenants) find(process uint32) int {
	return slices.IndexFunc(t, func(other tenant) bool { return other.process == process })
}

// with puts a process first. If it has no lobby, it gets a free one, or else that of the last.
func (t tenants) with(process uint32) tenants {
	i := t.find(process)
	if i < 0 && len(t) < twins {
		return slices.Insert(t, 0, tenant{process, len(t)})
	}
	if i < 0 {
		i = len(t) - 1
	}
	first := tenant{process, t[i].lobby}
	return slices.Insert(slices.Delete(t, i, i+1), 0, first)
}

// grantFor heeds any request in a token request or an initiation, and returns the grant for its process. That is zero if it has no lobby.
func (c *initiator) grantFor(k initiation, salt uint64) uint64 {
	process := k.process
	if c.pair == nil {
		return 0
	}
	if c.tenants.find(process) < 0 {
		if k.admissionToken != c.pair.request(salt, process) {
			return 0
		}
		c.tenants = c.tenants.with(process)
	}
	return c.pair.grant(salt, process, c.tenants[c.tenants.find(process)].lobby)
}

// AdmissionTokens returns the admission tokens of some seats' lobbies under a salt, which the notices carry from now on. A seat that cannot call gets random ones.
func (h *Host) AdmissionTokens(seats []Seat, salt uint64) []AdmissionToken {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.salt = salt
	admissionTokens := make([]AdmissionToken, twins*len(seats))
	for i := range admissionTokens {
		binary.LittleEndian.PutUint64(admissionTokens[i][:], rand.Uint64())
		owner := seats[i/twins].Owner
		c := h.callers[owner]
		if c != nil && c.pair != nil {
			admissionTokens[i] = c.pair.admissionToken(owner, salt, i%twins)
		}
	}
	return admissionTokens
}
