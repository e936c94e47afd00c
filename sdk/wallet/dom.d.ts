// The page shares the explorer's dom.js, which lies beside the bundle. Whatever it shows becomes a text node.

export function h(selector: string, ...attributesAndChildren: unknown[]): HTMLElement;
export function show(element: Element, ...children: unknown[]): void;
export function number(n: bigint): string;
export function capital(text: string): string;
export function clock(time: number): string;
export function tag(tone: string, word: string): HTMLElement;
export function facts(pairs: unknown[]): HTMLElement;
export function meter(tone: string, value: number, max: number, label: string): HTMLElement;
