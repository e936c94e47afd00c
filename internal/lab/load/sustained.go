package load

import "time"

// A run that goes by the clock is measured by its worst minute, since an average would hide a stall.

const (
	saveStep  = 10 * time.Millisecond // in which the times to be saved are counted
	neverSave = time.Minute           // for a move that took longer, or was not saved
)

// Sustained are the figures of a load that has phases.
type Sustained struct {
	// MovesSavedPerS is the lowest rate at which blocks took the load's moves, in any minute after the first. A load
	// of under three minutes is measured by thirds.
	MovesSavedPerS float64 `json:"moves_saved_per_s"`
	// MoveSaveP99MS is from when a valid move of any kind was due until it was answered as saved, in the worst minute.
	MoveSaveP99MS int64 `json:"move_save_p99_ms"`
	// MovesShed counts those of the mix that were never sent, because too many others were waiting.
	MovesShed int `json:"moves_shed"`
}

// meter gathers them.
type meter struct {
	blocks []meteredBlock
	waits  [][neverSave/saveStep + 1]uint32 // for each minute, how many of the moves that were due in it took each time
}

type meteredBlock struct {
	seen   time.Duration // by the phases' clock
	millis int64         // in its header
	moves  int           // of the load's, in it and in all before it
}

func (m *meter) addBlock(seen time.Duration, millis int64, moves int) {
	if len(m.blocks) > 0 {
		moves += m.blocks[len(m.blocks)-1].moves
	}
	m.blocks = append(m.blocks, meteredBlock{seen, millis, moves})
}

func (m *meter) addWait(due, wait time.Duration) {
	for len(m.waits) <= int(due/time.Minute) {
		m.waits = append(m.waits, [neverSave/saveStep + 1]uint32{})
	}
	m.waits[due/time.Minute][(min(max(wait, 0), neverSave)+saveStep-1)/saveStep]++
}

// lowestRate tries a minute from every block, and stretches each to the next block. So no stall can lie between two minutes.
func (m *meter) lowestRate(length time.Duration) (lowest float64) {
	span, last, found := min(time.Minute, length/3), 0, false
	for i, from := range m.blocks {
		for last < len(m.blocks)-1 && m.blocks[last].millis < from.millis+span.Milliseconds() {
			last++
		}
		if last <= i || m.blocks[i+1].seen <= span || from.seen+span > length {
			continue
		}
		to := m.blocks[last]
		millis := to.millis - from.millis - max(to.seen-length, 0).Milliseconds() // No move is due after the end.
		if rate := float64(to.moves-from.moves) * 1000 / float64(max(millis, 1)); !found || rate < lowest {
			lowest, found = rate, true
		}
	}
	return lowest
}

func (m *meter) worstP99() (worst time.Duration) {
	for i := range m.waits {
		var all, slower uint32
		for _, count := range &m.waits[i] {
			all += count
		}
		for step := len(m.waits[i]) - 1; step >= 0; step-- {
			if slower += m.waits[i][step]; slower > all/100 {
				worst = max(worst, time.Duration(step)*saveStep)
				break
			}
		}
	}
	return worst
}
