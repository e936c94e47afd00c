// What a payment's name means. The cases in client/testdata/names.json hold this file and the Go client to one meaning.
//
// A name can stand for several references. Earlier releases hashed it as it was spelt, and the kestrel command
// can replace a payment that Kestrel has rejected. Of the moves under all those references, the name means the newest.

import { MAX_BATCH } from './batch.js';
import type { Client } from './client.js';
import type { CallOptions } from './failover.js';
import { Stage, type Move } from './schema.js';
import { hashReference } from './move.js';

/** A name's first try, and its replacements. */
const MAX_TRIES = 4;

const PLAIN = /^(?! )[ \p{L}\p{M}\p{N}\p{P}\p{S}]+(?<! )$/u;
const UNSEEN = /[\p{Default_Ignorable_Code_Point}\u2800\ufffc\ufffd]/u;
/** Go's normaliser may break up such a run, where JavaScript's does not. */
const PILE_OF_MARKS = /[\p{M}\u1160-\u11ff]{21}/u;
/** Neighbouring letters of two alphabets that share the shapes of many. */
const MIXED_WORD =
  /\p{sc=Latin}\p{M}*[\p{sc=Cyrillic}\p{sc=Greek}]|\p{sc=Cyrillic}\p{M}*[\p{sc=Latin}\p{sc=Greek}]|\p{sc=Greek}\p{M}*[\p{sc=Latin}\p{sc=Cyrillic}]/u;

/**
 * Says whether a new payment may have a name. Two such names never differ only by a character that nobody sees, and every client
 * composes them alike. Any other name is still looked up, since an earlier release may have paid under it.
 */
export const isPlainName = (name: string) =>
  PLAIN.test(name) && !UNSEEN.test(name) && !MIXED_WORD.test(name.normalize('NFC')) && !PILE_OF_MARKS.test(name.normalize('NFKD'));

/** Lists a reference and those of its replacements. */
export function triesOf(sender: string, first: string): string[] {
  const tries = [first];
  while (tries.length < MAX_TRIES) tries.push(hashReference(sender, `\0follows ${tries.at(-1)}`));
  return tries;
}

/** Lists the references under which a name may be saved. A new payment takes the first. */
export function referencesOf(sender: string, name: string): string[] {
  const given = hashReference(sender, name);
  const spelt = (form: string) => (name.normalize(form) === name ? given : hashReference(sender, name.normalize(form)));
  return [...new Set([spelt('NFC'), given, spelt('NFD'), ...triesOf(sender, spelt('NFC'))])];
}

const mayBeReplaced = ({ message, withdrawal }: Move) => message && !withdrawal?.sale && withdrawal?.stage !== Stage.PAID;

/** Finds the move that each list of references means, if the ledger has one. */
export async function findPayments(
  ledger: Client['ledger'],
  sender: string,
  lists: string[][],
  options: CallOptions,
): Promise<(Move | undefined)[]> {
  const newest: (Move | undefined)[] = lists.map(() => undefined);
  const wanted = lists.flatMap((references, place) => references.map((reference) => ({ reference, place })));
  while (wanted.length > 0) {
    const asked = wanted.splice(0, MAX_BATCH);
    const { moves, replaced } = await ledger.lookup({ sender, references: asked.map(({ reference }) => reference) }, options);
    for (const { reference, place } of asked) {
      if (replaced?.[reference] && lists[place]!.includes(reference)) wanted.push({ reference: replaced[reference], place });
      const move = moves.find((m) => m.reference === reference);
      if (!move) continue;
      if (move.saved!.height > (newest[place]?.saved!.height ?? 0n)) newest[place] = move;
      // Earlier releases named a replacement after the move that it replaces.
      if (mayBeReplaced(move)) wanted.push({ reference: hashReference(sender, `\0replaces ${move.id}`), place });
    }
  }
  return newest;
}
