# Bug 5382: small slips of the pages

**Who found them.** A model's test of both pages, in a browser.

| how it showed | the cause | the fix |
|---|---|---|
| An overdraft said that no money would move, and cost $2.01. | The warning and the verdict speak only of Kestrel. | Both name the fee. |
| "Nothing was sent" stood beside the same payment, done by another tab. | The message was never drawn again. | It then says that nothing was sent a second time. |
| One withdrawal was on two pages of the history. | It and its payout are two events. | An older page leaves out what a newer one showed. |
| A holder of only euros read "Nothing has touched this account". | The sentence did not name its asset. | It does, and links to the others. |
| A call's row had neither its result nor its reason. | The page never asked. | It asks the watchers once for each call that it shows. |
| "5,000" yen was refused, and "1,000.5" for a wrong reason. | One rule for commas served all assets. | An asset with no fractions takes them, and the other gets its own message. Both forms share the rule. |
| A recipient who had dollars "has no account yet" for yen. | The sentence did not name its asset. | It does. |
| A holder with no dollars was told to wait for Fast. | The providers' refusal came before the fee's. | The fee comes first. |
| An arrow key in the list of assets loaded another page. | A closed list changes at each key. | The key opens the list. |
| A paused watcher gave "ConnectError: [deadline_exceeded]". | The error was turned into text whole. | Only its message is shown. |
| A phone cut off "It is public" in the tag's hint. | The hint was too long. | The label says it. |
| A deployment bought more cells than its storage had. | The image takes the rest. | The explorer says so. |

**Tests.** Those marked with this number in `cmd/kestrel/pageholders_test.go` and `pagekernel_test.go`. The tag's label has none.

**What it cost.** One query to each watcher for each of the account's calls on the page.
