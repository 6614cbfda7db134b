# T5: any error passed after any fault, and no wait had a bound

- **Found by** an independent review of the checks against the promises.
- **Symptom.** EIO passed after a disk delay, ENOTCONN after a pause, and ESTALE without a removal. A call could block for 90 s without a fault.
- **Fix.** A slow disk explains no error. ENOTCONN and ECONNABORTED need the exit of the node's process, and ESTALE needs a removal in the same group of files.
  No call may stay blocked for 45 s while no node or quorum has a fault.
- **Remains.** The 15 s after a fault are documented. Only directed tests check the 10 s of a takeover, since a recorded call can queue behind many others.
- **Test.** `TestCheckErrors`, `TestCheckDurations`.
