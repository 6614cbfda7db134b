Status: fixed. No directed test; `TestRandomFaults` found it once, on a loaded machine.

# `EINTR` during an election

A write failed with `EINTR` after 3.5 s, without an effect, during the loss of a leader. The manual allows that only after 3 s without a quorum.
The node had checked its health once, 3 s after the signal, and that check fell into the lapse of its validity.

A request is now interrupted only if two checks 3 s apart both fail, or after 20 s. A stopped caller counts its time without a quorum in the same way.
A call that was signaled before an outage can therefore wait up to 3 s longer, or end before the 20 s that it used to wait.
