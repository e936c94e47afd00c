package scenario

import (
	"errors"
	"fmt"
	"reflect"
	"strconv"
	"strings"

	"github.com/kestrel-bridge/kestrel/chain"
	"github.com/kestrel-bridge/kestrel/internal/replica"
)

// drillUnbondBlocks stands for the reference's week, so that stakes come back while the checker looks on.
const drillUnbondBlocks = 40

// settleConstants keeps every constant that the file states. Of the rest, it
// moves from the reference only those that would be unsafe or unusable.
func (s *Scenario) settleConstants(d *document) error {
	c := &s.Chain
	derive := func(key string, constant *uint64, value uint64, why string) {
		if !d.has("chain."+key) && *constant != value {
			*constant = value
			s.Derived = append(s.Derived, fmt.Sprintf("%s = %d, %s", key, value, why))
		}
	}
	if !d.has("chain.unbond_blocks") {
		c.UnbondBlocks = drillUnbondBlocks
	}
	validators := uint64(s.Validators.HonestSeats() + s.Validators.Dishonest + s.standIns())
	derive("seats", &c.Seats, max(c.Seats, validators), "to seat every validator")
	if validators > c.Seats {
		return d.errorf("chain.seats", "is %d, but there are %d validators", c.Seats, validators)
	}
	derive("claim_quota", &c.ClaimQuota, min(c.ClaimQuota, chain.MaxClaims/max(c.Seats, 1)), "as many as so many seats may have")
	if c.LaneMoves >= c.BlockMoves {
		derive("lane_moves", &c.LaneMoves, c.BlockMoves*3/4, "three quarters of a block")
		derive("block_moves", &c.BlockMoves, c.LaneMoves*4/3+1, "a third more than the game lane")
	}

	if c.SplitLevels < 1 {
		return checkConstants(d, *c) // the length of a path cannot be worked out
	}
	if pathTicks(*c) >= c.Window && d.has("chain.window") {
		derive("ticks_per_move", &c.TicksPerMove, 1, "to fit the window")
	}
	path := pathTicks(*c)
	stall := func() uint64 { return path + c.CensorshipBudget + c.AbsenceBudget }
	if stall() >= c.Window {
		derive("window", &c.Window, stall()+stall()/14+1, "to exceed the longest stall")
	}
	if stall() >= c.Window {
		// The budgets share what the window leaves as they do in the
		// reference, 3 to 4, with a fifteenth of the window to spare.
		room := func(taken uint64) uint64 { return c.Window - min(c.Window, path+taken+c.Window/15+1) }
		censorship := room(0) * 3 / 7
		if d.has("chain.absence_budget") {
			censorship = room(c.AbsenceBudget)
		}
		derive("censorship_budget", &c.CensorshipBudget, censorship, "to fit the window")
		derive("absence_budget", &c.AbsenceBudget, room(c.CensorshipBudget), "to fit the window")
	}
	if s.kernel {
		fitKernel(c, derive)
	}
	if c.Voting() && d.has("chain.record_epochs") && c.RecordEpochs < c.Window+chain.MaxUnpaid {
		derive("close_blocks", &c.CloseBlocks, chain.ReferenceContinuousOf(chain.ProgressRules).CloseBlocks, "to suit record_epochs")
	}
	fitContinuous(c, derive)
	s.fitVotes(d, derive)
	if err := checkConstants(d, *c); err != nil || c.Continuous() {
		return err
	}
	derive("epoch_blocks", &c.EpochBlocks, s.LoadPlan().Blocks(*c), "what the load needs")
	return nil
}

// pathTicks is the time that the honest moves on one path may take.
func pathTicks(c chain.Constants) uint64 { return c.PathMoves() * c.TicksPerMove }

func checkConstants(d *document, c chain.Constants) error {
	err := c.Validate()
	if err == nil {
		err = replica.FitsLog(c)
	}
	if err == nil {
		return nil
	}
	key, _, _ := strings.Cut(err.Error(), " ") // any other complaint starts with its key
	if errors.Is(err, chain.ErrUnsafe) {
		key = "window"
	}
	return &Error{Line: d.line("chain." + key), Problem: err.Error()}
}

// ParseConstants reads the keys of a [chain] table, written at the top of a
// text of their own, over the given constants. It does not validate them.
func ParseConstants(text []byte, c *chain.Constants) error {
	d, err := readDocument(text)
	if err != nil {
		return err
	}
	return d.decode("", d.root, reflect.ValueOf(c).Elem())
}

// SetConstant sets one constant by its key in a [chain] table.
func SetConstant(c *chain.Constants, key, value string) error {
	key, value = strings.TrimSpace(key), strings.TrimSpace(value)
	d := &document{root: map[string]any{key: value}}
	if number, err := strconv.ParseFloat(value, 64); err == nil {
		d.root[key] = number
	}
	return d.decode("", d.root, reflect.ValueOf(c).Elem())
}
