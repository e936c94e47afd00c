# 5325: the example exchange kept a lost credit of an address that was no longer listed

**Found by** a model's test of the clients and examples of `727021fe`.

**How it showed.** The front end dropped Bob's address, and a restore then lost $50 of his $150. The books kept it, and his withdrawals logged "undone" for ever.

**Cause.** Only the addresses in `requests.json` were read, and so rewound, while a withdrawal checks the stored cursor.

**Fix.** A dropped address's cursor is checked until the books [record that it rests](../exchange-records-sweeps.md), and again after each restore. If it is undone, the feed is rewound and read to its end. Books that are stuck already are mended at the first start.

**Test.** `TestARestoreTakesBackTheCreditOfADroppedAddress`.

**Cost.** One call for each dropped address after a restore, and at the first start with older books.
