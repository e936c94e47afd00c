// Keeping a secret key that is pasted in place of an id from the node, and from the browser's own history.

import { h, lead } from './dom.js';
import { addressAsKey, keyWarning, mayBeKey, reveals, storedSecret } from './secrets.js';

const harmless = new Set(); // the ids that are no account's key, or that the user has called public
let typed = ''; // It gets into the page's address only once it has been checked.

const idIn = text => text.trim().toLowerCase().replace(/^0x/, '');
const findPath = text => `#/find/${encodeURIComponent(text)}`;

// withhold gives what to show in place of a page whose argument must not be sent, and otherwise nothing.
export async function withhold(text, ask) {
  const id = idIn(text);
  if (!mayBeKey(text) || harmless.has(id)) return undefined;
  if (reveals(text, await storedSecret() ?? '')) return lead('That is your secret key.', 'It was not sent. To find your account, search for its address.');
  const address = addressAsKey(id);
  if (!address) {
    const why = /^[0-9a-f]+$/.test(id) ? `it has ${id.length} digits` : 'it has other characters than 64 hexadecimal digits';
    return lead('Nothing was found.', `That is not the id of a move, since ${why}. It was not sent, since it could be a part of a secret key.`);
  }
  if (!(await ask('search', { q: address })).account) return void harmless.add(id);
  return [
    lead('That may be a secret key, so it was not sent.', keyWarning(address)),
    h('p', h('a', { href: findPath(address) }, 'Show that account'), ' ', h('button', { 'data-public': id }, 'It is a public id')),
  ];
}

export const callPublic = id => harmless.add(id);

// pathOfSearch gives the page for what was typed into the search box.
export function pathOfSearch(text) {
  typed = text;
  return mayBeKey(text) ? '#/check' : findPath(text);
}

export async function checkPage({ ask }) {
  const text = typed, withheld = await withhold(text, ask);
  if (!withheld && text === typed && location.hash === '#/check') location.replace(text ? findPath(text) : '#/');
  return withheld;
}
