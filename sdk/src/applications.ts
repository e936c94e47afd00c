// The kernel's applications: deploying, trying, calling and reading one, and listing its events. client/try.go is the original.

import { equals } from '@bufbuild/protobuf';
import { Code, ConnectError, type Client as Rpc } from '@connectrpc/connect';
import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';

import { checkKeys, checkRequest } from './arguments.js';
import { plainKind } from './asset.js';
import type { Client, Saved, SendOptions } from './client.js';
import { pause, Pruned, Restored, type CallOptions } from './failover.js';
import { agreedVerdict, DISAGREE, NoVerdict } from './feed.js';
import { followPages, type FollowOptions } from './follow.js';
import type { Constants, FeedResponse, MessageID, Move as SavedMove, VerdictResponse } from './schema.js';
import { CallReportSchema, Watcher, type CallReport, type ReadResponse, type TryResponse } from './gen/watcher_pb.js';
import { askAbout, explainUndone } from './history.js';
import { roomPrice } from './kernel.js';
import type { Signer } from './key.js';
import { APP_CALL_FIELDS, type Move } from './move.js';
import { checkNoSecret } from './secrets.js';

export type AppCall = Extract<Move, { kind: 'call'; app: string }>;

/** A call whose `allowance` and `cells` may be left to a dry run. */
export type PlannedCall = Omit<AppCall, 'kind' | 'allowance'> & { kind?: 'call'; allowance?: bigint };

/** What a call did, as every watcher tells it. */
export interface Outcome {
  verdict: VerdictResponse;
  /** A call that was rejected may have these too, as a text that says why. */
  result: Uint8Array;
  /** Its fuel, its events, and any fault. */
  report: CallReport;
}

const UNIT_FUEL = 1n << 14n;
const BASIC_ALLOWANCE = 128n;
/** It pays for a store to one more cell of storage, and for some instructions around it. */
const LEAST_MARGIN = 2048n;
/** For a call of which no trial says more. */
const USUAL_ALLOWANCE = 2n * UNIT_FUEL;
// A watcher may lie, and an application may be greedy. So a dry run alone can make a call cost only so much.
const MOST_ESTIMATED_ALLOWANCE = 64n * UNIT_FUEL;
const MOST_ESTIMATED_ROOM_FEE = 1_00n;
/** A long dry run may wait for its turn. */
const PATIENCE_MS = 15_000;
const ASK_AGAIN_MS = 100;
const MOST_ASK_AGAIN_MS = 1000;
const NO_WATCHER = 'only a watcher knows that, and none is named';

const min = (a: bigint, b: bigint) => (a < b ? a : b);

/** Gives a call's `data` for some numbers of 8 bytes, which an application reads as `call->words`. */
export function dataOf(...words: bigint[]): string {
  if (words.some((word) => typeof word !== 'bigint' || BigInt.asUintN(64, word) !== word))
    throw new RangeError('each word must be a bigint from 0n to 2n ** 64n - 1n');
  const bytes = new DataView(new ArrayBuffer(8 * words.length));
  words.forEach((word, i) => bytes.setBigUint64(8 * i, word, true));
  return bytesToHex(new Uint8Array(bytes.buffer));
}

/** Reads a result or some storage as numbers of 8 bytes. A last one that is short is padded with zeros. */
export function wordsOf(bytes: Uint8Array): bigint[] {
  const padded = new Uint8Array(8 * Math.ceil(bytes.length / 8));
  padded.set(bytes);
  return Array.from({ length: padded.length / 8 }, (_, i) => new DataView(padded.buffer).getBigUint64(8 * i, true));
}

/** An allowance for a call that has been tried. Other calls may come first, so it adds a quarter, or 2,048 if that is more. */
export function allowanceAfter(trial: TryResponse, { blockSteps }: Constants): bigint {
  if (trial.rejection === 'out_of_fuel') return min(USUAL_ALLOWANCE, blockSteps); // No allowance is enough, so a high one would be wasted.
  const needed = min(trial.allowance, blockSteps) + BASIC_ALLOWANCE;
  return min(needed + (needed / 4n > LEAST_MARGIN ? needed / 4n : LEAST_MARGIN), blockSteps);
}

/** It is `client.apps`. */
export class Applications {
  constructor(
    private readonly client: Client,
    private readonly watchers: Rpc<typeof Watcher>[],
    private readonly chainId: (options: CallOptions) => Promise<string>,
  ) {}

