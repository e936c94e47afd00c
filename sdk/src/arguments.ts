// Checking what callers pass. JavaScript has no types, and the encoder would take null, '' or a missing field for 0, which is account 0.

import { create, ScalarType, toBinary, type DescField, type DescMethod } from '@bufbuild/protobuf';
import { Code, ConnectError } from '@connectrpc/connect';

/** The most bytes that a node takes in one request. */
const MAX_REQUEST = 96 << 10;

/** For these fields 0 is something in particular, and not "none". */
const POSITIONS = ['account', 'index', 'offset', 'length', 'epoch', 'number'];

/** The encoder would take null in these for dollars. */
const ASSETS = ['asset', 'payeeAsset'];

const isWhole = (value: unknown) => ['number', 'bigint', 'string'].includes(typeof value) && /^\d+$/.test(String(value));

function checkField({ localName, scalar, oneof }: DescField, request: Record<string, any>) {
  if (oneof && !oneof.fields.some((field) => field.localName === request[oneof.localName]?.case))
    throw new Error(`${oneof.localName} must have a case and a value`);
  const [given, value] = oneof
    ? [request[oneof.localName].case === localName, request[oneof.localName].value]
    : [localName in request, request[localName]];
  if (!given || (value === undefined && !POSITIONS.includes(localName))) return;
  if ((scalar === ScalarType.UINT32 || scalar === ScalarType.UINT64) && !isWhole(value))
    throw new Error(`${localName} must be a whole number`);
  if (ASSETS.includes(localName) && typeof value !== 'string')
    throw new Error(`${localName} must be a symbol or an id; for dollars, leave it out`);
  if (scalar === ScalarType.BOOL && typeof value !== 'boolean') throw new Error(`${localName} must be true or false`);
}

/** Throws for a request that would be misread, or that could never be taken. Its failure would pass for a node's, and be tried for ever. */
export function checkRequest({ input, name }: DescMethod, request: object) {
  let size;
  try {
    if (typeof request !== 'object' || !request || Array.isArray(request)) throw new Error('it must be an object');
    checkKeys('it', request, ['$typeName', '$unknown', ...input.members.map((member) => member.localName)]);
    for (const field of input.fields) checkField(field, request);
    size = toBinary(input, create(input, request as {})).length;
  } catch (cause) {
    throw new TypeError(`the request for ${name} cannot be encoded: ${(cause as Error).message}`, { cause });
  }
  if (size > MAX_REQUEST)
    throw new ConnectError(`the request for ${name} has ${size} bytes, and the most is ${MAX_REQUEST}`, Code.InvalidArgument);
}

/** Throws for a key that is not known. It would otherwise be dropped, and the caller would rely on a reference or a tag that was never sent. */
export function checkKeys(what: string, given: object, known: string[]) {
  const unknown = Object.entries(given).find(([key, value]) => value !== undefined && !known.includes(key));
  if (unknown)
    throw new TypeError(`${what} has no place for ${JSON.stringify(unknown[0])}; it takes ${known.filter((k) => k[0] !== '$').join(', ')}`);
}

/** A program may give one object of these to all its calls. None of them says what a move is, so a call that ignores one loses nothing. */
const SHARED_OPTIONS = ['signal', 'maxTip', 'least', 'leastUnits', 'onBid', 'onChange', 'onError', 'onProgress'];

/** Throws for an unknown option, and for a reference unless the payment is going to have one. */
export function checkOptions(options: object, named = false) {
  checkKeys('the options object', options, named ? [...SHARED_OPTIONS, 'reference'] : SHARED_OPTIONS);
}

/** Throws unless each value is left out, or is a bigint without a sign. A limit such as NaN would otherwise be no limit. */
export function checkBigints(values: Record<string, unknown>) {
  for (const [name, value] of Object.entries(values)) {
    if (value !== undefined && !(typeof value === 'bigint' && value >= 0n)) throw new TypeError(`${name} must be a bigint, from 0n up`);
  }
}
