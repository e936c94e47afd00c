// An application for the outside check. It keeps its callers' money, and on request tries to take what is not its own.
// A call's argument has the deed in its low byte, another account above that, and an amount in its high half.

#include "kestrel.h"

enum deed { PUT, TAKE, GIVE, TAKE_TWICE, OVERREACH, ROB, MINT, FORGE, SPIN, REGRET };

static volatile uint64_t *const kernels_balances = (void *)0x02000000;

static enum status on_call(const struct call *call)
{
	uint32_t other = (uint32_t)call->argument >> 8;
	uint64_t amount = call->argument >> 32;
	enum deed deed = call->argument & 255;
	volatile uint64_t *kept = &scratch[call->from];

	if (deed == TAKE) {
		if (amount > *kept)
			return reject("too little is kept");
		*kept -= amount;
		credit(call->from, amount);
		return answer(*kept);
	}
	enum status status = debit(call->from, amount);
	if (status != ACCEPTED)
		return status;
	if (deed == GIVE) {
		credit(other, amount);
		return answer(*kept);
	}
	*kept += amount;

	// The first two go on as if nothing had been refused. The others must be undone whole.
	if (deed == TAKE_TWICE)
		debit(call->from, amount);
	if (deed == ROB)
		debit(other, amount);
	if (deed == OVERREACH)
		return debit(call->from, call->limit);
	if (deed == MINT)
		return credit(other, kestrel_holds() + 1);
	if (deed == FORGE)
		kernels_balances[other] = amount;
	while (deed == SPIN)
		(void)*kept;
	if (deed == REGRET) {
		credit(other, amount);
		return reject("it has changed its mind");
	}
	return answer(*kept);
}
