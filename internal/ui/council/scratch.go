package council

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path"
	"time"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/client"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/guest/abi"
	"github.com/kestrel-bridge/kestrel/internal/access/genesisdir"
	"github.com/kestrel-bridge/kestrel/internal/access/partclient"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
	"github.com/kestrel-bridge/kestrel/internal/vm/terms"
)

var (
	// ErrScratchUnstated means that only the proposer can know whether one application is the next version of another.
	// Keeping a stranger's state lets its users steal, and clearing an application's own loses what they hold.
	ErrScratchUnstated = errors.New("say what becomes of the application's state: --scratch keep if this guest is its next version, or --scratch clear if it is another application")
	// ErrOpenScratch refuses to keep what the built-in guest leaves.
	ErrOpenScratch = errors.New("scratch cannot be kept after the built-in guest, which lets anyone write any word of it")
)

// KeepScratch has the guest that Install named go on from the memory of the one in force. Saying so may take a newer edition.
func (p *Proposal) KeepScratch() error {
	if guest.ScratchIsUnstated(p.old(), p.Terms) {
		p.Terms = p.Terms.Upgraded()
	}
	p.Terms.KeepScratch = p.Terms.Constants.Has(chain.ClearedMemory) // Older editions always keep it.
	if guest.InheritsOpenScratch(p.old(), p.Terms) {
		return ErrOpenScratch
	}
	return nil
}

// ClearScratch has it start from nothing but the balances, which may take a newer edition. The built-in guest needs none to follow itself.
func (p *Proposal) ClearScratch() {
	if p.Terms.KeepScratch = false; !guest.IsBuiltIn(p.Terms.Guest) || !guest.IsBuiltIn(p.old().Guest) {
		p.Terms = p.Terms.Upgraded()
	}
}

// IsNextVersion answers for a proposer who has not said, or returns ErrScratchUnstated.
// Between two applications it goes by the names of their source files, and does so only on a trial.
func (p *Proposal) IsNextVersion(ctx context.Context, ledger *client.Client) (bool, error) {
	switch {
	case guest.IsBuiltIn(p.old().Guest) || guest.IsBuiltIn(p.Terms.Guest):
		return false, nil
	case !p.Genesis.Trial:
		return false, ErrScratchUnstated
	}
	running, err := p.runningImage(ctx, ledger)
	if err != nil {
		return false, fmt.Errorf("fetching the guest in force: %w", err)
	}
	old, next := sourceName(running), sourceName(p.Guest)
	if old == "" || next != old && (next != "" || mayUseScratch(p.Guest)) {
		return false, ErrScratchUnstated
	}
	return next == old, nil
}

// mayUseScratch is false only for a guest that holds no address in scratch, as an instruction or as a pointer. That is no version of an application with state.
func mayUseScratch(file []byte) bool {
	loaded, err := image.Genesis(file, nil)
	if err != nil {
		return true
	}
	const lui, page = 0x37, 1 << 12
	inScratch := func(address uint64) bool { return abi.Scratch <= address && address < abi.Scratch+8*abi.ScratchWords }
	for _, s := range loaded.Segments {
		for data := s.Data; len(data) >= 4; data = data[4:] {
			word := uint64(binary.LittleEndian.Uint32(data))
			if word&0x7f == lui && inScratch(word-word%page) || len(data) >= 8 && inScratch(binary.LittleEndian.Uint64(data)) {
				return true
			}
		}
	}
	return false
}

// sourceName finds the name that kestrel.h puts into a guest. It is empty if there is none.
func sourceName(image []byte) string {
	_, rest, _ := bytes.Cut(image, []byte(guest.HeaderMark))
	name, _, _ := bytes.Cut(rest, []byte{0})
	if len(name) == 0 {
		return ""
	}
	return path.Base(string(name))
}

// runningImage fetches the guest in force: the genesis's file, or the pieces that an amendment installed.
func (p *Proposal) runningImage(ctx context.Context, ledger *client.Client) (image []byte, _ error) {
	from := partclient.Over(ledger.Parts())
	cache := terms.NewCache(p.Genesis.Terms(), from.Part)
	for at := p.Terms.Follows; len(image) == 0; {
		if at.Since == 0 {
			return p.firstGuest(ctx, ledger)
		}
		t, err := cache.Of(ctx, at, at.Since)
		if err != nil {
			return nil, err
		}
		for _, piece := range t.Install {
			var whole [chain.PieceSize]byte
			copy(whole[:], piece.Data)
			image = append(image, whole[:]...)
		}
		at = t.Follows
	}
	return image, nil
}

// firstGuest asks each replica in turn for the genesis's file. The state into which that was loaded is gone once later ones are recorded.
func (p *Proposal) firstGuest(ctx context.Context, ledger *client.Client) (file []byte, err error) {
	for i := range ledger.Len() {
		file, err = genesisdir.FetchGuest(p.Genesis, func(name string, offset uint64) ([]byte, error) {
			ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
			defer cancel()
			answer, err := ledger.Pin(i).Directory().GenesisFile(ctx, &api.GenesisFileRequest{Name: name, Offset: offset})
			return answer.GetData(), err
		})
		if err == nil {
			return file, nil
		}
	}
	return nil, fmt.Errorf("%w; try again, or %w", err, ErrScratchUnstated)
}
