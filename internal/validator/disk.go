package validator

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
	"github.com/kestrel-bridge/kestrel/internal/vm/machine"
)

// disk is a validator's data directory. It holds a file state-N for the state
// after epoch N, and a directory history-N for the history of epoch N. It is
// only a cache: anything in it may be missing, old, torn, or of another chain.
type disk string

const (
	stateName   = "state"
	historyName = "history"
	draftName   = "state.tmp"
	formatName  = "format"
)

// diskFormat is the version of all the files in the directory. Format 1 has no
// mark. A later one must be marked with an empty file named format-N, since no
// flipped bit can make such a name, as it could make a version inside a file.
const diskFormat = 1

// checkFormat returns wire.ErrVersion if a release with another format has used
// the directory. A disk that hangs must not keep a validator out of the game, so
// one that does not answer in time counts as empty.
func (d disk) checkFormat(patience time.Duration) error {
	listed := make(chan []uint64, 1)
	go func() { listed <- d.epochs(formatName) }()
	select {
	case formats := <-listed:
		for _, found := range formats {
			if err := wire.CheckVersion(string(d), found, diskFormat); err != nil {
				return err
			}
		}
	case <-time.After(patience):
	}
	return nil
}

var errWrongRoot = errors.New("its root is not the confirmed one")

// HistoryDir is where a validator keeps the history of an epoch.
func HistoryDir(dataDir string, epoch uint64) string { return disk(dataDir).path(historyName, epoch) }

func (d disk) path(name string, epoch uint64) string {
	return filepath.Join(string(d), fmt.Sprintf("%s-%d", name, epoch))
}

// epochs lists those for which there is a state, or a history, in order. A
// directory that cannot be read has none.
func (d disk) epochs(name string) []uint64 {
	entries, _ := os.ReadDir(string(d))
	var epochs []uint64
	for _, e := range entries {
		if number, ok := strings.CutPrefix(e.Name(), name+"-"); ok {
			if epoch, err := strconv.ParseUint(number, 10, 64); err == nil {
				epochs = append(epochs, epoch)
			}
		}
	}
	slices.Sort(epochs)
	return epochs
}

// load reads the state after an epoch, if it has the given root.
func (d disk) load(epoch uint64, root chain.StateRoot) (*machine.State, error) {
	state, err := d.read(epoch)
	if err == nil && state.Root() != root {
		return nil, fmt.Errorf("%s: %w", d.path(stateName, epoch), errWrongRoot)
	}
	return state, err
}

func (d disk) read(epoch uint64) (*machine.State, error) {
	f, err := os.Open(d.path(stateName, epoch))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	state, err := machine.ReadState(bufio.NewReaderSize(f, 1<<20))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Name(), err)
	}
	return state, nil
}

// newest returns the newest state on the disk, or none if that cannot be read in time.
func (d disk) newest(patience time.Duration) []*machine.State {
	read := make(chan []*machine.State, 1)
	go func() {
		defer close(read)
		if epochs := d.epochs(stateName); len(epochs) > 0 {
			if state, err := d.read(epochs[len(epochs)-1]); err == nil {
				read <- []*machine.State{state}
			}
		}
	}()
	select {
	case states := <-read:
		return states
	case <-time.After(patience):
		return nil
	}
}

func (d disk) save(epoch uint64, state *machine.State) error {
	if err := os.MkdirAll(string(d), 0o755); err != nil {
		return err
	}
	draft := filepath.Join(string(d), draftName)
	f, err := os.Create(draft)
	if err != nil {
		return err
	}
	defer os.Remove(draft) // unless it was renamed
	w := bufio.NewWriterSize(f, 1<<20)
	_, err = state.WriteTo(w)
	if err := errors.Join(err, w.Flush(), f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(draft, d.path(stateName, epoch))
}

// prune removes what is of no more use.
func (d disk) prune(p position) error {
	var errs []error
	for _, epoch := range p.obsoleteStates(d.epochs(stateName)) {
		errs = append(errs, os.Remove(d.path(stateName, epoch)))
	}
	for _, epoch := range d.epochs(historyName) {
		if epoch <= p.confirmed || epoch > p.confirmed+2 {
			errs = append(errs, os.RemoveAll(d.path(historyName, epoch)))
		}
	}
	return errors.Join(errs...)
}

// position is where the ledger stands, as far as that decides what to keep.
type position struct {
	confirmed uint64
	unpaid    []uint64
}

// obsoleteStates picks from the epochs, in order, whose states are at hand. It
// spares the newest confirmed one, the one under dispute, and the unpaid.
func (p position) obsoleteStates(epochs []uint64) []uint64 {
	var obsolete []uint64
	for i, epoch := range epochs {
		superseded := i+1 < len(epochs) && epochs[i+1] <= p.confirmed
		if epoch > p.confirmed+1 || superseded && !slices.Contains(p.unpaid, epoch) {
			obsolete = append(obsolete, epoch)
		}
	}
	return obsolete
}
