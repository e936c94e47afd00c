package hearing

// Idle reports whether the replica follows a call that lists no game and no payout. No round of such a call ends.
func (h *Hearer) Idle() bool { return h.call != nil && h.call.Idle() }
