# Bug 5422: validators stayed "not ready", and named a replaced key

**Who found it.** A model's test of the fix of [bug 5361](bug-5361-ready-with-a-replaced-key.md). `727021fe` named the wrong key too, but stayed ready.

**How it showed.** An empty replica that reached no peer admitted both validators under the genesis's key, and was stopped. They played on with the right key, and said for good that the old one was in force.

**The cause.** The key in force was taken to be that of the last handshake, with any replica.

**The fix.** It is the key of the furthest replica that serves and is heard. The last handshake counts only if there is none.

**The test.** `TestAnAdmissionOfAnOldKeyTakesNoOtherAway`. It cost nothing.
