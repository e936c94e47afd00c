// The assets that the council has listed, and one of them.

import { capital, card, facts, findLink, h, lead, number, tag } from './dom.js';
import { amountIn } from './money.js';

function minting(a) {
  if (a.alarm) return tag('bad', 'alarm');
  if (!a.issuer) return tag('plain', 'no issuer');
  return a.minting ? tag('good', 'may mint') : tag('warn', a.mints_from > 0 ? `may mint from block ${number(a.mints_from)}` : 'minting stopped');
}

export async function assetsPage({ ask }) {
  const { assets } = await ask('assets');
  return [
    lead('Assets', 'Each has an escrow of its own. An asset is worth what its issuer’s word is, and fees are always dollars.'),
    card('In the order of their listing', h('ul.rows', assets.map(a => h('li', h('a.row', { href: `#/find/${a.denomination.symbol}` },
      h('b', a.denomination.symbol), h('span.grow', `${amountIn(a.denomination, a.escrow)} in escrow`), minting(a)))))),
  ];
}

export function assetCards(a) {
  const { id, symbol, decimals } = a.denomination, sum = units => amountIn(a.denomination, units);
  return [
    lead(id ? `${symbol} is a listed asset.` : 'Dollars pay every fee.', a.alarm && `${capital(a.alarm)}. Do not deposit it.`),
    card(symbol, facts([
      ['Supply', sum(a.supply)],
      ['In escrow', sum(a.escrow)],
      a.debts > 0 && ['Owed, and not paid', sum(a.debts)],
      ['Decimals', number(decimals)],
      a.issuer && ['Issuer', findLink(a.issuer)],
      ['Minting', minting(a)],
      ['Listed', a.listed > 0 ? `in block ${number(a.listed)}` : 'at genesis'],
      ['Its number, for applications', number(a.number)],
    ]), id && h('p.note', 'Its id is ', h('span.hex', id), '. ', h('a', { href: `wallet?asset=${symbol}` }, 'Open it in the wallet'), '.')),
  ];
}
