package wire

import "fmt"

// An encoding that has been released is frozen, and grows only by sections at its end. A section is a tag, a length and
// that many bytes. Tags rise and no section is empty, so a value that uses nothing new keeps the bytes and the hash that it had.

// Section appends what write writes, under a tag. If it writes nothing, the section is left out.
// The caller writes sections in the order of their tags, and writes nothing for a zero value.
func (w *Writer) Section(tag uint8, write func(*Writer)) {
	start := len(*w)
	w.U8(tag)
	w.Len(0)
	body := len(*w)
	write(w)
	size := len(*w) - body
	if size == 0 {
		*w = (*w)[:start]
		return
	}
	length := (*w)[:start+1]
	length.Len(size)
}

// Sections has a decoder for each tag that a format knows. A decoder must read the whole of its section.
type Sections map[uint8]func(*Reader)

// Sections reads all that is left of stored or hashed data. There a section may change what the rest means, so an unknown tag is ErrVersion.
func (r *Reader) Sections(known Sections) {
	r.sections(known, func(tag uint8) { r.FailUnknown("section", tag) })
}

// SectionsOrSkip reads all that is left of a message on a socket. It skips unknown tags, so that nodes can be upgraded one at a time.
func (r *Reader) SectionsOrSkip(known Sections) { r.sections(known, func(uint8) {}) }

func (r *Reader) sections(known Sections, unknown func(tag uint8)) {
	for last := -1; len(r.rest) > 0; {
		tag, size := r.U8(), r.Len(1)
		if int(tag) <= last || size == 0 {
			r.Fail()
			return
		}
		last = int(tag)
		section := NewReader(r.rest[:size])
		r.rest = r.rest[size:]
		if read, ok := known[tag]; !ok {
			unknown(tag)
		} else if read(section); section.Done() != nil {
			r.fail(section.Done())
		}
	}
}

// FailWith marks the input as unreadable, for a reason that Done will give.
func (r *Reader) FailWith(err error) { r.fail(err) }

// FailUnknown marks the input as a later release's, since it has a kind or a section that this one does not know.
func (r *Reader) FailUnknown(what string, number uint8) {
	r.fail(fmt.Errorf("%w: this release does not know %s %d", ErrVersion, what, number))
}
