// Whether a restore has undone the block of a receipt. api/lineage.go and receipt/history.go are the originals.

/** A row of blocks that were made with no outage between them. Its times are in Unix milliseconds. */
interface Run {
  first: number;
  last: number;
  began: number;
  ended: number;
  outages: number;
}

/** A bare height has no `time`. `began` is the time at which the block's run began, if that is known. */
interface BlockName {
  height: number;
  time?: number;
  began?: number;
}

export type Standing = 'stands' | 'lost' | 'unknown';
type Statement = Record<string, string>;

/** Is empty for a statement of an earlier release. Its last run has no end. */
function historyOf({ history = '' }: Statement): Run[] {
  const fields = history.split(' ').filter(Boolean);
  return fields.map((field, i) => {
    const [first = 0, last = 0, began = 0, ended = 0, outages = 0] = field.split('-').map(Number);
    return { first, began, outages, ...(i === fields.length - 1 ? { last: Infinity, ended: Infinity } : { last, ended }) };
  });
}

const runAt = (runs: Run[], height: number) => runs.filter((run) => run.first <= height).at(-1) ?? runs[0]!;

/** A record that begins late lacks its first run's start. */
const hasItsStart = (runs: Run[], run: Run) => run.first === 1 || run !== runs[0];

function has(runs: Run[], { height, time, began }: BlockName): Standing {
  if (height === 0) return 'stands';
  if (time === undefined) return runs[0]!.outages === 0 && height <= runs[0]!.last ? 'stands' : 'unknown';
  const run = runAt(runs, height);
  if (height < run.first && time < run.began) return run.outages > 0 ? 'unknown' : 'stands';
  if (height < run.first || height > run.last || time < run.began || time > run.ended) return 'lost';
  return began !== undefined && began !== run.began && hasItsStart(runs, run) ? 'lost' : 'stands';
}

/** A statement of an earlier release has a block's height, and for a move its time to the second. */
function standingOfUnnamed(statement: Statement, now: Run[]): Standing {
  const event = ['refunded', 'paid', 'saved'].find((name) => statement[`${name}_time`]);
  if (!event) {
    const height = statement.expiry ?? statement.closed_height;
    return height === undefined ? 'unknown' : has(now, { height: Number(height) });
  }
  const [height, from] = [Number(statement[`${event}_height`]), Date.parse(statement[`${event}_time`]!)];
  // The block was made at some time in that second, which may also hold the start or the end of its height's run.
  const began = Math.min(Math.max(runAt(now, height).began, from), from + 999);
  const all = [from, began, from + 999].map((time) => has(now, { height, time }));
  return new Set(all).size === 1 ? all[0]! : has(now, { height });
}

/** An era has so many values of `outages`. One that the witnesses called for uses the upper half. */
const outagesInAnEra = 2 ** 14;

/** Is the newest era that began with a restore of which the replicas were told. It outdates every earlier receipt. */
function toldEra(statement: Statement): bigint {
  const runs = historyOf(statement);
  const told = runs.filter((run) => run.outages % outagesInAnEra < outagesInAnEra / 2).at(-1);
  if (told === runs.at(-1)) return BigInt(statement.era ?? 0);
  return BigInt(Math.floor((told?.outages ?? 0) / outagesInAnEra));
}

/** Says whether a restore had outdated a statement, or undone its block, by the time that a recent one was signed. */
export function standingOf(statement: Statement, recent: Statement): Standing {
  const [era, eraNow] = [BigInt(statement.era ?? 0), BigInt(recent.era ?? 0)];
  if (era < toldEra(recent)) return 'lost';
  const [own, now] = [historyOf(statement), historyOf(recent)];
  if (now.length === 0) return 'unknown';
  if (own.length === 0) return standingOfUnnamed(statement, now);
  // The receipt may be the later of the two. Its history then goes on from the other's last run, which has ended since.
  const last = now.at(-1)!;
  if (own.at(-1)!.first > last.first && has(own, { height: last.first, time: last.began }) === 'stands') return 'stands';
  const [height, time] = [Number(statement.block_height), Number(statement.block_time)];
  const run = runAt(own, height);
  const standing = has(now, { height, time, ...(hasItsStart(own, run) && { began: run.began }) });
  // An era alone does not show which of the two is later, since old images bring back an old era.
  const later = own.at(-1)!.began > last.began;
  if (later && era > eraNow) return 'stands';
  // By the clocks, it may be the other whose history has been lost.
  return later && standing === 'lost' && era === eraNow ? 'unknown' : standing;
}
