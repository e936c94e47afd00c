# A new payment's name must be plain

**The problem.** A name that differs by one byte is another payment. With U+200E after a paid reference, $800 was paid again, and likewise with five other characters that nobody sees (bug 3013). We had been dropping U+200B and U+FEFF, one at a time.
And the two clients each paid one name (bug 3017): Go's normaliser puts U+034F after 30 marks in a row, where JavaScript's does not, and knows Unicode 15, where Node knows 17.

| option | why not |
|---|---|
| Strip what is invisible | The name's hash changes, so whatever was paid under the old one is paid again. Looking up both mends that, but not a name that was paid with another invisible character. |
| Refuse the category Cf | It misses variation selectors, Hangul fillers, U+034F, the blank Braille cell and odd spaces. |
| Allow only ASCII | It refuses `Müller` and `家賃`, which users have paid under. |
| Refuse odd names at once | The rerun of a paid file is refused, its owner retypes the name, and so pays again. |
| **List what a name may have, and refuse only to start a payment** | Taken. |

A plain name has letters, marks, numbers, punctuation and symbols that Unicode does not call ignorable, and inner spaces. An odd one is looked up as before, in the ledger and in the files. It is refused only if neither knows it. An order that an earlier release stored under an odd name is finished, since a copy may be on its way.

**The clients need not share a version of Unicode.** We first meant to ship a table of version 15 in TypeScript. But a character's composition never changes once it is assigned, and a runtime calls any other unassigned. So the older of two clients refuses the name, and at most one pays.
For the piles of marks we did not copy Go's count, which goes by compatibility forms and includes Korean vowels. Both clients refuse over 20 of a wider class, which covers it.

`client/testdata/names.json` has 16 more cases. The file's reader no longer has rules of its own for characters, so a decomposed reference, which it used to refuse, is now the same as the composed one.

**What is left.** Letters of two scripts that look alike are two names. A name that was paid with an invisible character, and is then typed without, is a new payment. An emoji with a variation selector, and Persian with a non-joiner, are refused.
