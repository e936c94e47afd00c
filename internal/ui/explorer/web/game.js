// An epoch's game. drawings.js has its pictures.

import { card, count, findLink, h, lead, meter, number, tag } from './dom.js';
import { bisection, blockChart, tree } from './drawings.js';
import { epochStanding, IN_DOUBT, watcherCard } from './home.js';

const TONES = { confirmed: 'good', standing: 'live', lost: 'plain', refuted: 'bad' };
const FIRST_CLAIMS = 5;

let finished; // the last game that was seen decided, which only a restore can change

export async function epochPage({ ask, overview, alarms, argument: epoch, choices, width }) {
  if (!overview.status) finished = undefined; // The ledger may come back from old disks, in the same era.
  const key = `${overview.status?.chain} ${overview.status?.era} ${epoch}`;
  const game = finished?.key === key ? finished.game : await ask('game', { epoch }).catch(error => {
    if (error.status !== 404) throw error;
  });
  if (!game) return noGame(epoch, overview);
  if (game.replayed < 1) {
    return [lead(`Epoch ${game.epoch}`, 'Replaying its game from the ledger’s blocks…'), meter('live', game.replayed, 1, 'Replayed so far')];
  }
  if (game.decided && finished?.key !== key) finished = { key, game };

  const focus = focusOf(game, choices);
  const closeup = focus && await closeupOf(ask, game, focus);
  const forecast = overview.epochs.find(({ number }) => Number(number) === game.epoch)?.forecast;
  const inner = width - (width < 600 ? 30 : 42);
  return [
    neighbours(game.epoch),
    lead(game.headline, game.story),
    game.decided && alarms.raised.length > 0 && h('p.notice', IN_DOUBT),
    forecast?.delayed && h('p.notice', forecast.why),
    focus && traceCard(game, focus, inner),
    closeup && h('div.pair', stepCard(game, focus, closeup.step), bisectionCard(game, focus, closeup)),
    h('div.pair', claimsCard(game, Number(choices.get('claims')) || FIRST_CLAIMS, overview.status), blocksCard(game)),
    !game.decided && overview.watcher && watcherCard(overview.watcher),
  ];
}

function noGame(number, { status, epochs }) {
  const open = epochs.find(epoch => epoch.number === number);
  if (!open) return lead('There is no such epoch.', status && `Epoch ${status.open_epoch} is the newest.`);
  return [neighbours(Number(number), true), lead(`Epoch ${number} is open.`,
    `It holds ${count(open.withdrawals, 'withdrawal')} so far. ${epochStanding(open, status)[2]} Then its game begins.`)];
}

function neighbours(epoch, newest) {
  return h('nav', h('a', { href: '#/' }, 'Overview'), h('span.grow'),
    epoch > 1 && h('a', { href: `#/epoch/${epoch - 1}` }, `← Epoch ${epoch - 1}`),
    !newest && h('a', { href: `#/epoch/${epoch + 1}` }, `Epoch ${epoch + 1} →`));
}

// focusOf is the mark nearest to the chosen step, and the depth at which to look at its path.
function focusOf({ marks, trace_bits: bits }, choices) {
  if (!marks.length) return null;
  let index = Math.max(0, marks.findIndex(mark => mark.proved));
  if (choices.has('at')) {
    const distance = mark => Math.abs(middle(mark) - choices.get('at'));
    marks.forEach((mark, i) => { if (distance(mark) < distance(marks[index])) index = i; });
  }
  const mark = marks[index], deepest = bits - Math.max(mark.height, 1);
  const wanted = choices.has('depth') ? Math.floor(choices.get('depth')) || 0 : firstFork(marks, bits);
  const depth = Math.max(0, Math.min(wanted, deepest)), height = bits - depth;
  return { index, mark, depth, deepest, height, start: mark.start - mark.start % 2 ** height };
}

// firstFork is the depth at which the marks' paths first part. An epoch often
// fills little of its trace, and its lies would otherwise share one pixel.
function firstFork(marks, bits) {
  if (marks.length < 2) return 0;
  const height = Math.max(marks[0].height, 32 - Math.clz32(marks[0].start ^ marks.at(-1).start));
  return bits - height;
}

const middle = mark => mark.start + (2 ** mark.height - 1) / 2;

async function closeupOf(ask, game, { mark, height }) {
  const key = `${mark.start} ${height}`;
  if (game.closeup?.key === key) return game.closeup;
  const closeup = await ask('closeup', { epoch: game.epoch, at: mark.start, height }).catch(() => null);
  if (!closeup || closeup.replaying) return null; // the rest of the page can do without it
  return game.closeup = { ...closeup, key };
}

