package hearing

// Idle reports whether the replica follows a call of a continuous chain that lists no game and no payout. No round of such a call ends.
// An hourly chain never counts as idle, since it has a game in each epoch, and its bounds leave no time for the probes to speed up.
func (h *Hearer) Idle() bool { return h.call != nil && h.call.Continuous && h.call.Idle() }
