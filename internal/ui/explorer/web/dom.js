// Building elements, and putting numbers into words. Whatever is shown becomes
// a text node: no string is ever read as markup.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== false && value != null) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter(Boolean));
  return element;
}

function maker(create) {
  return (selector, ...children) => {
    const [tag, ...classes] = selector.split('.');
    const attributes = children[0]?.constructor === Object ? children.shift() : {};
    return fill(create(tag), { class: classes.join(' ') || null, ...attributes }, children);
  };
}

// h('p.note', {title: '...'}, 'text', child) makes an element, and svg one of a drawing.
export const h = maker(tag => document.createElement(tag));
export const svg = maker(tag => document.createElementNS('http://www.w3.org/2000/svg', tag));

// show makes an element hold the given children. It touches only what differs,
// so that a selection, the focus and a dragged slider survive each refresh.
export function show(element, ...children) {
  patchChildren(element, h('div', ...children));
}

function patchChildren(old, fresh) {
  const wanted = [...fresh.childNodes];
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
  wanted.forEach((node, i) => {
    const there = old.childNodes[i];
    if (!there) old.append(node);
    else if (there.nodeName !== node.nodeName) there.replaceWith(node);
    else if (node.nodeType !== Node.TEXT_NODE) patch(there, node);
    else if (there.data !== node.data) there.data = node.data;
  });
}

function patch(old, fresh) {
  for (const name of old.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) {
    if (old.getAttribute(name) === value) continue;
    old.setAttribute(name, value);
    if (name === 'value') old.value = value;
  }
  patchChildren(old, fresh);
}

export const number = n => BigInt(n).toLocaleString('en-US');
export const count = (n, noun, plural = noun + 's') => `${number(n)} ${Number(n) === 1 ? noun : plural}`;
export const capital = text => text.charAt(0).toUpperCase() + text.slice(1);

// span says how long some blocks take, such as "about 4 minutes".
export function span(blocks, status) {
  const seconds = Math.max(1, Math.round(blocks * status.constants.block_time_ns / 1e9));
  if (seconds < 100) return `about ${count(seconds, 'second')}`;
  if (seconds < 100 * 60) return `about ${count(Math.round(seconds / 60), 'minute')}`;
  return `about ${count(Math.round(seconds / 3600), 'hour')}`;
}

// clock is a time of day, with its date unless that is today.
export function clock(text) {
  const time = new Date(text);
  const today = time.toDateString() === new Date().toDateString();
  return time.toLocaleString([], { dateStyle: today ? undefined : 'medium', timeStyle: 'medium' });
}

export const findLink = address => h('a.hex', { href: `#/find/${encodeURIComponent(address)}`, title: address }, `${address.slice(0, 10)}…${address.slice(-6)}`);
export const lead = (headline, story) => h('section.lead', h('h1', headline), story && h('p', story));
export const card = (title, ...children) => h('section.card', h('h2', title), ...children);
export const tag = (tone, word) => h(`span.tag.${tone}`, word);
export const facts = pairs => h('dl', pairs.filter(Boolean).map(([name, value]) => h('div', h('dt', name), h('dd', value))));
export const meter = (tone, value, max, label) => h(`progress.${tone}`, { value, max, 'aria-label': label });
