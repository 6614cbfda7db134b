# An ARM64 guest does not notice its pause

- **Found by:** a model tester, from the source. Nobody has run it, or the fix, on ARM64.
- **How it would show:** without `ptp_kvm`, cached answers stale for up to 2 s after a hypervisor's pause, although the guest has an RTC.
- **Cause:** the RTC was used only with the processor flag `hypervisor`, which only x86 has.
- **Fix:** a guest is also recognized by its device tree, its DMI names, or the SMBIOS flag for virtual machines.
- **Rejected:** using the RTC of every ARM64 machine. A physical one can take milliseconds to read, and requests read it every 20 ms.
- **Test:** `TestGuestsAreDetectedWithoutAProcessorFlag`, on simulated files.
