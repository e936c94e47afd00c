package supply

// LacksRecorded reports whether some part of the newest recorded state is not known to be on the disk.
func (s *Service) LacksRecorded() bool {
	epoch := lastRecorded(s.Applied.StatesToKeep())
	for _, h := range s.store.Holdings() {
		if h.Recorded && h.Epoch >= epoch && len(h.Unsaved) == 0 {
			return false
		}
	}
	return epoch > 0 // The first follows from the genesis.
}
