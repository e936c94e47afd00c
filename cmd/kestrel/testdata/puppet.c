// An application that does what each call's data says, in rows of three words. puppetmodel_test.go says the same in Go.

#include "kestrel.h"

enum { TAKE, PAY, STORE, EMIT, REJECT, FAULT, LOOP, SPRAWL };

static enum status on_call(const struct call *call)
{
	uint64_t statuses = 0;
	for (const uint64_t *row = call->words; row < call->words + call->length / 8; row += 3) {
		uint64_t a = row[1], b = row[2];
		switch (row[0]) {
		case TAKE:
			statuses = statuses << 4 | debit(a, b);
			break;
		case PAY:
			statuses = statuses << 4 | credit(a, b);
			break;
		case STORE:
			scratch[a] += b;
			break;
		case EMIT:
			kestrel_emit(call->from, call->height, kestrel_balance(a), b);
			break;
		case REJECT:
			return reject("no");
		case FAULT:
			return *(volatile uint64_t *)a;
		case LOOP:
			for (;;)
				;
		case SPRAWL:
			for (uint64_t far = 1024; far < SCRATCH_WORDS; far += 1024)
				scratch[far] = 1;
		}
	}
	answer(statuses);
	return answer(kestrel_holds());
}
