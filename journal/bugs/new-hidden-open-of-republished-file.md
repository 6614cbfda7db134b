# A hidden caller's `open` of a republished file gives ESTALE (open)

- **Found by:** a load test of a fix for B51. Version 0.4.0 has it too. On overloaded cores, its test showed it in 4 of 12 runs on 0.4.0, and in 1 of 12 on this version.
- **How it showed:** in 3 of about 36,000 opens on overloaded cores. Another node kept renaming new files to that name, while local threads looked up their temporary name and changed the directory.
- **Cause (from reading):** a lookup that may be the target of a rename gets a second node id, whose OPEN fails with ESTALE. The kernel's only retry can find the next file in the same state.
- **Tests:** `TestRacesThatOutlastTheKernelsRetry` expects the failure.
- **Failed attempt:** a lock probe of 100 ms in place of 20 for the retry. 2 of about 25,000 opens still failed.
- **With `O_CREAT`:** `TestHiddenCallersUnderRandomFaults` showed it once, while another node renamed a file to the absent name. From reading, the lost create used up the retry.
  Its checker reports an ESTALE as this bug only for a hidden caller's open that overlaps a rename or link to its name.
