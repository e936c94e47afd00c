# Bug 1125: the checker called an opening a wrong sale

The load gained `tags`, `openings` and `call_data`, which make their own draws, so no older scenario's requests change. The first run of [tagged](../../scenarios/tagged.toml) failed with `wrong_sale`.

Each report was of a fast exit that opened its recipient's account. The audit wanted the price less the fee and the tip to arrive. The rules, the docs and the checker's own model also take the account's price out of it.

**The check has changed,** and is as exact as it was. It counts the accounts from the blocks' moves, and takes off the price only for the first move that names a recipient. The scenario's workload, seed and limits are those of the failed run.
