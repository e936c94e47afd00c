package chain

// OwnReference is the reference of a move that has one only so that it can sign conditions. It follows from
// the rest of the move, so no other order has it, and a replica need not search its old blocks for it.
func (e Entry) OwnReference(chain ID) ReferenceHash {
	e.Reference = ReferenceHash{}
	return HashReference(e.Sender, "\x00order "+e.ID(chain).String())
}
