# B38: an empty `tls-ca` admits the system's authorities

- **Found by:** independent test of deployment.
- **How it showed:** a client with a certificate of an unrelated authority ran `store backup`.
- **Cause:** the flags were only required to be given, and a nil pool means the system's.
- **Fix:** every command refuses TLS settings unless all three are non-empty.
- **Test:** `TestServeRefusesCertificateWithoutAuthority`.
