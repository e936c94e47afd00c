package wallet

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/rules/wire"
)

// signed is a move that is kept on disk, from before it is first sent until its
// owner has been told that it is saved, or until it has expired unsaved. Running
// the same command in that time sends this move again, and signs no second one.
//
// A refused move is kept too. Whoever saw it could send it again once the
// account is topped up, so a second signature could pay twice.
//
// The file is named after the move's id, and holds a version and the envelope.
// The command that is sending it holds a lock on it, which ends with that
// process. So two commands that run at once make two moves, as they were asked to.
type signed struct {
	chain.Envelope
	path string
	file *os.File
}

const (
	signedPrefix = "kestrel signed move "
	signedHeader = signedPrefix + "1\n"
	signedSuffix = ".move"
)

func (s *signed) id() chain.MoveID { return s.Entries()[0].ID(s.Chain) }

// release leaves the move to a later command.
func (s *signed) release() { _ = s.file.Close() } // nothing is left to write

// forget deletes the move.
func (s *signed) forget() error {
	return errors.Join(os.Remove(s.path), syncDir(filepath.Dir(s.path)))
}

// makes leaves out the tip and the offer, which may differ from one run of a command to the next.
func (s *signed) makes(move chain.Move) bool {
	encode := func(move chain.Move) []byte {
		if withdrawal, ok := move.(chain.Withdraw); ok {
			withdrawal.Offer = 0
			move = withdrawal
		}
		return chain.AppendMove(nil, move)
	}
	return bytes.Equal(encode(s.Moves[0]), encode(move))
}

// keepSigned returns once the envelope would survive a power cut. The file gets
// its name only when it is whole and locked.
func keepSigned(dir string, e chain.Envelope) (*signed, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	s := &signed{Envelope: e}
	path := filepath.Join(dir, s.id().String()+signedSuffix)
	draft := path + ".tmp"
	defer os.Remove(draft)
	if err := os.WriteFile(draft, append([]byte(signedHeader), e.Encode()...), 0o600); err != nil {
		return nil, err
	}
	var err error
	if s.file, err = os.Open(draft); err != nil {
		return nil, err
	}
	s.path = path
	if err = errors.Join(lock(s.file), s.file.Sync()); err == nil {
		err = errors.Join(os.Rename(draft, path), syncDir(dir), syncDir(filepath.Dir(dir)))
	}
	if err != nil {
		s.release()
		return nil, err
	}
	return s, nil
}

func lock(f *os.File) error { return syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// listSigned reads the moves that are kept in dir, without locking any.
func listSigned(dir string) ([]*signed, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	var kept []*signed
	for _, entry := range entries {
		s := &signed{path: filepath.Join(dir, entry.Name())}
		if filepath.Ext(s.path) != signedSuffix {
			continue
		}
		data, err := os.ReadFile(s.path)
		if errors.Is(err, os.ErrNotExist) {
			continue // its command has just finished
		} else if err == nil {
			s.Envelope, err = decodeSigned(data)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.path, err)
		}
		kept = append(kept, s)
	}
	return kept, nil
}

// take locks a move that listSigned found. It reports false if another command
// is sending the move, or has finished with it.
func (s *signed) take() (bool, error) {
	var err error
	if s.file, err = os.Open(s.path); err == nil {
		if err = lock(s.file); err == nil {
			_, err = os.Stat(s.path)
		}
	}
	if err == nil {
		return true, nil
	}
	s.release()
	if errors.Is(err, syscall.EWOULDBLOCK) || errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	return false, err
}

func decodeSigned(data []byte) (chain.Envelope, error) {
	var version int
	if _, err := fmt.Sscanf(string(data), signedPrefix+"%d\n", &version); err == nil && version != 1 {
		return chain.Envelope{}, fmt.Errorf("%w; finish this move with the release that signed it", wire.CheckVersion("the signed move", version, 1))
	}
	data, known := bytes.CutPrefix(data, []byte(signedHeader))
	e, _ := chain.DecodeEnvelope(data)
	if _, reason := chain.Open(data, e.Chain); !known || reason != chain.OK {
		return chain.Envelope{}, errors.New("it is damaged; look up the id in its name with kestrel status, and then delete it")
	}
	return e, nil
}
