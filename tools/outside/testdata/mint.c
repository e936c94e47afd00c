// A faulty application for the outside check. A call makes money, so the escrow falls short.

#include "kestrel.h"

static enum status on_call(const struct call *call)
{
	return credit(call->from, call->argument);
}
