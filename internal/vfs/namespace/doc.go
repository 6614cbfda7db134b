// Package namespace creates, links, renames, removes and lists names. It checks what POSIX requires, plans each change as a
// txn.Transaction, and has Files publish a file before that gets a new name.
//
// A call that waits 50 ms for another node under the kernel's directory lock gets ESTALE. The kernel then unlocks and walks the path
// again, and the node blocks that walk instead.
//
// Listing.mutex is taken before any lock of packages txn and metacache. Creations.mutex is a leaf.
package namespace