  /** Deploys what `kestrel app build` wrote, once for each reference, with room for so many `cells` of storage. It returns the application's id. */
  async deploy(
    signer: Signer,
    reference: string,
    image: Uint8Array,
    { cells = 256n, maxRoomFee, ...options }: SendOptions & { cells?: bigint; maxRoomFee?: bigint } = {},
  ): Promise<string> {
    return (await this.client.sendOnce(signer, reference, { kind: 'deploy', image: bytesToHex(image), cells, maxRoomFee }, options)).id;
  }

  /** Makes a call once for each reference, and waits for what it did. A call that was rejected does not throw: look at the verdict. */
  async call(signer: Signer, reference: string, call: PlannedCall, options: SendOptions = {}): Promise<Saved & Outcome> {
    if (this.watchers.length === 0) throw new NoVerdict(NO_WATCHER);
    checkNoSecret(signer, call);
    // A dry run of a call that has been made is of a second call, which may cost anything.
    const made = await this.client.findPayment(signer.address, reference, { signal: options.signal });
    const move = made ? withDefaults(call, USUAL_ALLOWANCE) : await this.estimate(signer.address, call, { signal: options.signal });
    const saved = await this.client.sendOnce(signer, reference, move, options);
    return { ...saved, ...(await this.outcome(saved.id, { signal: options.signal })) };
  }

  /** Waits until every watcher has executed a saved call. Unless they all tell the same, it throws a NoVerdict that has the id. */
  async outcome(id: string, { signal }: CallOptions = {}): Promise<Outcome> {
    const unknown = (cause: unknown) => {
      if (cause instanceof Restored || cause instanceof Pruned) throw cause;
      const why = `what the call ${id} did is not known: ${ConnectError.from(cause).rawMessage}`;
      throw Object.assign(new NoVerdict(why, { cause }), { id });
    };
    const { move } = await this.client.ledger.move({ id }, { signal }).catch(unknown);
    if (plainKind(move?.kind) !== 'call' || !move?.app) throw new Error(`no block holds a call to an application with the id ${id}`);
    return this.#outcomeOf(move, signal).catch(unknown);
  }

