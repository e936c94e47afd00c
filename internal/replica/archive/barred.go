package archive

import "github.com/kestrel-bridge/kestrel/internal/sys/storage"

// noteAccess takes note of how a read of a block's file ended. A file that is refused, as for its
// permissions, is not damaged, and no peer can mend it. Only the operator can, so it is named in the log.
func (a *Archive) noteAccess(height uint64, err error) {
	first := height - height%segmentBlocks
	file, barred := Range{first, first + segmentBlocks - 1}, err != nil && !storage.IsDamage(err)
	a.mu.Lock()
	news := barred && !a.barred.covers(file)
	if barred {
		a.barred = a.barred.with(file)
	} else {
		a.barred = a.barred.without(file)
	}
	a.mu.Unlock()
	if news {
		path, _ := a.blocks.locate(height)
		a.log.Warn("cannot read a file of blocks; check its owner and permissions", "file", path, "error", err)
	}
}

func (a *Archive) barredNow() heights {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.barred
}

// retryBarred tries each barred file again, since the scrubber may take hours to come back to it.
func (a *Archive) retryBarred() {
	for _, r := range a.barredNow() {
		for first := r.First; first < r.Last; first += segmentBlocks {
			_, err := a.blocks.read(first)
			a.noteAccess(first, err)
		}
	}
}

// wantedOrBarred is the blocks that the archive should be able to give, and is known not to.
func (a *Archive) wantedOrBarred() heights {
	barred := a.barredNow()
	for _, gone := range a.unkept() {
		barred = barred.without(gone)
	}
	height := a.Height()
	if height > 0 && a.index.busy() { // A disk that hangs would keep it so.
		height--
	}
	lacking := a.wantedAsItIs(Range{1, height})
	for _, r := range barred {
		lacking = lacking.with(Range{max(r.First, 1), min(r.Last, a.Height())})
	}
	return lacking
}
