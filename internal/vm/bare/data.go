package bare

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/guest"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

// ErrObeysData marks a guest with which any caller could spend any account's money.
var ErrObeysData = errors.New("it acted for an account that a call's data named; only a message of kind 4 is a call, and the rest of a piece of data is its caller's own bytes")

// TryGuestFor is TryGuest for a chain with some constants. Unless calls will have no data, it also gives the guest data that looks like another account's call.
func TryGuestFor(c chain.Constants, file []byte, noData bool) error {
	if err := TryGuest(file); err != nil || c.Rules == 0 || noData {
		return err
	}
	loaded, err := image.Genesis(file, nil)
	if err == nil && loaded.DataTrial().Forges() {
		return ErrObeysData
	}
	return err
}

// ErrDataUnstated means that only someone who has read the guest can know whether it is safe to give it data.
var ErrDataUnstated = errors.New("this guest does not state that it tells a call's data from a call, and if it does not, anyone can call in any account's name; " +
	"build it with this release's kestrel.h, or add --no-call-data, or add --call-data if you have checked that it takes only messages of kind 4 for calls")

// WithholdsData decides whether a guest is installed with no_data. Whoever installs it may state whether it takes data, and
// kestrel.h states that it does. A guest with neither statement is installed only for play money.
// One that is seen to act for an account that data names gets none, whatever is stated.
func WithholdsData(c chain.Constants, file []byte, takesData *bool, trial bool) (bool, error) {
	switch custom := !guest.KeepsMoney(sha256.Sum256(file)); {
	case takesData != nil && !custom:
		return false, errors.New("--call-data and --no-call-data need a custom --guest")
	case takesData != nil && *takesData && c.Rules == 0:
		return false, errors.New("--call-data needs rules of 1 or more")
	case !custom || c.Rules == 0:
		return false, nil
	case takesData != nil && !*takesData:
		return true, nil
	}
	loaded, err := image.Genesis(file, nil)
	if err != nil {
		return false, err
	}
	stated := takesData != nil || bytes.Contains(file, []byte(guest.HeaderMark))
	if !stated && !trial {
		return false, ErrDataUnstated
	}
	forges := loaded.DataTrial().Forges()
	if stated && forges {
		return false, ErrObeysData
	}
	return forges, nil
}
