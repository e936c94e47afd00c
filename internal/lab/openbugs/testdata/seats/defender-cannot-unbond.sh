#!/bin/bash
# 5302. `kestrel unbond`, with no amount, is refused and told to "leave the amount out" if a stipend is paid while it runs. The control's defender has no stipend.
. "$(dirname "$0")/lib.sh"
must() { "$K" "$@" >>commands.log 2>&1 </dev/null || verdict 2 "failed: $*: $(tail -3 commands.log)"; }
found --set block_time=400ms --set unbond_blocks=5
owner=$("$K" key show cluster/owner1.key | head -1) stipend=0.01; [ "${1:-}" = control ] && stipend=0.00
must amend propose a.json --defenders "$owner" --stipend $stipend --set move_fee=100; must amend sign a.json --key cluster/authority.key; must amend announce a.json --wait
for n in {1..5}; do must transfer "$owner" 0.01 --reference t$n; done
must pay "$("$K" key new other.key | head -1)" 1.00 # Stipends come out of the fees.
# A link with a round trip of 100 ms.
python3 - <<'END' & PID[link]=$!
import asyncio
async def pipe(r, w):
    while data := await r.read(65536): await asyncio.sleep(0.05); w.write(data)
    w.close()
async def serve(r, w): a, b = await asyncio.open_connection('127.0.0.1', 7401); await asyncio.gather(pipe(r, b), pipe(a, w), return_exceptions=True)
async def main(): await (await asyncio.start_server(serve, '127.0.0.1', 7400)).serve_forever()
asyncio.run(main())
END
within 10 ready 7400 || verdict 2 "no link"
refused=0
for n in {1..25}; do # With --print it sends nothing, so each try finds the same seat.
	"$K" unbond --print --replicas 127.0.0.1:7400 --key cluster/owner1.key </dev/null >try.log 2>&1 && continue
	grep -q 'leave the amount out' try.log || verdict 2 "$(cat try.log)"
	refused=$((refused + 1)) said=$(cat try.log)
done
[ $refused = 0 ] && verdict 0 "RIGHT: all 25 tries were signed"
verdict 1 "FAULT: $refused of 25 tries were refused: $said"
