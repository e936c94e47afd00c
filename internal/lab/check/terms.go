package check

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/trace"
)

// terms are the genesis's or an amendment's, with as much of their image as has come.
type terms struct {
	*chain.Terms
	chain.Enactment
	pieces    map[chain.Hash][]byte
	enactedAt uint64 // Only the model sets this and the next.
	repair    bool
}

func parseTerms(text []byte) (*terms, error) {
	t, err := chain.ParseTerms(text)
	return &terms{Terms: t, Enactment: chain.Enactment{Terms: sha256.Sum256(text)}, pieces: map[chain.Hash][]byte{}}, err
}

func (t *terms) lacking() (places int) {
	for _, p := range t.Image {
		if t.pieces[p.Hash] == nil {
			places++
		}
	}
	return places
}

// installedBy is the image that an epoch of these terms installs, if any.
func (t *terms) installedBy(epoch uint64) (image trace.Image) {
	if epoch == t.Since {
		for _, p := range t.Image {
			image = append(image, trace.Piece{Address: p.Address, Data: t.pieces[p.Hash]})
		}
	}
	if len(image) > 0 && t.Constants.Rules >= thirdEdition && !t.KeepScratch {
		return image.Clearing()
	}
	return image
}

// inThirdEdition is what a hold that upgrades the terms makes of them.
func (t *terms) inThirdEdition() *terms {
	next := *t.Terms
	next.Constants.Rules, next.NoData = thirdEdition, t.Constants.Rules == 0
	return &terms{Terms: &next, Enactment: chain.Enactment{Terms: sha256.Sum256(next.Encode())}, pieces: t.pieces, repair: t.repair}
}

// enactments are all the terms that have been in force, from the genesis's on.
type enactments []*terms

func (all enactments) of(epoch uint64) *terms {
	for _, t := range slices.Backward(all[1:]) {
		if t.Since <= epoch {
			return t
		}
	}
	return all[0]
}

// listTerms takes the blocks' word for when terms began. The model checks that word.
func (c *checker) listTerms() enactments {
	all := enactments{{Terms: c.Genesis.Terms()}}
	var announced *terms
	for _, b := range c.blocks {
		for _, e := range b.Entries {
			switch move := e.Move.(type) {
			case chain.Amend:
				if t, err := parseTerms(move.Terms); err == nil {
					announced = t
				}
			case chain.Hold:
				if announced != nil && move.Action == chain.UpgradeTerms {
					announced = announced.inThirdEdition()
				}
			case chain.Piece:
				if announced != nil {
					announced.pieces[sha256.Sum256(move.Data)] = move.Data
				}
			}
		}
		if now := b.Outcome.Amended.InForce; announced != nil && now.Terms == announced.Enactment.Terms {
			announced.Since = now.Since
			all, announced = append(all, announced), nil
		}
	}
	return all
}

// playedAt returns the constants by which a block's games go.
func (c *checker) playedAt(height uint64) *chain.Constants {
	return &c.terms.of(c.block(min(max(height, 1), c.height())).Outcome.Epoch - 1).Constants
}

// drained reports whether an epoch closes only once all before it are recorded, since it begins terms that change more than fees and keys.
func (all enactments) drained(epoch uint64) bool {
	t := all.of(epoch)
	if t.Since != epoch {
		return false
	}
	old, next := all.of(epoch-1).Constants, t.Constants
	old.MoveFee, old.AccountFee, next.MoveFee, next.AccountFee = 0, 0, 0, 0
	return old != next || len(t.Image) > 0 || next.PipelineTicks == 0 || next.Rules < fourthEdition
}

// heldUntil is the block from which the bound counts for an epoch that is drained, given the one that paid the epoch before. It is 0 for any other epoch.
// That is its close, unless the uploads took over two windows.
func (c *checker) heldUntil(e *epoch, paid uint64) uint64 {
	if !c.terms.drained(e.number) {
		return 0
	}
	return min(cmp.Or(e.closed, c.height()), paid+c.uploadBlocks(e))
}

func (c *checker) uploadBlocks(e *epoch) uint64 {
	return 2 * max(e.terms.Constants.Window, c.terms.of(e.number-1).Constants.Window)
}

// mostHeld is what the stated number adds to the bound of an epoch that is drained: one bound of the old terms, and the uploads.
func (c *checker) mostHeld(e *epoch) uint64 {
	old := c.terms.of(e.number - 1).Constants
	if old.PipelineTicks == 0 {
		return old.Window + disputeBound(old) + c.uploadBlocks(e)
	}
	return requestBound(old) + c.uploadBlocks(e)
}
