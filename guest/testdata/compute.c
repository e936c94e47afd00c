// Hashing and sorting on the stack, which is all that the interpreter's loop runs by itself.
#include "kestrel.h"

static enum status on_call(const struct call *call)
{
	uint64_t keys[96], hash = call->argument;
	for (int i = 0; i < 96; i++) {
		for (int round = 0; round < 16; round++)
			hash = (hash ^ hash >> 29) * 0xbf58476d1ce4e5b9 + round;
		int at = i;
		for (; at > 0 && keys[at - 1] > hash; at--)
			keys[at] = keys[at - 1];
		keys[at] = hash;
	}
	return answer(keys[call->argument % 96]);
}
