# Bug 1843: an amendment assumed five replicas

**Seen.** For a custom guest on three replicas, `kestrel init` chooses an absence budget of 251 ticks, since a state comes from only two. An amendment could lower that to the 181 that five need, or add many seats, with no refusal and no warning.

**Cause.** The genesis does not say how many replicas there are, and a proposal held nothing else.

**Fix.** `kestrel amend propose` asks a replica, and writes the count into the proposal. Nobody signs that, so it can only make the check stricter than for five.

**Test.** `TestAnAmendmentKeepsTheBoundThatFewerReplicasNeed`.

## What else was tried against the bound

These were read, and not played.

| attempt | finding |
|---|---|
| The guest first and the limits later, or the reverse | Each proposal is checked whole, against the terms in force. |
| Overlapping or cancelled amendments | Pending terms are replaced, never merged, and must name those in force. |
| An epoch of the old terms that is still pending | The first of the new terms closes only once it is recorded. |
| A long boot, or an install | Their steps are leaves, and every leaf is priced. |
| `--scenario`, `--set` or `--constants` | The check comes after all of them. |
| A genesis that is made by hand | No node checks it. |
| Back to the built-in guest, with a shorter budget | It is not checked, though what the old guest left above the balances stays. |
| A long game beside the short epochs | An epoch is due after 361 blocks, and the game before it may last 741. So a saved withdrawal can wait 50 minutes, where the README said 25. |
| Filling such an epoch | Each block keeps room for 89 withdrawals, but only until the epoch is due. Less than a dollar's worth of calls takes the rest, and withdrawals then wait for the close to be saved. Epochs of 741 blocks would end that, but halve the steps and lengthen every wait. |