  async #outcomeOf(move: SavedMove, signal?: AbortSignal): Promise<Outcome> {
    const ask = async (watcher: Rpc<typeof Watcher>) => {
      const result = (place: MessageID) => watcher.result(place, { signal, timeoutMs: PATIENCE_MS });
      for (let wait = ASK_AGAIN_MS; ; await pause(wait, signal), wait = Math.min(2 * wait, MOST_ASK_AGAIN_MS)) {
        const answer = await askAbout(this.client.ledger, move.message!, result, { signal }).catch((error) => {
          if (signal?.aborted || ![Code.Unavailable, Code.DeadlineExceeded].includes(ConnectError.from(error).code)) throw error;
        });
        if (answer) return answer;
      }
    };
    const answers = await Promise.all(this.watchers.map(ask));
    const [first] = answers;
    if (!first?.report) throw new NoVerdict(first ? 'a watcher gives no report of the call' : NO_WATCHER);
    if (
      answers.some(
        (a) => bytesToHex(a.result) !== bytesToHex(first.result) || !a.report || !equals(CallReportSchema, a.report, first.report!),
      )
    )
      throw new NoVerdict(DISAGREE);
    const verdicts = answers.map((a) => a.verdict!);
    return { verdict: agreedVerdict(move.message!, verdicts), result: first.result, report: first.report };
  }

  /**
   * Runs a call on a watcher's copy of the newest state, and changes nothing. With no `limit` it is a read-only call. That is one
   * watcher's word, and the application may act otherwise later, so only the limit protects a caller.
   */
  async dryRun(caller: string, call: PlannedCall, options: CallOptions = {}): Promise<TryResponse> {
    checkKeys('the call', call, ['kind', ...APP_CALL_FIELDS]);
    checkNoSecret(caller, call);
    const { ledger } = this.client;
    const { account } = await ledger.account({ by: { case: 'key', value: caller } }, options);
    // A key that has no account asks as the next to be opened, which has nothing.
    const from = account?.index ?? Number((await ledger.status({}, options)).accounts);
    const { app, limit = 0n, argument = 0n, data = '', allowance = 0n, asset, limitUnits, payee, payeeAsset } = call;
    const request = {
      chain: await this.chainId(options),
      app,
      from,
      limit,
      argument,
      data: hexToBytes(data),
      allowance: Number(allowance),
      asset,
      limitUnits,
      payee,
      payeeAsset,
    };
    checkRequest(Watcher.method.try, request);
    return this.#first((watcher, how) => watcher.try(request, how), options);
  }

  /**
   * Fills in the `allowance` and the `cells` that a call leaves out, from a dry run. It throws rather than go beyond 64 fees of
   * fuel, and pays at most $1 for room. If no watcher can try the call, it gets two fees of fuel.
   */
  async estimate(caller: string, call: PlannedCall, options: CallOptions = {}): Promise<AppCall> {
    if (call.allowance !== undefined && call.cells !== undefined) return withDefaults(call, call.allowance);
    const status = await this.client.ledger.status({}, options);
    const trial = await this.dryRun(caller, call, options).catch((error) => {
      if (options.signal?.aborted || !(error instanceof ConnectError) || [Code.NotFound, Code.InvalidArgument].includes(error.code))
        throw error;
    });
    return afterTrial(call, trial || undefined, status.constants!, status.cellsSold);
  }

  /** Reads up to 4,096 bytes of an application's storage as of the newest block, with the money and the room that it has. That is one watcher's word. */
  async read(app: string, offset: number, length: number, options: CallOptions = {}): Promise<ReadResponse> {
    const request = { chain: await this.chainId(options), app, offset, length };
    checkRequest(Watcher.method.read, request);
    return this.#first((watcher, how) => watcher.read(request, how), options);
  }

  /** Lists a page of the calls in which an application emitted events, on one watcher's word. To go on, pass the answer's `cursor`. */
  async events(
    query: { app: string; cursor?: string; limit?: number; newestFirst?: boolean },
    options: CallOptions = {},
  ): Promise<FeedResponse> {
    checkKeys('the query', query, ['app', 'cursor', 'limit', 'newestFirst']);
    checkRequest(Watcher.method.feed, query);
    await this.chainId(options); // Every request then names it.
    return this.#first((watcher, how) => watcher.feed(query, how), options).catch((error) => Promise.reject(explainUndone(error)));
  }

  /** Is `followFeed` for the pages of `events`. */
  followEvents(query: { app: string; cursor?: string }, options: FollowOptions = {}): AsyncGenerator<FeedResponse, never> {
    checkKeys('the query', query, ['app', 'cursor']);
    if (this.watchers.length === 0) throw new NoVerdict(NO_WATCHER);
    return followPages((cursor, signal) => this.events({ app: query.app, cursor }, { signal }), query.cursor ?? '', options);
  }

  /** Gives the answer of the first watcher that has one. */
  async #first<T>(
    ask: (watcher: Rpc<typeof Watcher>, how: { signal?: AbortSignal; timeoutMs: number }) => Promise<T>,
    { signal }: CallOptions,
  ) {
    let failure: unknown;
    for (const watcher of this.watchers) {
      try {
        return await ask(watcher, { signal, timeoutMs: PATIENCE_MS });
      } catch (error) {
        signal?.throwIfAborted();
        if (!failure || ConnectError.from(error).code !== Code.Unimplemented) failure = error; // A provider's refusal says least.
      }
    }
    throw failure ?? new NoVerdict(NO_WATCHER);
  }
}

const withDefaults = (call: PlannedCall, allowance: bigint): AppCall => ({ ...call, kind: 'call', allowance: call.allowance ?? allowance });

/** Is `estimate`, given the dry run if there was one. */
export function afterTrial(call: PlannedCall, trial: TryResponse | undefined, constants: Constants, cellsSold: bigint): AppCall {
  const move = withDefaults(call, trial ? allowanceAfter(trial, constants) : min(USUAL_ALLOWANCE, constants.blockSteps));
  if (call.allowance === undefined && move.allowance > MOST_ESTIMATED_ALLOWANCE)
    throw new RangeError(`a watcher says that this call needs much fuel; to pay for that, give it an allowance of ${move.allowance}`);
  if (call.cells !== undefined || !trial?.cellsToBuy) return move;
  const price = roomPrice({ ...move, cells: trial.cellsToBuy }, cellsSold);
  return { ...move, cells: trial.cellsToBuy, maxRoomFee: call.maxRoomFee ?? min(price + price / 4n, MOST_ESTIMATED_ROOM_FEE) };
}
