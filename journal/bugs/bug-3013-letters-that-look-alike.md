# Bug 3013, the rest: a reference that only looked like a paid one was a new payment

**Found by** a model's test. [The first fix](../plain-names.md) refused invisible characters, and left this.

**How it showed.** A paid reference was typed again with a Cyrillic letter for a Latin one, or without the invisible character that an earlier release had taken. It was paid again.

**Cause.** Names are compared by their characters, and people compare them by their looks.

**Fix.** In the command and both clients, no new payment's name may have Latin, Cyrillic and Greek letters side by side. A payout also compares each unpaid row with the results' lines for its recipient, by how the references look.

| option | why not |
|---|---|
| Save each payment under the hash of its looks | A client of the last release would not find it, and would pay it again. |
| Look up the Latin form of each name too | It covers one direction. Two names that were both paid would become one payment, and one of them be called changed. |
| Refuse every name that is all look-alikes, as `А-1041` is in Cyrillic | Such numbers are common. Their owner would replace the letter in the whole file, and so pay the paid rows again. |

**What is left.** A whole word that is retyped in another alphabet, or with another dash, by `--reference`, by a client, or in a payout that lacks the results.

**Tests.** Five cases in client/testdata/names.json, and `TestARowThatLooksLikeAPaidOneIsNotPaid` in internal/ui/wallet. `TestARowThatLooksLikeAPaidOneIsNotPaidWithoutTheResults` is marked.

**Cost.** A new name such as `5kΩ` is refused.
