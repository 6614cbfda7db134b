# NBD clients and servers never loaded a renewed certificate

- **Found by** a model tester of the connectors.
- **Symptom.** After the old certificate's expiry, a node could not resume a connection, and no fence reached the server.
- **Cause.** Both read the files once.
- **Fix.** Each handshake reads them again, and keeps the previous pair unless the new one is complete, valid and of the same authority.
- **Test.** `TestNBDClientAndServerPresentARenewedCertificate`.
