// Nodes that are stood in for by functions.

import { readFileSync } from 'node:fs';

import { create, fromBinary, toBinary } from '@bufbuild/protobuf';
import { Client, Ledger, Provider, Watcher } from '@kestrel-bridge/client';

export const chain = 'ab'.repeat(32);
export const constants = { blockTimeNs: 10_000_000n, blockMoves: 1000n, moveLifetime: 100n, moveFee: 1n };

/** Reads a table of cases that the Go client must pass too. */
export const table = (path) => JSON.parse(readFileSync(new URL(`../../${path}`, import.meta.url), 'utf8'));

export const failure = (code, status, details) => Response.json({ code, message: code, details }, { status });

/** Returns a fetch that gives each request to the function named after its method. That returns the answer's fields, or a Response. */
export function nodes(methods) {
  methods = { Status: () => ({ chain, head: chain, constants }), Replica: () => ({ serving: true, blockTimeMs: 10n }), ...methods };
  let height = 0n; // An answer that names none has the last one's.
  return async (url, init) => {
    const [service, name] = url.split('/').slice(-2);
    const { input, output, methodKind } = [Ledger, Watcher, Provider]
      .find((s) => s.typeName === service)
      .methods.find((m) => m.name === name);
    if (init.body.length > 96 << 10) return failure('resource_exhausted', 429);
    const answer = await methods[name]?.(fromBinary(input, init.body.subarray(methodKind === 'unary' ? 0 : 5)), Number(new URL(url).port));
    if (answer instanceof Response) return answer;
    height = answer?.height ?? height;
    return new Response(toBinary(output, create(output, { ...answer, height })), { headers: { 'content-type': 'application/proto' } });
  };
}

export const clientOf = (methods, options) => new Client({ replicas: ['127.0.0.1:1'], inOrder: true, fetch: nodes(methods), ...options });

/** A call that would go on for ever fails its test with this. */
export const patience = () => ({ signal: AbortSignal.timeout(20_000) });
