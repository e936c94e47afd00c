package bare

import (
	"errors"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/vm/image"
)

// ErrObeysData marks a guest with which any caller could spend any account's money.
var ErrObeysData = errors.New("it debited an account that a call's data named; only a message of kind 4 is a call, and the rest of a piece of data is its caller's own bytes")

// TryGuestFor is TryGuest for a chain with some constants. If those let calls have data, it also gives the guest data that looks like another account's call.
func TryGuestFor(c chain.Constants, file []byte) error {
	if err := TryGuest(file); err != nil || c.Rules == 0 {
		return err
	}
	loaded, err := image.Genesis(file, nil)
	if err == nil && loaded.DataTrial().PaysThief() {
		return ErrObeysData
	}
	return err
}
