# Bug 1122: a payout dropped its tags

`kestrel payout` passes over columns that it does not know, and it did not know `tag`. So a file for an exchange's shared address was paid with no tags and no warning, and no customer was credited.

It now sends that column, and both clients' rows have the field. A tag that cannot be sent, or that a spreadsheet has turned into `1.23457E+11`, stops the whole file. A tag is part of the intent, so changing it in a paid row is refused.
Nothing can tell that a spreadsheet has made `7` of `007`.

The wallet page sends tags too, and both pages show them. The tests are `TestATagColumnIsNeverPassedOver`, `TestAPayoutSendsItsRowsTags` and `TestTheWalletPageSendsATag`.
