# A configuration with `follower-reads` stops every command

- **Found by:** independent test of the operator's tools. It was never in a release.
- **How it showed:** with 0.4.0's documented key in the configuration file, an upgraded replica exited with `unknown key`.
- **Cause:** the flag was deleted together with the feature.
- **Fix:** the key is accepted and has no effect, like `apply-backlog`. The leader answers all reads, which gives the same results.
- **Test:** `TestSettingsOfReleasedVersionsAreAccepted`.
