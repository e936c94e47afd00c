// An application for the outside check, in two versions. A call adds its seed to the word of scratch that its
// argument names, so its result shows whatever an earlier guest left there. judge_episodes.py does the same sum.

#include "kestrel.h"

static enum status on_call(const struct call *call)
{
	answer(scratch[call->argument % SCRATCH_WORDS] += call->seed);
	return answer(VERSION);
}
