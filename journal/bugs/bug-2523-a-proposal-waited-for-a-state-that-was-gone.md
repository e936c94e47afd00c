# Bug 2523: `amend propose` waited for a state that was gone

**Found by** a tester of the fixes to amendments. The command was silent for two minutes, with a guest that ignored its allowance.

**Cause.** On a trial, with no `--scratch`, it reads the source file's name out of the guest in force. For the genesis's guest it downloaded the first state, which the replicas let go once later ones are recorded.
A download waits until some replica has the part, so the command sat out its five minutes.

We first suspected the guest's trial, but every run there has a bound on its steps. The shipped swap showed the same silence after three epochs. The tester's own chain was not kept, so we cannot be sure that it met this cause.

**Fix.** It fetches the genesis's file, which every replica keeps, and checks its digest. It gives each replica 5 s for a piece, and then asks for `--scratch`.

**Test.** `TestAProposalFindsTheFirstGuestOnceItsStateIsGone` ran into its timeout before. It runs real processes.
