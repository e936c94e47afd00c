# Bug 201: clones that shared a machine id founded the chain again

**How it showed.** On real processes, in the attack on [bug 190](bug-190-five-new-machines.md). Five hosts had names of their own, and the id of the one where `init` ran, as containers and machines from one image often have.
They took the words of `init`, and began a chain again that had already saved a payment. Also, a user who could not read `/etc/machine-id` could not run `init` at all.

**The cause.** The host's name was used only where there was no id, and an id that could not be read was an error.

**The fix.** A word names both. An id that cannot be read counts as none, which can only void a word that was given with it.

**The test.** `tools/repro/founding-from-copies.sh` failed before. The unreadable id was tried by hand, before and after.

**What it cost.** A machine that is renamed between `kestrel found` and its first start needs a new word, and its log says so.

**What it cannot do.** A clone with the same id and the same name is the same machine. A word from `kestrel found` now tells it by its boot ([bug 292](bug-292-an-exact-copy-of-a-word.md)).

**The attack on the fix.** On real processes, clones with names of their own stayed shut. Those with the same name, and the words of `init`, are [bug 293](bug-293-the-words-of-init.md).
