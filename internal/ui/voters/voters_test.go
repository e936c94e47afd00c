package voters_test

import (
	"strings"
	"testing"

	"github.com/kestrel-bridge/kestrel/api"
	"github.com/kestrel-bridge/kestrel/internal/ui/voters"
)

func TestSeatsThatCostUsersTimeComeFirst(t *testing.T) {
	seats := []*api.Seat{
		{Key: "a", Tokens: 270, VotedEpoch: 9, OwedTicks: 2, Resigned: true},
		{Key: "b", Tokens: 259, VotedEpoch: 9},
		{Key: "c", SilentTicks: 400, OwedTicks: 30},
		{Key: "d", Tokens: 270, VotedEpoch: 8, OwedTicks: 3},
		{Key: "e", Tokens: 265, VotedEpoch: 7, OwedTicks: 30, SilentTicks: 5},
		{Key: "f", Awaited: true, VotedEpoch: 6, OwedTicks: 30, OwedBlocks: 52, SilentTicks: 900, AbsentTicks: 600},
		{Key: "g", Awaited: true, Joining: true, VotedEpoch: 5, OwedTicks: 20},
	}
	if list := voters.List(seats); list != nil {
		t.Errorf("a chain with no votes has %v", list)
	}
	for _, s := range seats {
		s.FullTokens, s.SafeTokens = 270, 260
	}
	list := voters.List(seats)
	var lines []string
	for _, v := range list {
		lines = append(lines, v.String())
	}
	const want = `f  late       0 of 270 tokens. Withdrawals wait for it. It has owed a vote for 52 blocks. It has voted up to epoch 6. Its bucket has been empty for 600 ticks, which count towards its lapse.
e  late       265 of 270 tokens. Withdrawals wait for it. Its vote has been overdue for 5 ticks. It has voted up to epoch 7.
g  slow       0 of 270 tokens. Withdrawals wait for it. It has owed a vote for 20 ticks. It has voted up to epoch 5.
d  slow       270 of 270 tokens. Withdrawals wait for it. It has owed a vote for 3 ticks. It has voted up to epoch 8.
c  no veto    0 of 270 tokens. Nobody waits for it. No vote of its counts yet.
b  refilling  259 of 270 tokens. It needs 260 tokens to cover its budgets. It has voted up to epoch 9.
a  on time    270 of 270 tokens. It has voted up to epoch 9. It is leaving.`
	if got := strings.Join(lines, "\n"); got != want || len(voters.Troubled(list)) != 6 {
		t.Errorf("%d are troubled, and the list is:\n%s", len(voters.Troubled(list)), got)
	}
}
