# Bug 2027: the example exchange erased a customer's deposits

**Found by** the tester of the clients, with `exchange-erases-deposits.sh`.

**Seen.** Bob had $500 by tag, and was given an address that held $5. His credit became $5.

**Cause.** To get past a gap, `settle` replaced his whole credit by the address's balances.

**Fix.** The books list each address's credits, and `settle` adds only what that address holds beyond them. It refuses an address that money has left, since its balances then say too little.

**Cost.** A swept address with a gap waits for another watcher, or a person. So does one in older books that mix tags and addresses.

**Test.** `TestSettlingAnAddressKeepsWhatCameByTag`.
