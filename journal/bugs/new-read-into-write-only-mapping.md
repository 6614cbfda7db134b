# A read into a mapping without `PROT_READ` fails

- **Found by:** independent test of the fix of [B2](b2-read-into-mapping.md), which caused it.
- **How it showed:** every `read` into a shared mapping with only `PROT_WRITE` gave `EIO`.
- **Cause:** the node verifies its store with `process_vm_readv`, which needs `PROT_READ`.
- **Fix:** it then reads `/proc/TID/mem`. A kernel that is booted with a restrictive `proc_mem.force_override` refuses that too, and the read still fails.
- **Test:** `TestReadIntoAMappingWithoutReadPermission`.
