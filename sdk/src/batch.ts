// Fitting a batch of moves into requests.

import { create } from '@bufbuild/protobuf';
import { Code, ConnectError } from '@connectrpc/connect';

import { Pruned } from './failover.js';
import { SubmitResponseSchema, type SubmitResponse } from './schema.js';

/** The most moves in one `submitBatch`, and the most references in one lookup. */
export const MAX_BATCH = 256;
/** The most bytes of envelopes in one request, which is also the most that one envelope may have. */
const MAX_BYTES = 64 << 10;

function split(envelopes: Uint8Array[]): Uint8Array[][] {
  const parts: Uint8Array[][] = [];
  let room = -1;
  for (const envelope of envelopes) {
    if (envelope.length > room) {
      parts.push([]);
      room = MAX_BYTES;
    }
    parts.at(-1)!.push(envelope);
    room -= envelope.length;
  }
  return parts;
}

/** Submits envelopes in as many calls as their size takes, and answers as if that were one. */
export async function submitInParts(
  envelopes: Uint8Array[],
  submit: (part: Uint8Array[], signal: AbortSignal) => Promise<SubmitResponse[]>,
  outer?: AbortSignal,
): Promise<(SubmitResponse | undefined)[]> {
  if (envelopes.length > MAX_BATCH) throw new ConnectError(`a batch has at most ${MAX_BATCH} moves`, Code.InvalidArgument);
  const stop = new AbortController();
  let pruned: Pruned | undefined;
  const answer = async (part: Uint8Array[]) => {
    if (part[0]!.length > MAX_BYTES) return [create(SubmitResponseSchema, { refusal: 'oversized' })];
    try {
      const answers = await submit(part, AbortSignal.any([stop.signal, outer ?? stop.signal]));
      return part.map((_, i) => answers[i]);
    } catch (error) {
      if (!(error instanceof Pruned)) throw error;
      pruned = error;
      return part.map(() => create(SubmitResponseSchema, { pruned: true }));
    }
  };
  const answers = (await Promise.all(split(envelopes).map(answer)).finally(() => stop.abort())).flat();
  if (pruned && answers.every((answer) => answer?.pruned)) throw pruned;
  return answers;
}
