# `store backup` refused endpoints with a scheme

- **Found by** an independent test of the operator's tools. Release 0.4.0 has it too.
- **Symptom.** With `--endpoints http://host:port`, which mounts accept, `store backup`, `store member` and `store bench` found no leader.
- **Cause.** `FindLeader` dialed the endpoint as an address. Only one of its callers removed the scheme.
- **Fix.** It shares `wire.ParseEndpoint` with the nodes' client, so it also refuses `https://` without certificates.
- **Test.** `TestCommandsAcceptEndpointsWithAScheme`.
