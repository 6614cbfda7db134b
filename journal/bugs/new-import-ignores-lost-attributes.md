# `import-tree` succeeds without some extended attributes

- **Found by** an independent test of the operator's tools, as a lead.
- **Symptom.** A file with 180 KiB of attributes lost one of them, and `copy` exited with 0.
- **Cause.** GNU tar only warns if it cannot read or set an attribute or ACL.
- **Fix.** Every message of tar fails the list, except those about sockets, future times and a source without attributes.
- **Test.** `TestImportFailsIfExtendedAttributesExceedTheLimit`.
