// The explorer's page. The address after # picks a page, which asks the node
// for what it needs and is drawn afresh each second.

import { gatherAlarms } from './alarms.js';
import { assetsPage } from './assets.js';
import { capital, h, lead, number, show } from './dom.js';
import { epochPage } from './game.js';
import { homePage } from './home.js';
import { findPage } from './find.js';
import { showNotices } from './notices.js';
import { seatsPage } from './seats.js';
import { callPublic, checkPage, pathOfSearch, withhold } from './withhold.js';

const REFRESH_MS = 1000, ALARMS_MS = 2000;
const PAGES = new Map([['epoch', epochPage], ['find', findPage], ['seats', seatsPage], ['assets', assetsPage], ['check', checkPage]]);
const main = document.querySelector('main');

// ask throws an Error whose message is fit to show.
async function ask(what, parameters = {}) {
  const signal = AbortSignal.timeout(10_000);
  const response = await fetch(`explorer/${what}?${new URLSearchParams(parameters)}`, { signal }).catch(() => {
    throw new Error('this node does not answer; any other replica or watcher serves the same page');
  });
  if (response.ok) return response.json();
  throw Object.assign(new Error((await response.text()).trim()), { status: response.status });
}

function route() {
  const [path, query] = location.hash.slice(1).split('?');
  const [, name, argument = ''] = path.split('/');
  const page = PAGES.get(name) ?? homePage;
  return { path, page, argument: new URLSearchParams('q=' + argument).get('q'), choices: new URLSearchParams(query) };
}

let heard; // what the watchers that the node names have said, once they have been asked

// listen has a loop of its own, so that a watcher which hangs does not hold up the page.
async function listen() {
  const nodes = await ask('nodes').catch(() => null);
  if (nodes && (!heard || !document.hidden)) {
    const first = !heard, [watchers, providers] = [nodes.watchers ?? [], nodes.providers ?? []];
    heard = { ...await gatherAlarms(undefined, { chain: nodes.chain, watchers, providers }), asked: watchers.length + providers.length };
    if (first && overview) refresh(true);
  }
  setTimeout(listen, ALARMS_MS);
}

// alarms adds those that came with the overview. It is `watched` once some node vouches.
function alarms() {
  const own = [{ source: 'the ledger', text: overview?.status?.alarm }, { source: 'this watcher', text: overview?.watcher?.alarm }];
  const { raised = [], threats = [], unheard = [], asked = 0 } = heard ?? {};
  return { raised: [...own.filter(alarm => alarm.text), ...raised], threats, unheard, asking: !heard, watched: asked > unheard.length || Boolean(overview?.watcher?.vouches) };
}

function notices(overview, failure) {
  const status = overview?.status, stale = 'What is shown may be out of date.';
  const trouble = overview && !status
    ? `This node cannot reach the ledger. ${stale} While the ledger itself is stalled, every clock stands still and nothing is lost.`
    : failure && `${capital(failure.message)}. ${main.hasChildNodes() ? stale : ''}`;
  showNotices({ status, alarms: alarms(), trouble });
  show(document.querySelector('#pulse'), status && `${status.name} · block ${number(status.height)}`);
}

let latest = 0; // only the last refresh that was begun may draw
let timer, drawnPath, overview;

// refresh draws the page. After a click it makes do with the overview that it has.
async function refresh(clicked) {
  const mine = ++latest;
  clearTimeout(timer);
  const { path, page, argument, choices } = route();
  let content, failure;
  try {
    if (!clicked || !overview) overview = await ask('overview');
    content = await withhold(argument, ask) ?? await page({ ask, overview, alarms: alarms(), argument, choices, width: main.clientWidth });
  } catch (error) {
    failure = error;
  }
  if (mine !== latest) return;
  if (path !== drawnPath) {
    main.replaceChildren();
    scrollTo(0, 0);
  }
  drawnPath = path;
  if (failure?.status === 400) [content, failure] = [lead('There is no such page.', capital(failure.message) + '.')];
  if (content) show(main, content);
  notices(overview, failure);
  if (!document.hidden) timer = setTimeout(refresh, REFRESH_MS);
}

// choose changes what the page looks at, without a step in the browser's history.
function choose(changes) {
  const { path, choices } = route();
  for (const [name, value] of new URLSearchParams(changes)) choices.set(name, value);
  history.replaceState(null, '', `#${path}?${choices}`);
  refresh(true);
}

main.addEventListener('click', event => {
  const target = event.target.closest('[data-choose], [data-steps], [data-public]');
  const { choose: changes, first, steps, public: id } = target?.dataset ?? {};
  if (id) {
    callPublic(id);
    refresh(true);
  }
  if (changes) choose(changes);
  if (steps) {
    const box = target.getBoundingClientRect();
    choose({ at: Number(first) + Math.floor((event.clientX - box.left) / box.width * steps) });
  }
});
main.addEventListener('input', event => choose({ [event.target.name]: event.target.value }));

document.querySelector('#search').addEventListener('submit', event => {
  event.preventDefault();
  const path = pathOfSearch(event.target.elements.q.value.trim());
  if (path === location.hash) refresh(true);
  else location.hash = path;
});
addEventListener('hashchange', () => refresh(true));
document.addEventListener('visibilitychange', () => document.hidden || refresh());
refresh();
listen();
