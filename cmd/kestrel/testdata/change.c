// A money changer for tests. It takes the call's first word from the payer, and pays the second to the payee.

#include "kestrel.h"

static enum status on_call(const struct call *call)
{
	enum status status = kestrel_take(call->asset, call->payer, call->words[0]);
	if (status != ACCEPTED || call->words[1] == 0)
		return status;
	return kestrel_pay(call->payee_asset, call->payee, call->words[1]);
}
