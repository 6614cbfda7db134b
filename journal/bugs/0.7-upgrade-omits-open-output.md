# The upgrade from 0.5 omitted a half-written output

- **Found by:** a model tester of the operator's tools.
- **How it showed:** a job under 0.5 wrote half of its output and ran a child, and its node was killed. After the upgrade `lost-writes` was empty, and the rename succeeded.
- **Cause:** only `recover` converted the open-writer keys of version 3. After a join, the sweep of the dead incarnation deleted them.
- **Fix:** every conversion uses `migrate.ConvertKeys`. `lost-writes` also counts those keys before the conversion.
- **Test:** `TestConversionOfEachOlderVersion/join_of_version_3`, which had asserted the loss of the key.
- **Cost:** one commit for each such key at the first mount.
