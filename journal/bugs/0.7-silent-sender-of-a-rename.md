Status: fixed.

# A rename waited 2 minutes for a silent node

A model tester paused a node between the commit of a directory's rename and the end of its broadcast. The next rename of that directory only polled the sender's key, so nobody ended the sender's lease before `--fence-grace`.
The tests' grace of 5 s hid it. Each poll that finds such a key now passes its sender to `CheckBlockers`, which costs one more read.

Test: `TestRenameEndsTheLeaseOfASilentSender`.
