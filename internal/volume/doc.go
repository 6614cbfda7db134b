// Package volume ties the record of a volume in the key store to its disk. It checks that a disk holds that
// volume, with the stripes that it was written to, and labels stripes.
//
// # Unlabeled stripes
//
// A volume from 0.4.0 gets its labels at its first mount, unless it ends in the last 256 KiB of its stripes: enlarge them and mount
// again. Until then each command and join verifies the stripes from the file data. A stripe passes if all its chunks are intact, or if
// an intact one identifies it. The first verification scans all metadata, so run leasefs migrate --stripes before the first mount of a
// large volume. A lost stripe looks like a wrong one. If the count and order are right, add --accept-data-loss.
//
// Labels shift all later blocks, which a backup from after a grow may refer to. So a volume that has been through recover or snapshot
// restore, or was created in format 1, stays unlabeled while its disk has room for another area. The mount logs a warning, and grow
// then needs all nodes unmounted. Such a volume gets its labels once the remainder after its last area holds 256 KiB of each stripe.
// With areas of at most 256 KiB times the stripe count, that never happens.
package volume
