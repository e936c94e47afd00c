// An application that sells tickets for $2 each. A call has one word of data: how many the caller wants.
// With no data it only says how many the caller has.

#include "kestrel.h"

enum { PRICE = 200, MOST_AT_ONCE = 10 };

// This lies in scratch, which lasts from call to call, and takes room only where it has been changed.
// `kestrel read --app ID 0` shows how many are sold.
struct shop {
	uint64_t sold;
	uint16_t tickets[MAX_ACCOUNTS];
};

static enum status on_call(const struct call *call)
{
	struct shop *shop = (void *)scratch;
	if (call->length == 0)
		return answer(shop->tickets[call->from]);
	uint64_t wanted = call->words[0];
	if (call->length != 8 || wanted > MOST_AT_ONCE)
		return reject("ask for at most 10 tickets");
	if (shop->tickets[call->from] + wanted > UINT16_MAX)
		return reject("you have too many tickets");

	// This takes money only within the limit that the caller has signed.
	enum status status = debit(call->from, PRICE * wanted);
	if (status != ACCEPTED)
		return status;

	shop->tickets[call->from] += wanted;
	kestrel_emit(call->from, wanted, call->time, 0);
	return answer(shop->sold += wanted);
}