function traceCard(game, focus, width) {
  const proved = game.marks.filter(mark => mark.proved).length, open = game.marks.length - proved;
  return card('Where the lies are',
    h('p.note', `The line is ${focus.depth ? `${number(2 ** focus.height)} of ` : ''}the epoch’s ${count(2 ** game.trace_bits, 'step')}. ` +
      'At each dashed line rivals must split what they disagree on, and between the lines the ledger halves it for them, down to one step. ' +
      `That has taken ${count(game.splits, 'split')} and ${count(game.bisections, 'bisection')}, in which ${count(game.merges, 'half', 'halves')} merged. ` +
      'Choose a place to look closer.'),
    tree(game, focus, width),
    h('label.pager', h('span.note', 'Whole epoch'),
      h('input', { type: 'range', name: 'depth', min: 0, max: focus.deepest, value: focus.depth, 'aria-label': 'Zoom' }), h('span.note', 'One place')),
    h('p.legend',
      h('span.key.bad', `${count(proved, 'lie')} proved`),
      open > 0 && h('span.key.warn', `${count(open, 'disagreement')} ${game.decided ? 'never played out' : 'still being narrowed'}`),
      h('span.key.live', 'the chosen one')));
}

const stretch = (start, height) => height ? `steps ${number(start)} to ${number(start + 2 ** height - 1)}` : `step ${number(start)}`;

// moveOver is the move that publishes the halves of a node of this height: its name, and how many parts it gives.
function moveOver({ move_heights: heights }, height) {
  const i = heights.findLastIndex(from => from >= height);
  return { name: i ? `split ${i} of ${heights.length - 2}` : 'claim', parts: 2 ** (heights[i] - heights[i + 1]) };
}

function stepCard(game, { index, mark }, step) {
  const { marks, decided } = game;
  const button = (label, i) => h('button.quiet', marks[i] ? { 'data-choose': `at=${middle(marks[i])}` } : { disabled: '' }, label);
  const pager = h('div.pager', button('← Earlier', index - 1), h('span.note', `${number(index + 1)} of ${number(marks.length)}`), button('Later →', index + 1));
  if (!mark.proved || !step) {
    return card('A disagreement', h('p', `Rivals disagree about ${stretch(mark.start, mark.height)}. `,
      decided ? 'The game was decided without going further.'
        : mark.height ? `The next move splits that into ${count(moveOver(game, mark.height).parts, 'part')}.` : 'The next move proves what it did.'), pager);
  }
  return card(`A lie at step ${number(step.at)}`,
    h('p.note', step.instruction ? `The ledger ran this one instruction, at ${step.pc}:` : 'This step seals a frame, and the ledger hashed the machine itself.'),
    step.instruction && h('p.instruction', step.instruction),
    step.said.map(said => h('div.verdict.bad', h('span', 'The liar said'), contrast(said, step.did))),
    h('div.verdict.good', h('span', 'It really did'), contrast(step.did, step.said[0])),
    pager);
}

// contrast marks the words of one text that the other lacks.
function contrast(text, other) {
  const words = t => t.replaceAll(' = ', '\u00a0=\u00a0').split(/([\s,]+)/), theirs = words(other);
  return h('code', words(text).map(word => theirs.includes(word) ? word : h('mark', word)));
}

function bisectionCard(game, { depth }, closeup) {
  const hidden = closeup.all - closeup.rivals.length, move = moveOver(game, closeup.height);
  return card(`Bisection ${depth + 1} of ${game.trace_bits}`,
    h('p.note', `${count(closeup.all, 'rival')} for ${stretch(closeup.start, closeup.height)}${hidden ? `, of which ${closeup.rivals.length} are shown` : ''}. ` +
      `The ledger takes each one’s halves from the ${count(move.parts, 'part')} that are published in its ${move.name}. ` +
      'A rival is what one or more claims say of these steps, so it has a letter of its own. Equal halves merge into one node, which is answered once.'),
    bisection(closeup));
}

function claimsCard({ claims, window }, shown, status) {
  const rest = claims.slice(shown), refuted = rest.filter(c => c.verdict === 'refuted').length;
  return card('Timers',
    h('p.note', `A claim’s timer stops while it has a rival to answer. It wins at ${number(window)}, or when entry has closed and all the others are refuted.`,
      status?.constants.close_blocks > 0 && ' It wins at once if every seat that is awake signs it.'),
    h('ul.claims', claims.slice(0, shown).map(c => h('li',
      h('div.row', h('b', { title: c.span }, `Claim ${number(c.number)}`), h('span.grow', 'by ', findLink(c.claimant)),
        h('span.note', `${number(c.total)} of ${number(window)}`), tag(TONES[c.verdict], c.verdict)),
      meter(TONES[c.verdict], c.total, window, `Timer of claim ${c.number}`)))),
    rest.length > 0 && h('div.pager',
      h('span.note', `${number(rest.length)} more, none above ${count(Math.max(...rest.map(c => c.total)), 'tick')}; ${number(refuted)} refuted.`),
      h('button.quiet', { 'data-choose': `claims=${shown * 5}` }, 'Show more')));
}

function blocksCard(game) {
  return card('Blocks',
    h('p.note', 'A block that may have left a move out is no tick, and stops every clock. Either its game lane was full, or the replicas could not be sure that they heard every validator. ',
      game.full_blocks ? `That has cost ${count(game.full_blocks, 'block')}.` : 'There has been none.'),
    blockChart(game),
    h('p.legend', h('span.key.live', 'game moves'), h('span.key.warn', 'no tick'), h('span.key.plain', 'users’ moves')));
}
