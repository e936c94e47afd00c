package api

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// Sentence says what has happened, and what to do.
func (u *Undone) Sentence() string {
	what := "the ledger has been restored, and has lost the block of this cursor"
	if u.Doubtful {
		what = "this cursor names no history, and may be of a block that was lost in a restore, or while most replicas were down (History gives the cursor of a height as it is now)"
	}
	return fmt.Sprintf("undone: %s; take back what came after block %d, and go on from the cursor %s", what, u.Height, u.BackTo)
}

// Refusal is the error with which Feed says so.
func (u *Undone) Refusal() error { return withDetail(connect.CodeInvalidArgument, u.Sentence(), u) }

// UndoneIn is the inverse of Refusal. It is nil for any other error.
func UndoneIn(err error) *Undone { return detailIn[*Undone](err) }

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
