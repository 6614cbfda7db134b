# T6: the simulation accepted a mark of lost writes on any file

- **Found by** an independent review of the checks against the promises.
- **Symptom.** After any disruption, a call could report lost writes of a file whose writers were all healthy.
- **Fix.** A writer of that file must have lost its incarnation or had a failing disk. Otherwise appends to it must have been able to pass the size limit.
  Seeds with a small volume or a full store can fail any publication, and remain exempt.
  A change that skipped its notification counts as a success only if its call was interrupted.
- **Remains.** A seed whose search is undecided for one object is reported as skipped. Its other objects and invariants are checked, and more than 3 plus 0.2% of
  such seeds fail the run. The search is exponential, so no budget decides them all.
- **Test.** `TestSeeds`.
