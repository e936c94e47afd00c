# Bug 616: the explorer misled in four small ways

- When its node was down it sent people to validators, which serve no page. It now names replicas and watchers.
- At 390 px a claimant's address was clipped to "kes1…". It now has a line of its own.
- It wrote "Account 1,281", and found nothing for "1,281". It now finds both.
- An id that lacks a digit is as long as an address, and was told that its checksum fails. The search now counts its digits. Both clients check an address's prefix before its checksum, since `kestrel pay` had the same slip.

**The test.** `TestTheExplorerFindsWhatItShowsAndNamesNodesThatServeIt` failed on `1bacc1fe`.
