// An application that never ends, so every call to it runs out of fuel. First it takes all that it may, which is undone.

#include "kestrel.h"

static enum status on_call(const struct call *call)
{
	debit(call->from, call->limit);
	for (;;)
		__asm__ volatile("");
	return ACCEPTED;
}
