// Reading what is typed into both forms.

import { parseAmount, type Client, type Denominated, type Key } from '../src/index.js';
import { addressAsKey, keyWarning, reveals } from './secrets.js';

/** Reads an amount as people type it, and as the page prints it. */
export function typedAmount(text: string, asset?: Denominated): bigint {
  const grouped = /^\$?[1-9]\d{0,2}(,\d{3})+(\.\d+)?$/.test(text);
  const [plain, [, fraction]] = [text.replaceAll(',', ''), text.split('.')];
  const places = asset?.decimals ?? 2;
  if (places === 0 && text.includes(',')) return parseAmount(grouped ? plain : text, asset); // With no fractions, a comma has one meaning.
  if (grouped && fraction && fraction.length < places) throw new Error(`write it without commas, as ${plain}`);
  if (/^\$?\d[\d,]*,\d*$/.test(text))
    throw new Error(
      `a comma can mean two things, so write 1000 for a thousand${asset ? ', and a point before a fraction' : ' dollars, and 10.50 for cents'}`,
    );
  return parseAmount(text.replace(/(?<=^\$?\d+)\.$/, '').replace(/(?<=^\$?)\.(?=\d+$)/, '0.'), asset);
}

/** Watches a field whose text is sent as it is, and may be 64 digits. */
export class PublicField {
  #asked?: { text: string; warning?: string | false };

  constructor(
    private readonly client: Client,
    private readonly key: Key,
    private readonly answered: () => void,
  ) {}

  refuseOwnKey(text: string) {
    if (reveals(text, this.key.export())) throw new Error('that is your secret key, or a part of it, and it has not left this browser');
  }

  /** Gives a warning if a text is the key of an account, and false if it is not. It is undefined until the ledger has said. */
  warning(text: string): string | false | undefined {
    if (this.#asked?.text === text) return this.#asked.warning;
    const address = addressAsKey(text);
    if (!address) return false;
    const asked: { text: string; warning?: string | false } = (this.#asked = { text });
    this.client.account(address).then(
      (account) => {
        asked.warning = Boolean(account) && keyWarning(address);
        this.answered();
      },
      () => (this.#asked = undefined), // The next drawing asks again.
    );
    return undefined;
  }
}
