# Bug 1841: a notice runs on while full disks refuse every withdrawal

Open. A notice counts only blocks with room for a withdrawal, so that every user can leave before new terms begin. But the rules know only of room in the inbox.
[The disks' guard](disks-that-fill.md) refuses moves before they reach the rules, and at its last stage it refuses free withdrawals too.

A hostile council could fill the disks, which takes weeks, and get its fees back as stipends. It could then announce a guest that takes every balance.
That works only if the replicas' operators leave `DisksRefuseUsers` unanswered for the week. A cancellation is still taken.

`TestANoticeDoesNotRunOutWhileFullDisksRefuseEveryWithdrawal` shows it.

| option | verdict |
|---|---|
| Refuse amendments while the disks are full | The council announces just before they are. |
| Take free withdrawals throughout a notice | Hostile accounts would use up the games' room. |
| Have the leader say in the header that users were refused, and count no such block | This looks right. It changes the header and the checker, so it belongs in a new edition of the rules. |
