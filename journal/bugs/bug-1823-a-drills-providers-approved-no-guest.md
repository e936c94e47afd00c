# Bug 1823: a drill's providers stopped buying at a new guest

**Seen.** A scenario had providers, an amendment with a guest, and a roll. Only 15% of the offers were bought, and the roll failed, since a provider never became ready.

**Cause.** A provider rightly stops at a guest that is not in its `approved_guests`. The drill played the council, but not the operator who approves.

**Fix.** The drill writes the scenario's guests into each provider's settings.

**Test.** `scenarios/amend-market.toml` is the file that failed.
