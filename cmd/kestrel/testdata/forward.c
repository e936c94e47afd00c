// An application for tests. It pays the call's second word, from the payer, to the account whose index is the first.

#include "kestrel.h"

static enum status on_call(const struct call *call)
{
	enum status status = kestrel_take(call->asset, call->payer, call->words[1]);
	if (status != ACCEPTED)
		return status;
	return kestrel_pay(call->asset, call->words[0], call->words[1]);
}
