# B60: a second YAML document was ignored, and fstab mounts found no agent

- **Found by** the independent test of deployment.
- **Symptom.** Settings after a second `---`, such as `options: [ro]`, had no effect. `mount -t leasefs` failed with "executable file not found in $PATH".
- **Cause.** viper reads one document. mount(8) passes no `PATH` to its helper.
- **Fix.** A file with settings in a later document is refused. The helper sets the standard `PATH` if it has none.
- **Tests.** `TestSecondYAMLDocumentIsRefused`, `TestMountHelperFindsAgentWithoutPath`.
