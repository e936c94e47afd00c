# Bug 608: `data_dir = '~/x'` named two directories

**How it showed.** With `--config config.toml` a replica kept its data in the user's home, and with the file's whole path in a folder called `~` beside it. `kestrel found` looked in the other one, and gave a new word to a chain that had begun.

**The cause.** A relative path was joined to the file's directory, and the flag's parser then expanded a `~` at its start. Joining to `.` left the `~` there, and joining to anything else did not.

**The fix.** The file's directory is made absolute, and a path that begins with `~` is refused. We could have picked one reading, but whoever had used the other would then start on an empty disk. `kestrel found` no longer reads settings at all.

**The test** is `TestATildeInSettingsIsRefusedHoweverTheFileIsNamed`.

**What is left.** A file that is reached through a symbolic link has its paths start from the link's directory. Following the link would move the data of anyone whose settings are mounted that way.
