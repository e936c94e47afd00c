// Finding the page's fixed elements, and telling the user of failures.

import { h, show } from './dom.js';
import { sentence } from './words.js';

/** A button that signs rests this long, so that the second half of a double click cannot press it. */
export const DOUBLE_CLICK_MS = 600;

export const element = <T extends HTMLElement = HTMLElement>(id: string) => document.getElementById(id) as T;

/** Handles an event, and shows any failure in the element named `complaints`. */
export function on(id: string, type: string, complaints: string, handle: (event: Event) => unknown) {
  element(id).addEventListener(type, async (event) => {
    if (type === 'submit') event.preventDefault();
    show(element(complaints));
    try {
      await handle(event);
    } catch (error) {
      show(element(complaints), h('p.alert.bad', sentence(error)));
    }
  });
}

/** Has a loop of `repeat` go round at once. */
export interface Bell {
  ring?: () => void;
}

let reloading = false;

/** Reloads the page once, however often it is called. Each further request would begin the load again. */
export function reload() {
  if (reloading) return;
  reloading = true;
  location.reload();
}

/** Has the browser ask before the user leaves a page that is `busy`. It never asks about the page's own reload. */
export function askBeforeLeaving(busy: () => boolean) {
  addEventListener('beforeunload', (event) => busy() && !reloading && event.preventDefault());
}

/** Calls `work` again and again, with a rest after each call. A hidden tab asks seldom. A `bell` that rings ends the rest, or spares the next. */
export async function repeat(restMs: () => number, work: () => Promise<unknown>, bell: Bell = {}) {
  for (;;) {
    let rung = false;
    bell.ring = () => (rung = true);
    await work();
    if (rung) continue;
    await new Promise<void>((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        document.removeEventListener('visibilitychange', wake);
        resolve();
      };
      const timer = setTimeout(wake, document.hidden ? 5000 : restMs());
      document.addEventListener('visibilitychange', wake);
      bell.ring = wake;
    });
  }
}
