# Four wrong assumptions about Ceph

A model tester found them by reading Ceph's and the kernel's sources, and showed the last with mocks.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Writes travel in clear text, although the base mapping has `ms_mode=secure` | A derived mapping copied no option | It copies `ms_mode` | `TestCephWriterHasTheEncryptionOfTheBaseAndAKeyOption` |
| Every user can read the fence option `key` | Options became arguments of `ceph` and `rbd` | That one goes in `CEPH_ARGS` | `TestKeyIsOnNoCommandLine`, and the one above |
| The barrier misses placement groups of a format 1 image | Its object names have 12 digits | It is refused. It also has no ID, by which nodes could tell it from a copy | `TestCephImageOfFormatOneIsRefused` |
| On Ceph 18 every fence can fail | `osd dump` prints a bare `inf` | Such numbers become `null` | `TestOSDMapWithNonFiniteScoresIsRead` |

The tests that start with `TestCeph` need `test/guest/run --ceph yes`. Ceph 18 itself was not run.
