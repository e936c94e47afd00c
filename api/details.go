package api

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// Sentence says what has happened, and what to do.
func (u *Undone) Sentence() string {
	return fmt.Sprintf("undone: the ledger has been restored, and has lost the block of this cursor; "+
		"take back what came after block %d, and go on from the cursor %s", u.Height, u.BackTo)
}

// Refusal is the error with which Feed says so.
func (u *Undone) Refusal() error { return withDetail(connect.CodeInvalidArgument, u.Sentence(), u) }

// UndoneIn is the inverse of Refusal. It is nil for any other error.
func UndoneIn(err error) *Undone { return detailIn[*Undone](err) }

// Refusal is the error with which Feed and History say that they cannot place a bare height. It says how to convert that.
func (u *Unplaced) Refusal() error {
	sentence := "cannot tell: a bare height names no history, and most replicas have been down since before that block. " +
		"If older disks were restored then, it may be the height of a lost block. "
	if u.Cursor != "" {
		sentence += "If you know that none were, or took the height since, use the cursor " + u.Cursor + " in its place. Otherwise"
	} else {
		sentence += "This replica does not have that block, so"
	}
	sentence += fmt.Sprintf(" check what came after block %d, by reading on from the cursor %s", u.Height, u.BackTo)
	return withDetail(connect.CodeInvalidArgument, sentence, u)
}

// UnplacedIn is the inverse of Refusal. It is nil for any other error.
func UnplacedIn(err error) *Unplaced { return detailIn[*Unplaced](err) }

// NewPruned is the error with which Feed says that a cursor lies below the floor.
func NewPruned(sentence string, olderElsewhere bool) error {
	if olderElsewhere {
		return withDetail(connect.CodeOutOfRange, sentence, new(OlderElsewhere))
	}
	return connect.NewError(connect.CodeOutOfRange, errors.New(sentence))
}

// IsOlderElsewhere is the inverse of NewPruned.
func IsOlderElsewhere(err error) bool { return detailIn[*OlderElsewhere](err) != nil }

func withDetail(code connect.Code, sentence string, message proto.Message) error {
	refusal := connect.NewError(code, errors.New(sentence))
	if detail, err := connect.NewErrorDetail(message); err == nil {
		refusal.AddDetail(detail)
	}
	return refusal
}

func detailIn[Detail proto.Message](err error) (none Detail) {
	if refusal, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range refusal.Details() {
			value, _ := detail.Value() // One that cannot be read is of no type.
			if found, ok := value.(Detail); ok {
				return found
			}
		}
	}
	return none
}
