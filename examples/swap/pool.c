// A constant-product pool of two assets, either of which may be dollars.
//
// A call's first word says what to do. Sums are in each asset's smallest units.
//
//   1 SWAP units least   gives the limit's asset, and pays the other to the payee
//   2 PUT units          puts the limit's asset aside for the caller; the first also names the pair, by its payee
//   3 JOIN least         turns what is aside into at least so many shares, at the pool's price
//   4 LEAVE shares       puts their part of the pool aside
//   5 TAKE               pays the payee all that is aside of its asset
//
// A call can take only one asset, which is why money waits aside. Every division rounds in the pool's favour.

#include "kestrel.h"

enum { SWAP = 1, PUT, JOIN, LEAVE, TAKE };
enum { PROVIDERS = SCRATCH_WORDS / 4 - 1, KEPT_PER_1000 = 997 };
static const uint64_t MOST_SHARES = 1ull << 62;

typedef unsigned __int128 wide; // No asset has over 2^55 units, so this holds each product.

// A provider fills one cell of storage, which PUT makes. So the way out needs no room.
struct provider {
	uint64_t aside[2], shares, unused;
};

static struct pool {
	uint64_t reserve[2], shares;
	uint32_t asset[2]; // They are equal until the pair is named.
	struct provider providers[PROVIDERS];
} *const pool = (void *)scratch;

// side_of refuses any other asset. Anyone's may be the limit's, and must not count as one of the pair.
static int side_of(uint32_t asset)
{
	if (pool->asset[0] == pool->asset[1])
		reject("first put one asset in, with a payee of the other");
	if (asset != pool->asset[0] && asset != pool->asset[1])
		reject("this pool does not deal in that asset");
	return asset == pool->asset[1];
}

static enum status swap(const struct call *call, uint64_t given, uint64_t least)
{
	int in = side_of(call->asset), out = side_of(call->payee_asset);
	if (in == out)
		return reject("name a payee of the other asset");
	if (given == 0 || pool->shares == 0)
		return reject("there is nothing to swap");
	enum status status = kestrel_take(call->asset, call->payer, given);
	if (status != ACCEPTED)
		return status;
	wide kept = (wide)given * KEPT_PER_1000;
	uint64_t got = kept * pool->reserve[out] / ((wide)pool->reserve[in] * 1000 + kept);
	if (got < least || got == 0)
		return reject("the price is too high");
	pool->reserve[in] += given, pool->reserve[out] -= got;
	answer(got);
	return kestrel_pay(call->payee_asset, call->payee, got);
}

static enum status put(const struct call *call, struct provider *p, uint64_t units)
{
	if (pool->asset[0] == pool->asset[1])
		pool->asset[0] = call->asset, pool->asset[1] = call->payee_asset;
	p->aside[side_of(call->asset)] += units;
	return kestrel_take(call->asset, call->payer, units); // If this fails, the whole call is undone.
}

// The first provider sets the price. A later one leaves aside whatever does not match it.
static enum status join(struct provider *p, uint64_t least)
{
	if (p->aside[0] == 0 || p->aside[1] == 0)
		return reject("put both assets in first");
	wide shares = p->aside[0];
	if (pool->shares > 0) {
		wide a = (wide)p->aside[0] * pool->shares / pool->reserve[0], b = (wide)p->aside[1] * pool->shares / pool->reserve[1];
		shares = a < b ? a : b;
	}
	if (shares < least || shares == 0 || shares > MOST_SHARES - pool->shares)
		return reject("that would give too few shares, or too many");
	for (int side = 0; side < 2; side++) {
		uint64_t units = pool->shares == 0 ? p->aside[side] : (shares * pool->reserve[side] + pool->shares - 1) / pool->shares;
		p->aside[side] -= units, pool->reserve[side] += units;
	}
	p->shares += shares, pool->shares += shares;
	return answer(shares);
}

static enum status leave(struct provider *p, uint64_t shares)
{
	if (shares == 0 || shares > p->shares)
		return reject("you have too few shares");
	for (int side = 0; side < 2; side++) {
		uint64_t units = (wide)shares * pool->reserve[side] / pool->shares;
		p->aside[side] += units, pool->reserve[side] -= units;
		answer(units);
	}
	p->shares -= shares, pool->shares -= shares;
	return ACCEPTED;
}

static enum status take(const struct call *call, struct provider *p)
{
	int side = side_of(call->payee_asset);
	uint64_t units = p->aside[side];
	if (units == 0)
		return reject("you have none of that asset aside");
	p->aside[side] = 0;
	answer(units);
	return kestrel_pay(call->payee_asset, call->payee, units);
}

static enum status on_call(const struct call *call)
{
	if (call->words[0] == SWAP)
		return swap(call, call->words[1], call->words[2]);
	if (call->from >= PROVIDERS)
		return reject("this account is too new to provide");
	struct provider *p = &pool->providers[call->from];
	switch (call->words[0]) {
	case PUT:
		return put(call, p, call->words[1]);
	case JOIN:
		return join(p, call->words[1]);
	case LEAVE:
		return leave(p, call->words[1]);
	case TAKE:
		return take(call, p);
	}
	return reject("give 1 to swap, 2 put, 3 join, 4 leave or 5 take");
}
