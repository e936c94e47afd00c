package chain_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-bridge/kestrel/chain"
)

func TestTheReferenceConstantsAreThoseOfTheProtocol(t *testing.T) {
	var want chain.Constants
	must(t, json.Unmarshal([]byte(`{
		"block_time": "2s", "block_moves": 2048, "lane_moves": 1536, "lane_bytes": 8388608, "epoch_blocks": 1800,
		"trace_bits": 32, "split_levels": 7, "block_steps": 67108864, "reserved_withdrawals": 512, "seats": 200,
		"claim_quota": 16, "window": 300, "ticks_per_move": 2, "censorship_budget": 90, "absence_budget": 120,
		"bond": 10000000, "move_fee": 1, "account_fee": 100, "unbond_blocks": 302400, "move_lifetime": 1000}`), &want))
	if got := chain.Reference(); got != want {
		t.Fatalf("%+v", got)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEachConstantIsTakenInItsRangeAndNowhereElse(t *testing.T) {
	const most = 1 << 24
	for key, limits := range map[string][2]int64{
		"trace_bits": {10, 32}, "split_levels": {1, 7}, "lane_moves": {1, most}, "block_moves": {1537, most},
		"lane_bytes": {80 << 10, 8 << 20}, "epoch_blocks": {1, most}, "block_steps": {256, 1 << 32},
		"seats": {1, 4096}, "claim_quota": {1, 4096}, "window": {1, most}, "ticks_per_move": {1, most},
		"censorship_budget": {0, most}, "absence_budget": {0, most},
		"bond": {1, 1 << 48}, "move_fee": {0, 1 << 32}, "account_fee": {0, 1 << 32}, "unbond_blocks": {1, most}, "move_lifetime": {2, most},
	} {
		low, high := limits[0], limits[1]
		for _, value := range []int64{max(low-1, 0), low, high, high + 1} {
			c := chain.Reference()
			must(t, json.Unmarshal(fmt.Appendf(nil, `{%q: %d}`, key, value), &c))
			err := c.Validate()
			if refused := err != nil && strings.HasPrefix(err.Error(), key+" is "); refused != (value < low || value > high) {
				t.Errorf("%s = %d: %v", key, value, err)
			}
		}
	}
	c := chain.Reference()
	c.BlockTime = chain.Duration(time.Millisecond)
	must(t, c.Validate())
	if c.BlockTime--; c.Validate() == nil {
		t.Error("a block time under a millisecond was taken")
	}
	c = chain.Reference()
	if c.Window = 100; !errors.Is(c.Validate(), chain.ErrUnsafe) {
		t.Errorf("a window far too short: %v", c.Validate())
	}
}

// journal/stealing-splits.md tells how a lie won under constants like the last of these.
func TestConstantsThatOneValidatorCouldNotDefendAreRefused(t *testing.T) {
	for _, row := range []struct {
		seats, quota, lane uint64
		refusedFor         string
	}{
		{200, 128, 32768, "claim_quota"},
		{1024, 16, 4096, ""},
		{3277, 5, 4096, "claim_quota"},
		{256, 16, 32768, ""},
		{241, 17, 4097, "lane_moves"},
		{1024, 16, 32768, "lane_moves"},
	} {
		c := chain.Reference()
		c.Seats, c.ClaimQuota, c.LaneMoves, c.BlockMoves = row.seats, row.quota, row.lane, row.lane+1
		var key string
		if err := c.Validate(); err != nil {
			key, _, _ = strings.Cut(err.Error(), " ")
		}
		if key != row.refusedFor {
			t.Errorf("%+v: %v", row, c.Validate())
		}
	}
}

func TestAnEpochAdmitsWhatItsTightestLimitAllows(t *testing.T) {
	for name, want := range map[string]struct {
		traceBits                int
		epochBlocks              uint64
		steps, messages, reserve uint64
	}{
		"its blocks":     {32, 1000, 63<<26 - 256, 1000 * 2048, 512 * 128},
		"the inbox":      {32, 1800, 63<<26 - 256, chain.MaxEpochMessages, 512 * 128},
		"a small trace":  {24, 1800, 63<<18 - 256, 129022, 35 * 128},
		"one long block": {16, 1, 63<<10 - 256, 502, 251 * 128},
	} {
		c := chain.Reference()
		c.TraceBits, c.EpochBlocks = want.traceBits, want.epochBlocks
		if c.EpochSteps() != want.steps || c.EpochMessages() != want.messages || c.BlockReserve() != want.reserve {
			t.Errorf("%s: %d steps, %d messages, and %d steps in reserve", name, c.EpochSteps(), c.EpochMessages(), c.BlockReserve())
		}
	}
}

func TestAnEpochsStepsAreReleasedInProportionToItsBlocks(t *testing.T) {
	c := chain.Reference()
	for blocks, want := range map[uint64]uint64{0: 0, 900: c.EpochSteps() / 2, 1800: c.EpochSteps()} {
		if got := c.ReleasedSteps(blocks); got != want {
			t.Errorf("after %d blocks, %d steps are released", blocks, got)
		}
	}
}

func TestAnEpochIsNearlyFullOnceAWholeBlockWouldNotFit(t *testing.T) {
	if c := chain.Reference(); c.NearlyFull(1<<21-2048) || !c.NearlyFull(1<<21-2047) {
		t.Fatal("it is nearly full elsewhere")
	}
}

func TestPlacesAreKeptForTheReservedWithdrawalsInAtMostHalfOfTheInbox(t *testing.T) {
	for epochBlocks, want := range map[uint64]uint64{1800: 512, 4096: 256} {
		c := chain.Reference()
		c.EpochBlocks = epochBlocks
		if got := c.PlacesReserve(); got != want {
			t.Errorf("with %d blocks in an epoch, each keeps %d places", epochBlocks, got)
		}
	}
}

func TestALaneIsFullAtItsLastMove(t *testing.T) {
	if c := chain.Reference(); c.LaneFull(1535, 0) || !c.LaneFull(1536, 0) || !c.LaneFull(1537, 0) {
		t.Fatal("the lane fills elsewhere")
	}
}

func TestADurationWithoutAUnitIsInSeconds(t *testing.T) {
	for text, want := range map[string]string{"2": "2s", "0.25": "250ms", "100ms": "100ms"} {
		var d chain.Duration
		must(t, d.UnmarshalText([]byte(text)))
		if got, _ := d.MarshalText(); string(got) != want {
			t.Errorf("%s was read as %s", text, got)
		}
	}
	if new(chain.Duration).UnmarshalText([]byte("soon")) == nil {
		t.Error("a word was read as a duration")
	}
}

func TestFillingTheTableOfAccountsCostsAHundredMillionDollars(t *testing.T) {
	c := chain.Reference()
	for accounts, want := range map[int]uint64{0: 1_00, 4_999_999: 1_00, 5_000_573: 1_00, 5_000_574: 1_01, 6_694_303: 30_50, 1<<23 - 2: 59_99, 1<<23 - 1: 60_00} {
		if got := c.AccountPrice(accounts); got != want {
			t.Errorf("with %d accounts the next costs %d, want %d", accounts, got, want)
		}
	}
	// With so high a fee, one place in the table is worth some cents.
	dear := chain.Constants{AccountFee: 1 << 32}
	if dear.AccountPrice(4_999_999) != 1<<32 || dear.AccountPrice(1<<23) != 60<<32 {
		t.Error("the price rises before the five millionth account, or after the last")
	}
	var total uint64
	for accounts := 3_000_000; accounts < 1<<23; accounts++ {
		total += c.AccountPrice(accounts)
	}
	if total/1e8 != 105 {
		t.Errorf("filling the table costs %d cents", total)
	}
}
