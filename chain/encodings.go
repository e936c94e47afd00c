package chain

// Encoding counts the times that the encoding of blocks has grown. A replica notes the highest that it has
// stored, since a release that cannot read a block meets it at a start only if no snapshot has passed it.
type Encoding uint32

// A release that adds a section, an option or a kind of move adds an encoding.
const (
	FirstEncoding    Encoding = iota // Every release reads it.
	SectionsEncoding                 // It has options, sections, and the kinds up to KindPiece.
	HoldsEncoding                    // It has KindHold.
)

// Encoding is the first that can express the block.
func (b *Block) Encoding() Encoding {
	needed := FirstEncoding
	for i := range b.Entries {
		switch e, kind := &b.Entries[i], b.Entries[i].Move.Kind(); {
		case kind > KindPiece:
			return HoldsEncoding
		case needed == FirstEncoding && (kind > KindPayPage || e.Reference != ReferenceHash{} || ExtrasOf(e.Move) != Extras{}):
			needed = SectionsEncoding
		}
	}
	o := &b.Outcome
	if len(o.Refunds)+len(o.LaterGames)+len(o.AlsoConfirmed)+len(o.Conclusions)+len(o.Stipends) > 0 || o.Progress != (Progress{}) || o.Amended != (Amended{}) {
		return SectionsEncoding
	}
	return needed
}
