// An application for the outside check. Each call folds its number into a tally, so every result
// depends on all the calls before it, and on their order. judge_upkeep.py does the same sum.

#include "kestrel.h"

static enum status on_call(const struct call *call)
{
	if (call->words[0] % 4 == 0)
		return reject("no multiples of 4");
	return answer(scratch[0] = 31 * scratch[0] + call->words[0]);
}
