package scenario

// maxSpells keeps a slip in every_s from filling the memory.
const maxSpells = 10_000

// repeatFaults replaces each fault that has every_s with one fault for each of its spells.
func (s *Scenario) repeatFaults(d *document) error {
	var spells []Fault
	for i, f := range s.Faults {
		key := func(name string) string { return member(item("fault", i), name) }
		switch repeats := d.has(key("every_s")); {
		case !repeats && (d.has(key("until_s")) || f.InTurns):
			return d.errorf(key("every_s"), "is missing, and until_s and in_turns go only with it")
		case !repeats:
			spells = append(spells, f)
			continue
		case f.On != Clock || f.UntilPaid:
			return d.errorf(key("every_s"), "goes with at_s, and not with on or until_paid")
		case f.Until <= f.At:
			return d.errorf(key("until_s"), "must say when the spells stop, which is after at_s")
		case f.Every <= 0 || (f.Until-f.At)/f.Every > maxSpells:
			return d.errorf(key("every_s"), "must be more than 0, and give at most %d spells", maxSpells)
		}
		for turn, spell := 0, f; spell.At < f.Until; turn, spell.At = turn+1, spell.At+f.Every {
			if f.InTurns {
				spell.Who = []Who{f.Who[turn%len(f.Who)]}
			}
			spells = append(spells, spell)
		}
	}
	s.Faults = spells
	return nil
}
